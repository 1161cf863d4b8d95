package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/format"
)

// If no node can read an epoch's header or its structures, a patched snapshot has an empty record
// in their place: a tombstone. It tells a lost epoch from an empty or an expired one, goes with
// every later snapshot, and is pruned as its epoch would be. The states from there to the next
// checkpoint cannot be shown. An earlier program takes a tombstone for damage, and frees no block.

// ErrLost means that an answer needs an epoch which every node has lost.
var ErrLost = errors.New("every node has lost that part of the history")

// isGone reports whether an epoch's record could not be read because it has been pruned or lost.
func isGone(err error) bool { return errors.Is(err, pebble.ErrNotFound) || errors.Is(err, ErrLost) }

func isEpochKind(kind byte) bool { return kind == keyHeader || kind == keyCounted }

func isTombstone(k, value []byte) bool { return len(value) == 0 && isEpochKind(k[0]) }

// epochs returns the numbers of the first epoch in a gap of epochs, and of the first after it.
func (g *Gap) epochs() (first, end uint64) {
	firstFrom := func(k []byte) uint64 {
		return uint64(sort.Search(int(g.Head.Size), func(n int) bool { return bytes.Compare(key(g.From[0], uint64(n)), k) >= 0 }))
	}
	return firstFrom(g.From), firstFrom(g.To)
}

// mayBeHole reports whether the gap is of epochs that every ledger with its history should have.
func (g *Gap) mayBeHole() bool {
	return g.isShared() && isEpochKind(g.From[0]) && g.survives(g.Horizon)
}

// FollowsAll reports whether the gap asks for what is left of epochs that are not in a history of a size.
func (g *Gap) FollowsAll(size uint64) bool {
	if !g.Partial || !g.mayBeHole() {
		return false
	}
	first, _ := g.epochs()
	return size <= max(first, 1) // the genesis has no structures
}

// putWithHoles writes what any ledger can still read of a gap, and tombstones for the rest.
func (c *clone) putWithHoles(g Gap, out recordFunc, fill FillFunc) error {
	found := map[uint64]bool{}
	put := func(k, value []byte) error {
		if len(value) > 0 {
			found[lastNumber(k)] = true
			return out(k, value)
		}
		return nil
	}
	if err := c.salvageBetween(g, put); err != nil {
		return err
	}
	g.Partial = true
	if err := fill(&g, func(r io.Reader) error { return readRecords(r, put) }); err != nil {
		return err
	}
	first, end := g.epochs()
	for number := first; number < end; number++ {
		if found[number] || g.From[0] == keyCounted && c.isEmpty(number) {
			continue
		}
		if number == c.size-1 || g.From[0] == keyHeader && !c.hasOnePolicy(first, end) {
			return fmt.Errorf("epoch %d cannot be done without: %w", number, ErrLost)
		}
		if err := out(key(g.From[0], number), nil); err != nil {
			return err
		}
	}
	return nil
}

// isEmpty reports whether an epoch is known to have no structures.
func (c *clone) isEmpty(number uint64) bool {
	h, err := c.Header(number)
	return err == nil && h.Counted == format.Hash{}
}

// hasOnePolicy reports whether the headers on both sides of some epochs show that no amendment applied in those.
// policyAt relies on that.
func (c *clone) hasOnePolicy(first, end uint64) bool {
	before, err := c.Header(first - 1)
	after, afterErr := c.Header(end)
	return err == nil && afterErr == nil && before.Policy == after.Policy
}

// salvageBetween visits good records in a gap of epochs that begins and ends with damage.
// It tries only the middle, as each read of a rotten block takes long.
func (c *clone) salvageBetween(g Gap, visit recordFunc) error {
	first, end := g.epochs()
	if first == end {
		return nil
	}
	// A backward scan looks at the key before each, and so misses the one that follows the damage.
	if _, err := c.scan(key(g.From[0], end-1), g.To, forwards, visit); unlessDamage(err) != nil || end-first < 3 {
		return unlessDamage(err)
	}
	middle := key(g.From[0], first+(end-first)/2)
	lower, upper := g, g
	last, err := c.scan(middle, g.To, forwards, visit)
	if last != nil {
		upper.From = append(last, 0)
		err = cmp.Or(unlessDamage(err), c.salvageBetween(upper, visit))
	}
	if err := unlessDamage(err); err != nil {
		return err
	}
	lower.To, err = c.scan(g.From, middle, backwards, visit)
	if lower.To != nil {
		err = cmp.Or(unlessDamage(err), c.salvageBetween(lower, visit))
	}
	return unlessDamage(err)
}

func unlessDamage(err error) error {
	if pebble.ExtractDataCorruptionInfo(err) != nil {
		return nil
	}
	return err
}

// visitReadable visits all of a gap of epochs that the clone can read.
func (c *clone) visitReadable(g Gap, visit recordFunc) error {
	return c.salvage(g.From, g.To, visit, func(from, to []byte) error {
		g.From, g.To = from, to
		return c.salvageBetween(g, visit)
	})
}

// tombstones returns their keys.
func (l *Ledger) tombstones() (keys [][]byte, err error) {
	for _, kind := range []byte{keyCounted, keyHeader} {
		err = cmp.Or(err, scan(l.db, key(kind), func(number, value []byte) error {
			if len(value) == 0 {
				keys = append(keys, key(kind, lastNumber(number)))
			}
			return nil
		}))
	}
	return keys, err
}

// TakeLostEpochs fills this ledger's holes from an earlier one of the same history, if that is given
// and has the records. It returns how many epochs are still lost.
func (l *Ledger) TakeLostEpochs(earlier *Remains) (int, error) {
	keys, err := l.tombstones()
	if err != nil {
		return 0, err
	}
	lost := map[uint64]bool{}
	b := l.db.NewBatch()
	defer b.Close()
	for _, k := range keys {
		value, err := earlier.record(k)
		if err != nil {
			return 0, err
		}
		if len(value) == 0 {
			lost[lastNumber(k)] = true
		}
		b.Set(k, value, nil)
	}
	return len(lost), b.Commit(pebble.Sync)
}

// record returns the value of a key, or nil. r may be nil.
func (r *Remains) record(k []byte) ([]byte, error) {
	if r == nil {
		return nil, nil
	}
	value, closer, err := r.stored.db.Get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// checkpointFrom returns the size of the first checkpoint of at least a size.
func (l *Ledger) checkpointFrom(size uint64) (uint64, error) {
	it, err := l.db.NewIter(prefixed(key(keyCheckpoint)))
	if err != nil {
		return 0, err
	}
	if !it.SeekGE(key(keyCheckpoint, size)) {
		return 0, cmp.Or(it.Close(), fmt.Errorf("no checkpoint follows size %d", size))
	}
	size = lastNumber(it.Key())
	return size, it.Close()
}
