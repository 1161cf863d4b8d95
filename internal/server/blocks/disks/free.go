package disks

import (
	"context"
	"errors"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// A Pace is called with the size of each block before it is copied or overwritten.
type Pace = func(context.Context, int) error

// Drop forgets each copy of a block that was not used after the given time. It reports whether that took the last.
func (s *Set) Drop(h format.Hash, unusedAfter time.Time) bool {
	return s.drop(h, unusedAfter, func(*member) bool { return true })
}

// Free is Drop for a block that no other node need have. It spares the copies on a disk that has forgotten later uses.
func (s *Set) Free(h format.Hash, unusedAfter time.Time) bool {
	return s.drop(h, unusedAfter, func(m *member) bool { return !m.cameBack.After(unusedAfter) })
}

func (s *Set) drop(h format.Hash, unusedAfter time.Time, may func(*member) bool) bool {
	dropped, isLeft := false, false
	for _, m := range s.working() {
		if may(m) && m.Drop(h, unusedAfter) {
			dropped = true
		} else if m.Has(h) {
			isLeft = true
		}
	}
	return dropped && !isLeft
}

// Compact rewrites the packs that have much garbage.
func (s *Set) Compact(ctx context.Context, pace Pace) error {
	return s.inTurn(func(m *member) error { return m.Compact(ctx, pace) })
}

// Scour leaves no file with the bytes of a block that has been dropped. On a disk that is full, it frees all the space that it can.
func (s *Set) Scour(ctx context.Context, pace Pace) error {
	return s.inTurn(func(m *member) error {
		compact := m.Compact
		if m == s.home && !s.HomeFits(wire.MaxRequest) || m != s.home && m.room() < wire.MaxRequest {
			compact = m.CompactTightly
		}
		return errors.Join(compact(ctx, pace), m.Wipe(ctx, pace))
	})
}

// Wipe puts zeros in place of the blocks that have been dropped.
func (s *Set) Wipe(ctx context.Context, pace Pace) error {
	return s.inTurn(func(m *member) error { return m.Wipe(ctx, pace) })
}

// ErrOut means that the answer may lie on a disk that is out.
var ErrOut = errors.New("one of the node's disks is out")

// Erase rewrites every pack that holds an unwanted block. While a disk is out it does that on the others, and fails with ErrOut.
func (s *Set) Erase(ctx context.Context, unwanted func(format.Hash) bool, pace Pace) error {
	began := time.Now()
	err := s.inTurn(func(m *member) error { return m.Erase(ctx, unwanted, pace) })
	if !s.WholeSince(began) {
		return errors.Join(err, ErrOut)
	}
	return err
}

func (s *Set) inTurn(work func(*member) error) (failed error) {
	for _, m := range s.working() {
		if err := work(m); !m.isLost() {
			failed = errors.Join(failed, err)
		}
	}
	return failed
}

// Tidy drops the earlier of two copies, and moves the home's blocks to the other disks as far as those have room.
// It stops once it has dropped so many bytes, which Compact can then free, and returns how many that were.
func (s *Set) Tidy(ctx context.Context, limit int64, pace Pace) (dropped int64, err error) {
	working := s.working()
	for i, m := range working[:len(working)-1] {
		t := tidying{set: s, from: m, later: working[i+1:]}
		for info := range m.All() {
			if err = t.take(ctx, info, pace); err != nil || dropped+t.dropped >= limit {
				break
			}
		}
		t.flush()
		if dropped += t.dropped; err != nil || dropped >= limit {
			break
		}
	}
	return dropped, err
}

// tidying is Tidy's pass over one disk.
type tidying struct {
	set     *Set
	from    *member
	later   []*member
	moving  []pack.Block
	bytes   int64 // of those
	dropped int64
}

func (t *tidying) take(ctx context.Context, info pack.Info, pace Pace) error {
	const lookCost, moveBytes = 64, 4 << 20
	for _, m := range t.later {
		if !m.Has(info.Hash) {
			continue
		}
		if err := pace(ctx, info.Size); err != nil {
			return err
		}
		if _, err := m.Get(info.Hash); err == nil && m.Claim(info.Hash, info.Used) {
			t.drop(m, info.Hash, info.Used, info.Size)
			return nil
		}
	}
	if t.from != t.set.home || t.set.pick(t.bytes+int64(info.Size), nil) == t.from {
		return pace(ctx, lookCost)
	}
	if err := pace(ctx, lookCost+info.Size); err != nil {
		return err
	}
	if data, err := t.from.Get(info.Hash); err == nil {
		t.moving = append(t.moving, pack.Block{Hash: info.Hash, Data: data, Used: info.Used, Cold: len(data) > pack.Small})
		t.bytes += int64(len(data))
	}
	if t.bytes >= moveBytes {
		t.flush()
	}
	return nil
}

func (t *tidying) flush() {
	blocks, bytes := t.moving, t.bytes
	t.moving, t.bytes = nil, 0
	to := t.set.pick(bytes, nil)
	if len(blocks) == 0 || to == t.from {
		return
	}
	to.free.Add(-bytes)
	if t.set.on(to, func(m *member) error { return m.Put(blocks) }) != nil {
		return
	}
	for _, b := range blocks {
		t.drop(to, b.Hash, b.Used, len(b.Data))
	}
}

// drop lets go of a block that another disk has durably. It stays if it has been used since it was listed.
func (t *tidying) drop(keeper *member, h format.Hash, used time.Time, size int) {
	if !keeper.isLost() && t.from.Drop(h, used) {
		t.dropped += int64(size)
	}
}
