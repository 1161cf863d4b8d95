package tree

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/triestore"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// A tree that outgrows its memory is flushed, at a checkpoint, to a file of pages. That file is only
// a copy of what the layers hold: it is never given to anyone, and is made again if it is lost.

// ErrPages is wrapped by the failure of a ledger that could not read that file. It has stopped
// applying, and nothing else is wrong with it: opening it again makes a new file.
var ErrPages = triestore.ErrUnreadable

// These name the files of the present tree, and of one in which old epochs are replayed.
const Present, Past = "tree", "past-tree"

func paging(o store.Options, name string) triestore.Paging {
	const withoutBudget = 4 << 30
	memory := cmp.Or(o.TreeMemory, heap.NodeBudget().Tree, withoutBudget)
	if name == Past {
		memory /= 4
	}
	return triestore.Paging{FS: o.Disk(), Path: o.Disk().PathJoin(o.Dir, name), Memory: memory}
}

// A Tree holds the recent versions of a ledger's tries. Halted and PageStats are safe for concurrent use.
type Tree struct {
	Tries  triestore.Store // belongs to the goroutine that applies
	Usages layers.Usages   // of the last checkpoint's directories; belongs to whoever writes the next

	db       *store.DB
	flusher  flusher
	dirCount atomic.Int64 // of Usages
}

// New returns an empty one, which is loaded from a database's layers.
func New(db *store.DB) *Tree { return &Tree{db: db, Usages: layers.Usages{}} }

// An imageNote goes with the image of a checkpoint's tree.
type imageNote struct {
	size   uint64
	usages layers.Usages
}

func (n *imageNote) Code(c *codec.Coder) {
	type row struct {
		dir          format.Stamp
		live, stored uint64
	}
	rows := make([]row, 0, len(n.usages))
	for dir, u := range n.usages {
		rows = append(rows, row{dir, uint64(u.Live), uint64(u.Stored)})
	}
	codec.Uint(c, &n.size)
	codec.Each(c, &rows, 1<<30, func(c *codec.Coder, r *row) {
		codec.Uint(c, &r.dir)
		codec.Uint(c, &r.live)
		codec.Uint(c, &r.stored)
		if c.Reading() {
			n.usages[r.dir] = layers.Usage{Live: int(r.live), Stored: int(r.stored)}
		}
	})
}

// A flusher writes one flush at a time, in the background.
type flusher struct {
	due      atomic.Pointer[dueFlush] // one that has begun, and is not being written
	hurry    atomic.Bool              // the next one is wanted already
	awaited  atomic.Bool              // by MakeRoom
	failing  atomic.Bool              // the last one was not written
	stopping atomic.Bool
	running  sync.WaitGroup
	began    time.Time // the last one, or the ledger
}

type dueFlush struct {
	*triestore.Flush
	note []byte // nil until a checkpoint has been written
}

// maxImageAge is for a tree that has pages. A start reads all of a directory that has moved since the image, however large.
const maxImageAge = 5 * time.Minute

// Freeze begins a flush of the tip's tree, if one is wanted. Nothing may be applied meanwhile.
func (t *Tree) Freeze() {
	isFull := t.Tries.WantsFlush() || t.flusher.awaited.Load()
	isOld := t.PageStats().Bytes > 0 && time.Since(t.flusher.began) > maxImageAge
	if !isFull && !isOld {
		return
	}
	flush := t.Tries.Freeze()
	t.flusher.hurry.Store(isFull && flush == nil)
	if flush != nil {
		t.flusher.began = time.Now()
		t.flusher.due.Store(&dueFlush{Flush: flush})
	}
}

// Flush follows each checkpoint, and has the flush written that began with it, or that has failed.
func (t *Tree) Flush(size uint64) {
	t.dirCount.Store(int64(len(t.Usages)))
	due := t.flusher.due.Swap(nil)
	if due == nil {
		return
	}
	if due.note == nil {
		due.note = codec.Encode(&imageNote{size, t.Usages})
	}
	t.flusher.running.Go(func() {
		logger, began := cmp.Or(t.db.Options.Logger, slog.Default()), time.Now()
		err := due.Write(due.note, t.flusher.pace())
		t.flusher.failing.Store(err != nil)
		if err == nil {
			logger.Debug("flushed the tree", "took", time.Since(began))
		} else if !errors.Is(err, errClosing) {
			logger.Error("cannot move the tree out of memory", "error", err)
			t.flusher.due.Store(due)
		}
	})
}

// UnflushedBytes returns how much of Bytes is only waiting for a flush. Only the goroutine that applies may call it.
func (t *Tree) UnflushedBytes() int {
	if t.flusher.failing.Load() {
		return 0
	}
	return t.Tries.Flushable()
}

// DemandFlush says whether somebody waits for a flush. The next checkpoint then begins one, and it takes no rests.
func (t *Tree) DemandFlush(isAwaited bool) { t.flusher.awaited.Store(isAwaited) }

// AwaitFlush returns once none is being written. A flush whose checkpoint has failed counts as failed too.
func (t *Tree) AwaitFlush(checkpointFailed bool) {
	t.flusher.running.Wait()
	if checkpointFailed {
		t.flusher.failing.Store(true)
	}
}

var errClosing = errors.New("the ledger is closing")

// pace leaves the disk to others half of the time, and never lets the log's syncs queue
// behind much. A flush that has fallen behind does neither.
func (f *flusher) pace() triestore.Pace {
	const longestRest = 20 * time.Millisecond
	resumed := time.Now()
	return func(sync func() error) error {
		if f.stopping.Load() {
			return errClosing
		}
		if f.hurry.Load() || f.awaited.Load() {
			return nil
		}
		err := sync()
		time.Sleep(min(time.Since(resumed), longestRest))
		resumed = time.Now()
		return err
	}
}

// Close ends any flush, and releases the pages.
func (t *Tree) Close() error {
	t.flusher.stopping.Store(true)
	t.flusher.running.Wait()
	return t.Tries.Close()
}

// Drop is Close for one that will not be opened again.
func (t *Tree) Drop(name string) error {
	files := paging(t.db.Options, name)
	return errors.Join(t.Close(), files.Remove())
}

// Bytes returns the memory that the tree takes. Only the goroutine that applies may call it.
func (t *Tree) Bytes() int {
	const usageBytes = 64 // in a map, and in a note
	return t.Tries.Used() + usageBytes*int(t.dirCount.Load())
}

// Halted reports whether the ledger has stopped applying entries: see ErrPages.
func (t *Tree) Halted() bool { return t.Tries.Err() != nil }

// PageStats describes the part of the tree that is on disk.
func (t *Tree) PageStats() triestore.PageStats { return t.Tries.PageStats() }
