package resave

import (
	"context"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/ring"
	"forkguard.dev/forkguard/internal/device/secret"
)

const maxPath = format.MaxDepth * (secret.MaxName + 1)

// A repeatLog records how far SaveAgain has come with the home's list. Without it, a
// second run would take what the first had saved for somebody else's newer work.
type repeatLog struct {
	box  cipher.AEAD
	ring *ring.Ring
	// label binds its records to the recovery that wrote the list. Each generation uses the same stamps.
	label []byte
}

func (l List) log(all *cutOffList) repeatLog {
	label := binary.BigEndian.AppendUint32([]byte("steps"), all.forkPoint.generation)
	return repeatLog{l.Box, &ring.Ring{Path: l.File + ".progress", FileBytes: math.MaxInt64}, label}
}

// A step says that an update is about to be made, or that it has been.
type step struct {
	kind stepKind
	// updates are the cut-off ones that are saved again once this one has applied. It may be only a part of that.
	updates   []changeKey
	first     format.Stamp // that it has got, or 0 if there was nothing to save
	witnesses []witness    // of one that is begun
}

type stepKind uint8

const (
	begun    stepKind = iota
	applied           // it has saved its updates again, or a part
	refused           // it never will apply
	survived          // the chosen history has its updates already
)

// A witness is an entry that shows whether an update has applied: it then has that ChangeTime, from the change of that index.
type witness struct {
	path       string
	index      uint32
	changeTime int64
}

func (s *step) Code(c *codec.Coder) {
	codec.Uint(c, &s.kind)
	codec.Each(c, &s.updates, math.MaxInt32, func(c *codec.Coder, k *changeKey) {
		codec.Uint(c, &k.generation)
		codec.Uint(c, &k.stamp)
	})
	codec.Uint(c, &s.first)
	codec.Each(c, &s.witnesses, format.MaxChanges, func(c *codec.Coder, w *witness) {
		c.String(&w.path, maxPath)
		codec.Uint(c, &w.index)
		codec.Int(c, &w.changeTime)
	})
}

// progress is the sum of a log's steps.
type progress struct {
	ended   map[changeKey]stepKind     // for each cut-off update that has left the list, applied or survived
	own     map[format.Stamp]changeKey // the updates that have saved a whole state again, each with one that it has ended
	partial map[format.Stamp]bool      // those that have saved a part of one
	open    *step                      // the last, if it is only begun
}

func newProgress() *progress {
	return &progress{ended: map[changeKey]stepKind{}, own: map[format.Stamp]changeKey{}, partial: map[format.Stamp]bool{}}
}

func (p *progress) note(s step) {
	p.open = nil
	switch {
	case s.kind == begun:
		p.open = &s
	case s.kind == refused:
	case len(s.updates) == 0:
		p.partial[s.first] = true
	default:
		for _, key := range s.updates {
			p.ended[key] = s.kind
		}
		if s.first != 0 {
			p.partial[s.first] = true
			for first := range p.partial {
				p.own[first] = s.updates[0]
			}
			clear(p.partial)
		}
	}
}

func (p *progress) hasSaved(first format.Stamp) bool {
	_, isOwn := p.own[first]
	return isOwn || p.partial[first]
}

func (p *progress) hasEnded(x *CutOff) bool { return p.ended[x.updateKey()] != begun }

// updateOf returns what all versions that one update has written have in common.
func updateOf(version uint64) format.Stamp {
	stamp := format.Stamp(version)
	return format.NewStamp(stamp.Device(), stamp.Counter(), 0)
}

func (l repeatLog) read() (*progress, error) {
	records, _, err := l.ring.All()
	p := newProgress()
	for _, record := range records {
		var s step
		if opened, err := l.box.Open(nil, nil, record, l.label); err == nil && codec.Decode(opened, &s) == nil {
			p.note(s)
		}
	}
	return p, err
}

var errUnlogged = errors.New("cannot record what has been saved again")

// record takes in a step, once that is on disk.
func (r *run) record(s step) error {
	if !r.DryRun {
		err := r.log.ring.Add(r.log.box.Seal(nil, nil, codec.Encode(&s), r.log.label))
		if err = errors.Join(err, r.log.ring.Sync()); err != nil {
			return fmt.Errorf("%w: %w", errUnlogged, err)
		}
	}
	r.progress.note(s)
	return nil
}

// settle finds out whether the update that an earlier run began has applied. If colleagues have
// since changed all its witnesses it counts as refused, and merging the same state again loses nothing.
func (r *run) settle(ctx context.Context) error {
	open := r.progress.open
	if open == nil {
		return nil
	}
	if err := r.Seal(ctx); err != nil {
		return err
	}
	_, me, err := r.Device().Policy(ctx)
	if err != nil {
		return err
	}
	for _, w := range open.witnesses {
		e, err := r.Fresh().Stat(ctx, w.path)
		if endsRun(ctx, err) {
			return err
		}
		first := updateOf(e.Version)
		isNew := first.Device() == me && !r.progress.hasSaved(first)
		if err == nil && isNew && e.Version == uint64(first)+uint64(w.index) && e.ChangeTime.UnixNano() == w.changeTime {
			return r.record(step{kind: applied, updates: open.updates, first: first})
		}
	}
	return r.record(step{kind: refused})
}
