package ledger

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A damaged ledger can still give a whole snapshot, if another has the records that it cannot
// read. That goes for the history, whose records are the same on all nodes. For checkpoints
// and their layers, which each node makes at its own times, see bases.go.

// ErrNoPatch means that the damage is in records that no other ledger has, and that cannot be made again.
var ErrNoPatch = errors.New("the damaged records are this node's own")

// A Gap is a range of keys that a ledger cannot read, or stands for a base.
type Gap struct {
	From, To []byte // To is not part of it
	// Head and Horizon are those of that ledger's last checkpoint.
	Head    format.Head
	Horizon uint64
}

func (g *Gap) Code(c *codec.Coder) {
	const maxKey = 256
	c.Bytes(&g.From, maxKey)
	c.Bytes(&g.To, maxKey)
	g.Head.Code(c)
	codec.Uint(c, &g.Horizon)
}

// sharedKinds has, for each kind of key that all nodes share, the size of the first history with a given key.
var sharedKinds = map[byte]func(k []byte) uint64{
	keyHeader:  afterLastNumber,
	keyCounted: afterLastNumber,
	keyRemoval: afterLastNumber,
	keySubtree: func(k []byte) uint64 { return afterLastNumber(k) << binary.BigEndian.Uint64(k[1:]) },
	keyGrant: func(k []byte) uint64 {
		if len(k) == len(key(keyGrant, 0, 0)) { // it has no epoch
			return 0
		}
		return afterLastNumber(k)
	},
}

func afterLastNumber(k []byte) uint64 { return lastNumber(k) + 1 }

func (g *Gap) isShared() bool { return g.hasOneKind() && sharedKinds[g.From[0]] != nil }

// isEpochs reports whether the gap's keys are one for each epoch, at most.
func (g *Gap) isEpochs() bool {
	return g.hasOneKind() && (g.From[0] == keyHeader || g.From[0] == keyCounted)
}

// epochs returns the first epoch whose key is in a gap that isEpochs, and the first after those.
func (g *Gap) epochs() (first, end uint64) {
	firstFrom := func(bound []byte) uint64 {
		reaches := func(n int) bool { return bytes.Compare(key(g.From[0], uint64(n)), bound) >= 0 }
		return uint64(sort.Search(int(g.Head.Size), reaches))
	}
	return firstFrom(g.From), firstFrom(g.To)
}

// survives reports whether pruning up to a horizon leaves all that the gap's ledger needs.
func (g *Gap) survives(horizon uint64) bool {
	if horizon <= 1 {
		return true
	}
	// Of the epochs before the horizon, each node keeps those that its own checkpoints need.
	mayBePruned := g.isEpochs() && bytes.Compare(g.From, key(g.From[0], horizon-1)) < 0
	return horizon <= g.Horizon && !mayBePruned
}

// A FillFunc has read take what another ledger's Fill writes. It may try several.
type FillFunc func(g *Gap, read func(io.Reader) error) error

// PatchedSnapshot is Snapshot for a ledger that is known to be damaged.
func (l *Ledger) PatchedSnapshot(w io.Writer, fill FillFunc) error {
	return l.patchedSnapshot(w, fill, false)
}

// patchedSnapshot adds the bases if it needs them, or is told so.
func (l *Ledger) patchedSnapshot(w io.Writer, fill FillFunc, needsBases bool) error {
	return l.withClone(func(c *clone) error {
		out := newRecordWriter(w)
		head := l.Head(c.size)
		ask := func(g *Gap) error { return fill(g, func(r io.Reader) error { return readRecords(r, out.put) }) }
		patch := func(from, to []byte) error {
			g := &Gap{From: from, To: to, Head: head, Horizon: c.horizon}
			err := ErrNoPatch
			if g.isShared() {
				err = ask(g)
			}
			if err != nil && g.isEpochs() {
				err = c.salvageEpochs(g, out.put, ask)
			}
			if err != nil && g.isDerived() {
				needsBases = true
				return nil
			}
			return err
		}
		if err := cmp.Or(c.salvage(key(0), key(0xff), out.put, patch), l.Err()); err != nil {
			return err
		}
		if needsBases {
			if err := c.writeBases(out.put, fill); err != nil {
				return err
			}
		}
		return out.end()
	})
}

// Fill writes the records that another ledger's gap stands for, in the form of a snapshot.
func (l *Ledger) Fill(w io.Writer, g *Gap) error {
	if !g.isShared() && !g.isBase() {
		return ErrNoPatch
	}
	return l.withClone(func(c *clone) error {
		if c.size < g.Head.Size || !l.Contains(g.Head) || g.isShared() && !g.survives(c.horizon) {
			return errors.New("this ledger does not hold that part of that history")
		}
		out := newRecordWriter(w)
		if g.isBase() {
			if err := newBaseWriter(out.put).putBase(c.Ledger, g.Head.Size); err != nil {
				return err
			}
			return out.end()
		}
		if err := cmp.Or(c.visitGap(g, out.put), l.Err()); err != nil {
			return err
		}
		return out.end()
	})
}

// visitGap visits all the records of another ledger's gap, some perhaps twice, or fails.
func (c *clone) visitGap(g *Gap, visit recordFunc) error {
	firstSize := sharedKinds[g.From[0]]
	_, err := c.scan(g.From, g.To, forwards, func(k, value []byte) error {
		if firstSize(k) > g.Head.Size {
			return nil
		}
		return visit(k, value)
	})
	if pebble.ExtractDataCorruptionInfo(err) == nil || !g.isEpochs() {
		return err
	}
	// A scan reads ahead, so the damage may lie beside the gap.
	first, end := g.epochs()
	for n := first; n < end; n++ {
		if err := c.lookUp(key(g.From[0], n), visit); err != nil {
			return err
		}
	}
	return nil
}

// A clone is a second database on the same tables. Meeting damage in it does not end the ledger's use.
type clone struct {
	*Ledger       // it can show old states, and no more
	size, horizon uint64
}

// clonesDir is inside the ledger's folder, and Open empties it.
func (o Options) clonesDir() string { return o.disk().PathJoin(o.Dir, "clones") }

func (o Options) disk() vfs.FS { return cmp.Or(o.FS, vfs.Default) }

func (l *Ledger) withClone(use func(*clone) error) (err error) {
	o := l.options
	o.Dir = o.disk().PathJoin(o.clonesDir(), rand.Text())
	o.KnownDamaged = true
	defer o.disk().RemoveAll(o.Dir)
	if err := l.db.Checkpoint(o.Dir, pebble.WithFlushedWAL()); err != nil {
		return fmt.Errorf("cloning the ledger: %w", err)
	}
	stored := &Ledger{failure: failure{done: make(chan struct{})}}
	stored.db, err = openDB(o, func(err error) error { return err })
	if err != nil {
		return err
	}
	defer stored.Close()
	var m meta
	if err := stored.get(key(keyMeta), &m); err != nil {
		return err
	}
	if err := stored.loadBookmark(); err != nil {
		return err
	}
	var limits Limits
	if err := stored.get(key(keyLimits), &limits); err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	stored.genesis = l.genesis
	stored.recent = []*Epoch{l.Tip()}
	stored.amendments = l.Amendments(0, stored.tip().State.Policy.Number+1)
	stored.subtrees = subtreesOnDisk()
	return use(&clone{Ledger: stored, size: m.Size, horizon: limits.Horizon})
}

// salvage visits the records in a range that can be read, and calls patch for the gaps between them.
func (c *clone) salvage(from, to []byte, visit recordFunc, patch func(from, to []byte) error) error {
	for bytes.Compare(from, to) < 0 {
		last, err := c.scan(from, to, forwards, visit)
		table := pebble.ExtractDataCorruptionInfo(err)
		if table == nil {
			return err
		}
		if last != nil {
			from = append(last, 0)
		}
		start := table.Bounds.Start
		end := bytes.Clone(table.Bounds.End.Key)
		if table.Bounds.End.IsUpperBoundFor(bytes.Compare, end) { // not so if it is the end of a deleted range
			end = append(end, 0)
		}
		if bytes.Compare(to, end) < 0 {
			end = to
		}
		if bytes.Compare(start, end) >= 0 || bytes.Compare(from, end) >= 0 {
			return err
		}
		// A scan reads ahead, so there may be good records before the damaged table.
		if bytes.Compare(from, start) < 0 {
			if err := c.salvage(from, start, visit, patch); err != nil {
				return err
			}
			from = start
			continue
		}
		if err := c.salvageBackwards(from, end, visit, patch); err != nil {
			return err
		}
		from = end
	}
	return nil
}

// salvageBackwards is salvage for a range that begins with damage.
func (c *clone) salvageBackwards(from, to []byte, visit recordFunc, patch func(from, to []byte) error) error {
	first, err := c.scan(from, to, backwards, visit)
	if pebble.ExtractDataCorruptionInfo(err) == nil {
		return err
	}
	if first != nil {
		to = first
	}
	return patch(from, to)
}

// salvageEpochs is salvage for a gap that isEpochs. It looks each key up, which is slower
// than a scan, but also reaches the records that lie between bad blocks or next to one.
func (c *clone) salvageEpochs(g *Gap, visit recordFunc, patch func(*Gap) error) error {
	kind := g.From[0]
	part := func(from, to uint64) *Gap {
		return &Gap{From: key(kind, from), To: key(kind, to), Head: g.Head, Horizon: g.Horizon}
	}
	for n, end := g.epochs(); n < end; {
		err := c.lookUp(key(kind, n), visit)
		if err == nil {
			n++
			continue
		}
		if pebble.ExtractDataCorruptionInfo(err) == nil {
			return err
		}
		next := c.nextReadable(kind, n, end)
		for err := patch(part(n, next)); err != nil; err = patch(part(n, next)) {
			if next == n+1 {
				return err
			}
			next = n + (next-n)/2 // other nodes' blocks end at other epochs, so each may have only some of these
		}
		n = next
	}
	return nil
}

// nextReadable returns an epoch that can be read and follows one that cannot, or else end. It searches
// from a bad one with few lookups, since Pebble spends long on each that fails. So it may pass over good ones.
func (c *clone) nextReadable(kind byte, bad, end uint64) uint64 {
	readable := func(n uint64) bool { return c.lookUp(key(kind, n), func(_, _ []byte) error { return nil }) == nil }
	step := uint64(1)
	for bad+step < end && !readable(bad+step) {
		bad += step
		step *= 2
	}
	between := int(min(bad+step, end) - bad - 1)
	return bad + 1 + uint64(sort.Search(between, func(i int) bool { return readable(bad + 1 + uint64(i)) }))
}

// lookUp visits the record with a key, if there is one.
func (c *clone) lookUp(k []byte, visit recordFunc) error {
	value, closer, err := c.db.Get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	defer closer.Close()
	return visit(k, value)
}

type direction struct{ begin, step func(*pebble.Iterator) bool }

var (
	forwards  = direction{(*pebble.Iterator).First, (*pebble.Iterator).Next}
	backwards = direction{(*pebble.Iterator).Last, (*pebble.Iterator).Prev}
)

// scan returns the last key that it has visited, if any, even when it fails.
func (c *clone) scan(from, to []byte, d direction, visit recordFunc) (last []byte, err error) {
	it, err := c.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return nil, err
	}
	for d.begin(it); it.Valid() && err == nil; d.step(it) {
		err = visit(it.Key(), it.Value())
		last = append(last[:0], it.Key()...)
	}
	return last, cmp.Or(err, it.Close())
}
