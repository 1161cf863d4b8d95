package content

import (
	"context"
	"errors"
	"io"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

const (
	maxReadAhead = 24 << 20 // bytes fetched beyond what was asked for
	maxPieces    = 64       // leaves that a Reader holds or is fetching
	nearby       = 2 << 20  // a kernel's reads of one stream arrive this much out of order
	// Reads that follow on each other for this many bytes fetch whole leaves. So does
	// the busyMisses-th fetch from one leaf among the last recalledMisses: more round trips would cost more than the rest of it.
	leastStream                = 128 << 10
	busyMisses, recalledMisses = 4, 64
	// Beyond this many bytes, a stream takes its blocks on loan, and so pushes no others out of the caches.
	longStream = 16 << 20
	// A fetch may serve several calls, so it cannot end with the one that started it, and on a slow link it
	// may wait long behind others. This is how often it looks whether its Reader is still waited for.
	fetchLimit = 30 * time.Second
)

// A Reader reads one file. It fetches only the segments that are asked for until
// the reads look like a stream, and then runs ahead of them. It is safe for
// concurrent use.
type Reader struct {
	root Ref
	from Source
	once bool // it serves one call, from start to end
	// The index last used at each level.
	indexes [maxLevels + 1]atomic.Pointer[index]
	calls   atomic.Int32 // under way

	mu           sync.Mutex
	pieces       []*piece      // oldest first
	next, streak uint64        // where the stream has got to, and how long it is
	misses       []format.Hash // the leaves of which only some was fetched, oldest first
}

type index struct {
	placed
	children []placed
}

// A piece is a leaf, or some of one, that is being fetched or has been. That of a hole has nothing to wait for.
// Its buffers are retained by its fetch, by the Reader's list and by each call that has it.
type piece struct {
	placed
	done    chan struct{}
	plain   []byte
	buffers *bufpool.Buffers
	err     error
	expired bool
	limit   *time.Timer // while it is being fetched; guarded by Reader.mu
}

// A demand says how much is fetched beyond the bytes that a call asks for.
type demand struct {
	wholeLeaves bool
	ahead       uint64
}

// NewReader returns a reader of the file at root.
func NewReader(root Ref, from Source) *Reader { return &Reader{root: root, from: from} }

// ReadAt is like io.ReaderAt's.
func (r *Reader) ReadAt(ctx context.Context, p []byte, off uint64) (n int, err error) {
	if err := r.root.check(); err != nil {
		return 0, err
	}
	if off < r.root.Size {
		end := min(off+uint64(len(p)), r.root.Size)
		n, err = r.read(ctx, p[:end-off], off, r.demandFor(off, end))
	}
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// read fills p, which lies within the file.
func (r *Reader) read(ctx context.Context, p []byte, off uint64, d demand) (n int, err error) {
	err = r.each(ctx, off, off+uint64(len(p)), d, func(data []byte, zeros uint64) error {
		n += copy(p[n:], data)
		clear(p[n:][:zeros])
		n += int(zeros)
		return nil
	})
	return n, err
}

// Copy writes the file at root to w, which may be a SparseWriter, from an offset on.
func Copy(ctx context.Context, w io.Writer, root Ref, off uint64, from Source) (n int64, err error) {
	if err := root.check(); err != nil {
		return 0, err
	}
	if root.Levels == 1 && off < root.Size {
		return copyLeaf(ctx, w, part{Ref: root}, off, from)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &Reader{root: root, from: from, once: true}
	defer r.forgetAll()
	err = r.each(ctx, off, root.Size, demand{wholeLeaves: true}, func(data []byte, zeros uint64) error {
		if zeros > 0 {
			written, err := writeZeros(ctx, w, zeros)
			n += written
			return err
		}
		written, err := w.Write(data)
		n += int64(written)
		return err
	})
	return n, err
}

// copyLeaf is for the many files that have nothing to fetch side by side.
func copyLeaf(ctx context.Context, w io.Writer, leaf part, off uint64, from Source) (int64, error) {
	var loan bufpool.Buffers
	defer loan.Release()
	sealed, err := leaf.fetch(ctx, from, &loan)
	if err != nil {
		return 0, err
	}
	text, err := leaf.open(loan.Get(len(sealed)), sealed)
	if err != nil {
		return 0, err
	}
	n, err := w.Write(text[off:])
	return int64(n), err
}

// demandFor notes a read. A stream is read as far ahead as it has come.
func (r *Reader) demandFor(off, end uint64) (d demand) {
	r.mu.Lock()
	defer r.mu.Unlock()
	followsOn := off == r.next
	if off > r.next+nearby || off+nearby < r.next {
		r.next, r.streak = end, 0
	}
	if r.streak >= minLeaf {
		d.ahead = min(r.streak, recent.share())
	}
	if end > r.next {
		r.next, r.streak = end, r.streak+end-max(off, r.next)
	}
	d.wholeLeaves = d.ahead > 0 || followsOn && r.streak >= leastStream
	return d
}

// each calls use with the bytes from off to end, in order: with some data, or with the length of a hole.
func (r *Reader) each(ctx context.Context, off, end uint64, d demand, use func(data []byte, zeros uint64) error) error {
	r.calls.Add(1)
	defer r.calls.Add(-1)
	wanted := end
	if d.wholeLeaves {
		wanted = r.root.Size
	}
	var queue []*piece
	defer func() {
		for _, p := range queue {
			if p != nil {
				p.buffers.Release()
			}
		}
	}()
	for asked := off; off < end; queue = queue[1:] {
		horizon := min(end+d.ahead, off+maxReadAhead, r.root.Size)
		for asked < horizon && len(queue) < maxPieces/2 {
			p, err := r.piece(ctx, asked, wanted, off)
			if err != nil && len(queue) == 0 {
				return err
			} else if err != nil {
				break // it counts only if the reader gets that far
			}
			queue, asked = append(queue, p), p.end()
		}
		p, stop := queue[0], min(end, queue[0].end())
		queue[0] = nil
		var err error
		if p.form == hole {
			err = use(nil, stop-off)
		} else if p, err = r.await(ctx, p); err == nil {
			err = use(p.plain[off-p.start:stop-p.start], 0)
			p.buffers.Release()
		}
		if err != nil {
			return err
		}
		off = stop
	}
	return nil
}

// await returns p once it has its bytes, or another piece that has at least the same.
func (r *Reader) await(ctx context.Context, p *piece) (*piece, error) {
	for {
		select {
		case <-p.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if !p.expired {
			return p, p.err
		}
		r.mu.Lock()
		if i := slices.IndexFunc(r.pieces, func(other *piece) bool { return other.placed == p.placed }); i >= 0 {
			p = r.pieces[i]
		} else {
			p = r.begin(ctx, p.placed)
		}
		p.buffers.Retain()
		r.mu.Unlock()
	}
}

// piece retains and returns one that holds off, and starts to fetch it if need be, but not far beyond wanted.
// It lets go of those far from reading, the place that the caller is at.
func (r *Reader) piece(ctx context.Context, off, wanted, reading uint64) (*piece, error) {
	leaf, err := r.locate(ctx, off)
	if err != nil || leaf.form == hole {
		return &piece{placed: leaf}, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.pieces, func(p *piece) bool { return p.holds(off) }); i >= 0 {
		r.pieces[i].buffers.Retain()
		return r.pieces[i], nil
	}
	r.drop(func(p *piece) bool { return p.end()+nearby < reading || p.start > reading+maxReadAhead })
	start, end := leaf.cutAtOrBelow(off), leaf.cutAtOrAbove(wanted)
	if end-start <= leaf.Size/2 && !r.isBusy(leaf.Root) {
		leaf = leaf.between(start, end)
	}
	p := r.begin(ctx, leaf)
	p.buffers.Retain()
	return p, nil
}

// drop takes pieces off the list. Calls that have them already still get their bytes. r.mu is held.
func (r *Reader) drop(isUnwanted func(*piece) bool) {
	r.pieces = slices.DeleteFunc(r.pieces, func(p *piece) bool {
		if !isUnwanted(p) {
			return false
		}
		p.buffers.Release()
		return true
	})
}

// isBusy notes that some of a leaf is wanted, and reports whether that keeps happening. r.mu is held.
func (r *Reader) isBusy(leaf format.Hash) bool {
	if len(r.misses) == recalledMisses {
		r.misses = slices.Delete(r.misses, 0, 1)
	}
	r.misses = append(r.misses, leaf)
	count := 0
	for _, missed := range r.misses {
		if missed == leaf {
			count++
		}
	}
	return count >= busyMisses
}

// begin starts to fetch a piece. r.mu is held.
func (r *Reader) begin(ctx context.Context, what placed) *piece {
	if len(r.pieces) == maxPieces {
		oldest := r.pieces[0]
		r.drop(func(p *piece) bool { return p == oldest })
	}
	p := &piece{placed: what, done: make(chan struct{})}
	if r.once || r.streak >= longStream {
		p.buffers = new(bufpool.Buffers)
	}
	p.buffers.Retain()
	r.pieces = append(r.pieces, p)
	go r.fetch(ctx, p)
	return p
}

func (r *Reader) fetch(ctx context.Context, p *piece) {
	defer close(p.done)
	defer p.buffers.Release()
	if !r.once {
		recent.add(r, p)
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer r.cancelOnceUnwanted(p, cancel)()
	}
	var loan *bufpool.Buffers
	if p.buffers != nil {
		loan = new(bufpool.Buffers)
		defer loan.Release()
	}
	sealed, err := p.part.fetch(ctx, r.from, loan)
	if err == nil {
		p.plain, err = p.open(p.buffers.Get(len(sealed)), sealed)
	}
	if err != nil {
		p.err = err
		p.expired = !r.once && errors.Is(err, ctx.Err())
		r.forget(p)
	}
}

// cancelOnceUnwanted ends a fetch that no call can be waiting for. One that is all the same starts it anew.
func (r *Reader) cancelOnceUnwanted(p *piece, cancel func()) (stop func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p.limit = time.AfterFunc(fetchLimit, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if p.limit != nil && r.calls.Load() > 0 && slices.Contains(r.pieces, p) {
			p.limit.Reset(fetchLimit)
		} else {
			cancel()
		}
	})
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		p.limit.Stop()
		p.limit = nil
	}
}

// locate walks down to the part that holds off.
func (r *Reader) locate(ctx context.Context, off uint64) (placed, error) {
	at := placed{part: part{Ref: r.root}}
	for at.Levels > 1 {
		x := r.indexes[at.Levels].Load()
		if x == nil || !x.holds(off) {
			children, err := at.children(ctx, r.from)
			if err != nil {
				return placed{}, err
			}
			x = &index{at, children}
			r.indexes[at.Levels].Store(x)
		}
		at = x.children[sort.Search(len(x.children), func(i int) bool { return x.children[i].end() > off })]
	}
	return at, nil
}
