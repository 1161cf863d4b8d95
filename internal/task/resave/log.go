package resave

import (
	"crypto/cipher"
	"errors"
	"fmt"
	"math"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/ring"
	"forkguard.dev/forkguard/internal/device/secret"
)

// A repeatLog records how far SaveAgain has come with the home's list. Without it, a
// second run would take what the first had saved for somebody else's newer work.
// If a loss of power takes its end, that is all that happens.
type repeatLog struct {
	box  cipher.AEAD
	ring *ring.Ring
}

func (l List) log() repeatLog {
	return repeatLog{l.Box, &ring.Ring{Path: l.File + ".progress", FileBytes: math.MaxInt64}}
}

// A step says that a change is about to be made again, or that it has been.
type step struct {
	changeKey
	outcome
	done bool
	// If it is not done, these tell whether its update has applied. The entry at
	// outcome.at then no longer has that version, and has that ChangeTime.
	versionBefore uint64
	changeTime    int64
	// span has the steps of all changes that are made in one update with this one. Until
	// that is done their versions are staged, and the fields above describe its witness.
	span []step

	isUnreported bool // this run has found it done; it is not stored
}

func (s *step) Code(c *codec.Coder) {
	s.codeOne(c)
	if c.More(len(s.span) > 0) {
		codec.Each(c, &s.span, format.MaxChanges, func(c *codec.Coder, s *step) { s.codeOne(c) })
	}
}

func (s *step) codeOne(c *codec.Coder) {
	const maxPath = format.MaxDepth * (secret.MaxName + 1)
	codec.Uint(c, &s.generation)
	codec.Uint(c, &s.stamp)
	c.String(&s.at, maxPath)
	c.String(&s.kept, maxPath)
	codec.Uint(c, &s.effect)
	codec.Uint(c, &s.version)
	codec.Each(c, &s.parents, math.MaxInt32, codec.Uint)
	codec.Uint(c, &s.link)
	c.Bool(&s.done)
	codec.Uint(c, &s.versionBefore)
	codec.Int(c, &s.changeTime)
}

var errUnlogged = errors.New("cannot record what has been saved again")

func (l repeatLog) add(s step) error {
	if err := l.ring.Add(l.box.Seal(nil, nil, codec.Encode(&s), nil)); err != nil {
		return fmt.Errorf("%w: %w", errUnlogged, err)
	}
	return nil
}

// read returns the last step of each change.
func (l repeatLog) read() (map[changeKey]step, error) {
	records, _, err := l.ring.All()
	steps := map[changeKey]step{}
	for _, record := range records {
		var s step
		opened, err := l.box.Open(nil, nil, record, nil)
		if err != nil || codec.Decode(opened, &s) != nil {
			continue
		}
		steps[s.changeKey] = s
		for i := 0; s.done && i < len(s.span); i++ {
			steps[s.span[i].changeKey] = s.span[i]
		}
	}
	return steps, err
}

func (l repeatLog) close() {
	l.ring.Sync()
}
