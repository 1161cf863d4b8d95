package catchup

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/tip"
)

const (
	leavesPerAnswer = 1 << 17
	runBytes        = 8 << 20
	aliveEvery      = time.Second
)

// A Giver answers other ledgers from the disk.
type Giver struct {
	db         *store.DB
	history    *tip.History
	past       *archive.Past
	givenViews archive.ViewCache // those that other ledgers have asked for
	IsRemains  bool              // the ledger is out of use, so it never says that it has left nothing out
}

// NewGiver returns that of a ledger.
func NewGiver(db *store.DB, history *tip.History, past *archive.Past) *Giver {
	return &Giver{db: db, history: history, past: past}
}

// A giving answers one request from what a ledger has on disk. It goes on past whatever it cannot read.
// Only a failure to write the answer is an error.
type giving struct {
	diskOnly
	of      *Giver // with the ledger's own parts
	size    uint64 // of its last checkpoint
	out     store.RecordWriter
	flushed time.Time
}

// A diskOnly can show the checkpoints of a ledger. What it fails to find or to decode does not end that ledger's use.
type diskOnly struct {
	db      *store.DB
	history *tip.History
	past    *archive.Past
}

func diskOnlyOf(db *store.DB, history *tip.History, past *archive.Past) diskOnly {
	db = db.Apart()
	history = history.LastSaved(db)
	return diskOnly{db, history, past.Over(db, history)}
}

// Give answers another ledger's request.
func (gv *Giver) Give(w io.Writer, r *Request) error {
	g := gv.newGiving(w)
	var err error
	switch r.Piece {
	case PiecePrefix:
		err = g.prefix(r.Span.From, r.head)
	case PieceLeaves:
		err = g.leaves(r.Span.From, r.head)
	case PieceAmendments:
		err = g.storedAmendments(r.Span, r.head)
	case PieceGrants:
		err = g.grants(r)
	case PieceRun:
		err = g.run(r.Span, r.head, r.withCold)
	case PieceCheckpoint:
		if size, _ := g.db.CheckpointFrom(r.Span.From); size > 0 && size < r.Span.To {
			err = g.value(store.Integer(&size))
		}
	case PieceVector:
		err = g.vector(r.head.Size)
	case PieceTally:
		err = g.tally(r.head.Size)
	case PieceDirs:
		err = g.dirs(r.dirs, r.head.Size, r.Span.From)
	case PieceLack:
		if !gv.IsRemains {
			err = g.value(new(gv.history.Lack()))
		}
	}
	return cmp.Or(err, g.out.End())
}

func (gv *Giver) newGiving(w io.Writer) *giving {
	disk := diskOnlyOf(gv.db, gv.history, gv.past)
	return &giving{diskOnly: disk, of: gv, size: disk.history.Saved(), out: store.NewRecordWriter(w), flushed: time.Now()}
}

func (g *giving) value(v codec.Value) error {
	return g.out.Put(store.Key(answerValue), codec.Encode(v))
}

// alive is called between steps, so that slow work is not taken for silence.
func (g *giving) alive() error {
	if time.Since(g.flushed) < aliveEvery {
		return nil
	}
	g.flushed = time.Now()
	return cmp.Or(g.out.Put(store.Key(answerAlive), nil), g.out.Flush())
}

// hash returns the root of a subtree of the history. One that cannot be read is worked out again.
func (g *giving) hash(level int, index uint64) (h format.Hash, err error) {
	if err := g.alive(); err != nil {
		return h, err
	}
	if g.db.Get(store.Key(store.KeySubtree, uint64(level), index), &h) == nil {
		return h, nil
	}
	if level == 0 {
		var header format.Header
		if g.db.Get(store.Key(store.KeyHeader, index), &header) == nil {
			return header.Leaf(), nil
		}
		e, err := g.epoch(index)
		if err != nil {
			return h, err
		}
		return e.Header.Leaf(), nil
	}
	left, err := g.hash(level-1, 2*index)
	if err != nil {
		return h, err
	}
	right, err := g.hash(level-1, 2*index+1)
	return format.SumPair(format.DomainListBranch, &left, &right), err
}

// path is ConsistencyPath that reports whether it could be read.
func (g *giving) path(from, to uint64) (path []format.Hash, ok bool) {
	if from > to || to > g.size {
		return nil, false
	}
	var err error
	path = format.AppendSpan(nil, from, to, func(level int, index uint64) (h format.Hash) {
		if err == nil {
			h, err = g.hash(level, index)
		}
		return h
	})
	return path, err == nil
}

// headAt returns the head at a size, and whether it could be read.
func (g *giving) headAt(size uint64) (format.Head, bool) {
	peaks, ok := g.path(0, size)
	return format.Frontier{Size: size, Peaks: peaks}.Head(), ok
}

// vouchesFor reports whether a record that this ledger does not have was never part of a head's history, or has expired.
func (g *giving) vouchesFor(head format.Head) bool {
	own, ok := g.headAt(head.Size)
	if !ok || own != head {
		return false
	}
	_, err := g.db.ReadBookmark()
	return err == nil
}

func (g *giving) prefix(size uint64, head format.Head) error {
	peaks, hasPeaks := g.path(0, size)
	after, hasRest := g.path(size, head.Size)
	if !hasPeaks || !hasRest {
		return nil
	}
	return g.value(&proof.Consistency{Frontier: format.Frontier{Size: size, Peaks: peaks}, After: after})
}

func (g *giving) leaves(from uint64, head format.Head) error {
	if head.Size > g.size {
		return nil
	}
	var leaves []byte
	n := from
	for ; n < head.Size && n-from < leavesPerAnswer; n++ {
		leaf, err := g.hash(0, n)
		if err != nil {
			break
		}
		leaves = append(leaves, leaf[:]...)
	}
	// The proof may need the leaf that failed. Within a larger subtree, it does not.
	for ; n > from; n &= n - 1 {
		if after, ok := g.path(n, head.Size); ok {
			given := leaves[:int(n-from)*len(format.Hash{})]
			return cmp.Or(g.out.Put(store.Key(answerProof), codec.Encode(hashList(&after))), g.out.Put(store.Key(answerValue), given))
		}
	}
	return g.out.Put(store.Key(answerUnproven), leaves)
}

func hashList(hashes *[]format.Hash) codec.Value {
	return codec.Func(func(c *codec.Coder) { format.CodeConsistencyProof(c, hashes) })
}

// record passes on the one with a key. It returns the size of that, and why it could not be read.
func (g *giving) record(k []byte) (size int, unread, err error) {
	value, closer, unread := g.db.Pebble.Get(k)
	if unread != nil {
		return 0, unread, g.alive()
	}
	defer closer.Close()
	return len(value), nil, g.out.Put(k, value)
}

// storedAmendments gives them up to the first that cannot be read. The taker can tell that one is from
// another history only at the end, so such a ledger gives none.
func (g *giving) storedAmendments(numbers epoch.Span, head format.Head) error {
	if own, ok := g.headAt(head.Size); !ok || own != head {
		return nil
	}
	for n := numbers.From; n < numbers.To; n++ {
		if _, unread, err := g.record(store.Key(store.KeyAmendment, n)); unread != nil || err != nil {
			return err
		}
	}
	return nil
}

// grants gives them in the order of their keys, up to the first that cannot be read. No hash covers the
// stored ones, so only a ledger of the same history gives any.
func (g *giving) grants(r *Request) error {
	if !g.vouchesFor(r.head) {
		return nil
	}
	from := store.Key(store.KeyGrant)
	if bytes.HasPrefix(r.after, from) {
		from = append(slices.Clip(r.after), 0)
	}
	it, err := g.db.Pebble.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: store.Key(store.KeyGrant + 1)})
	if err != nil {
		return nil
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		if number, known := store.GrantEpoch(it.Key()); !known || (epoch.Spans{r.Span}).Has(number) {
			err = g.out.Put(it.Key(), it.Value())
		}
		err = cmp.Or(err, g.alive())
	}
	if unread := it.Close(); unread != nil || err != nil {
		return err
	}
	return g.out.Put(store.Key(answerWhole), nil)
}

// run looks each epoch up. That is slower than a scan, but also reaches those that lie between bad blocks or next to one.
// It does not stop at the ledger's size, which may not be known: the taker checks every record.
func (g *giving) run(s epoch.Span, head format.Head, withCold bool) error {
	whole := !g.of.IsRemains && g.vouchesFor(head)
	n, sent := s.From, 0
	for n < s.To && sent < runBytes {
		headerBytes, noHeader, err := g.record(store.Key(store.KeyHeader, n))
		if withCold && err == nil && g.of.history.SavedLimits().Chain.Holds(n) {
			size, err := g.coldEpoch(n)
			if size == 0 || err != nil {
				return err
			}
			sent += size
			n++
			continue
		}
		if errors.Is(noHeader, pebble.ErrNotFound) && err == nil {
			n = min(g.nextHeader(n+1), s.To)
			continue
		}
		if err != nil {
			return err
		}
		whole = whole && noHeader == nil
		sent += headerBytes
		for _, kind := range [...]byte{store.KeyPinChanges, store.KeyCounted} {
			size, unread, err := g.record(store.Key(kind, n))
			if err != nil {
				return err
			}
			whole = whole && (unread == nil || errors.Is(unread, pebble.ErrNotFound))
			sent += size
		}
		n++
	}
	if err := g.out.Put(store.Key(answerCut, n), nil); err != nil || !whole || g.db.Wanted().Epochs.Overlap(epoch.Span{From: s.From, To: n}) {
		return err
	}
	return g.out.Put(store.Key(answerWhole), nil)
}

// epoch returns the warm copy of one, or else the cold copy. The hash to check it by may be what is damaged here.
func (g *giving) epoch(number uint64) (*epoch.Epoch, error) {
	e, err := g.db.ReadEpoch(number)
	if h, isCold := g.of.past.ColdAt(max(number, 1)); err != nil && isCold {
		return g.of.past.EpochIn(h, number)
	}
	return e, err
}

// coldEpoch gives the records of one, and returns their size. That is 0 if it cannot be read.
func (g *giving) coldEpoch(number uint64) (size int, err error) {
	e, unread := g.epoch(number)
	if unread != nil {
		return 0, nil
	}
	put := func(kind byte, v codec.Value) {
		value := codec.Encode(v)
		size += len(value)
		err = cmp.Or(err, g.out.Put(store.Key(kind, number), value))
	}
	put(store.KeyPinChanges, &e.Pins)
	put(store.KeyCounted, epoch.CountedList(&e.Counted))
	put(store.KeyHeader, &e.Header)
	return size, cmp.Or(err, g.alive())
}

// nextHeader returns the first number, of at least a given one, whose header is there or cannot be read.
func (g *giving) nextHeader(number uint64) uint64 {
	next, err := g.db.FirstFrom(store.KeyHeader, number)
	switch {
	case err != nil:
		return number
	case next == 0:
		return math.MaxUint64
	}
	return next
}

// Age forgets the states that no other ledger has asked for lately.
func (gv *Giver) Age() { gv.givenViews.Age() }

// StoredHead returns the head at a size, and whether the disk can show it.
func (gv *Giver) StoredHead(size uint64) (format.Head, bool) {
	return gv.newGiving(io.Discard).headAt(size)
}
