package resave

import (
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// An adoption is a version that an earlier release has saved again. Only a later change may replace or remove it.
type adoption struct {
	version uint64
	of      changeKey
}

func (a *adoption) Code(c *codec.Coder) {
	codec.Uint(c, &a.version)
	codec.Uint(c, &a.of.generation)
	codec.Uint(c, &a.of.stamp)
}

// An oldStep is what earlier releases logged of one change, and of those that they made in one update with it.
type oldStep struct {
	adoption
	done bool
	span []oldStep
}

func (s *oldStep) Code(c *codec.Coder) {
	s.codeOne(c)
	if c.More(len(s.span) > 0) {
		codec.Each(c, &s.span, format.MaxChanges, func(c *codec.Coder, s *oldStep) { s.codeOne(c) })
	}
}

func (s *oldStep) codeOne(c *codec.Coder) {
	var (
		at, kept            string
		effect              uint8
		parents             []uint64
		link, versionBefore uint64
		changeTime          int64
	)
	codec.Uint(c, &s.of.generation)
	codec.Uint(c, &s.of.stamp)
	c.String(&at, maxPath)
	c.String(&kept, maxPath)
	codec.Uint(c, &effect)
	codec.Uint(c, &s.version)
	codec.Each(c, &parents, math.MaxInt32, codec.Uint)
	codec.Uint(c, &link)
	c.Bool(&s.done)
	codec.Uint(c, &versionBefore)
	codec.Int(c, &changeTime)
}

// upgrade takes out of an earlier release's list the changes that its log has as made, and adopts their versions.
func (all *cutOffList) upgrade(log repeatLog) error {
	records, _, err := log.ring.All()
	done := map[changeKey]bool{}
	for _, record := range records {
		var s oldStep
		if opened, err := log.box.Open(nil, nil, record, nil); err != nil || codec.Decode(opened, &s) != nil || !s.done {
			continue
		}
		steps := s.span
		if len(steps) == 0 {
			steps = []oldStep{s}
		}
		for _, s := range slices.DeleteFunc(steps, func(s oldStep) bool { return !s.done }) {
			done[s.of] = true
			if s.version != 0 {
				all.adopted = append(all.adopted, s.adoption)
			}
		}
	}
	all.drop(func(x *CutOff) bool { return done[x.key()] })
	return err
}
