package content

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/sys/bufpool"
)

const (
	maxReadAhead = 24 << 20 // bytes fetched beyond what was asked for
	maxPieces    = 64       // leaves that a Reader holds or is fetching
	nearby       = 2 << 20  // a kernel's reads of one stream arrive this much out of order
	// A fetch may serve several calls, so it cannot end with the one that
	// started it. It ends after fetchLimit, and whoever still waits starts anew.
	fetchLimit = 30 * time.Second
)

// A Reader reads one file. It fetches only the blocks that are asked for until
// the reads look like a stream, and then runs ahead of them. It is safe for
// concurrent use.
type Reader struct {
	root Ref
	get  Getter
	once bool // each piece has one user, who gives its memory back
	// The index last used at each level.
	indexes [maxLevels + 1]atomic.Pointer[index]

	mu           sync.Mutex
	pieces       []*piece // oldest first
	next, streak uint64   // where the stream has got to, and how long it is
}

// placedRef is a block and where its bytes start in the file.
type placedRef struct {
	Ref
	start uint64
}

func (s *placedRef) end() uint64           { return s.start + s.Size }
func (s *placedRef) holds(off uint64) bool { return s.start <= off && off < s.end() }

type index struct {
	placedRef
	children []placedRef
}

// A piece is a leaf that is being fetched, or has been.
type piece struct {
	placedRef
	done    chan struct{}
	plain   []byte
	buffers *bufpool.Buffers
	err     error
	expired bool
}

// NewReader returns a reader of the file at root.
func NewReader(root Ref, get Getter) *Reader { return &Reader{root: root, get: get} }

// ReadAt is like io.ReaderAt's.
func (r *Reader) ReadAt(ctx context.Context, p []byte, off uint64) (n int, err error) {
	if err := r.root.check(); err != nil {
		return 0, err
	}
	if off < r.root.Size {
		end := min(off+uint64(len(p)), r.root.Size)
		err = r.each(ctx, off, end, r.readAheadFor(off, end), func(part []byte) error {
			n += copy(p[n:], part)
			return nil
		})
	}
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// Copy writes the whole file at root to w.
func Copy(ctx context.Context, w io.Writer, root Ref, get Getter) (n int64, err error) {
	if err := root.check(); err != nil {
		return 0, err
	}
	r := &Reader{root: root, get: get, once: true}
	err = r.each(ctx, 0, r.root.Size, 0, func(part []byte) error {
		written, err := w.Write(part)
		n += int64(written)
		return err
	})
	return n, err
}

// readAheadFor returns how far to read ahead: as far as the stream has come.
func (r *Reader) readAheadFor(off, end uint64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if off > r.next+nearby || off+nearby < r.next {
		r.next, r.streak = end, 0
	}
	ahead := r.streak
	if end > r.next {
		r.next, r.streak = end, r.streak+end-max(off, r.next)
	}
	if ahead < minLeaf {
		return 0
	}
	return min(ahead, recent.share())
}

// each calls use with the bytes from off to end, in order.
func (r *Reader) each(ctx context.Context, off, end, ahead uint64, use func([]byte) error) error {
	var queue []*piece
	for asked := off; off < end; queue = queue[1:] {
		horizon := min(end+ahead, off+maxReadAhead, r.root.Size)
		for asked < horizon && len(queue) < maxPieces/2 {
			p, err := r.piece(ctx, asked, off)
			if err != nil && len(queue) == 0 {
				return err
			} else if err != nil {
				break // it counts only if the reader gets that far
			}
			queue, asked = append(queue, p), p.end()
		}
		p := queue[0]
		queue[0] = nil
		plain, err := r.await(ctx, p)
		if err == nil {
			err = use(plain[off-p.start : min(end, p.end())-p.start])
		}
		if err != nil {
			return err
		}
		p.buffers.Release()
		off = p.end()
	}
	return nil
}

func (r *Reader) await(ctx context.Context, p *piece) (plain []byte, err error) {
	for err == nil {
		select {
		case <-p.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if !p.expired {
			return p.plain, p.err
		}
		p, err = r.piece(ctx, p.start, p.start)
	}
	return nil, err
}

// piece returns the leaf that holds off, and starts to fetch it if need be. It
// lets go of those far from reading, the place that the caller is at.
func (r *Reader) piece(ctx context.Context, off, reading uint64) (*piece, error) {
	leaf, err := r.locate(ctx, off)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.pieces, func(p *piece) bool { return p.holds(off) }); i >= 0 {
		return r.pieces[i], nil
	}
	r.pieces = slices.DeleteFunc(r.pieces, func(p *piece) bool {
		return p.end()+nearby < reading || p.start > reading+maxReadAhead
	})
	if len(r.pieces) == maxPieces {
		r.pieces = slices.Delete(r.pieces, 0, 1)
	}
	p := &piece{placedRef: leaf, done: make(chan struct{})}
	if r.once {
		p.buffers = new(bufpool.Buffers)
	}
	r.pieces = append(r.pieces, p)
	go r.fetch(context.WithoutCancel(ctx), p)
	return p, nil
}

func (r *Reader) fetch(ctx context.Context, p *piece) {
	defer close(p.done)
	if !r.once {
		recent.add(r, p)
	}
	ctx, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	block, err := r.get(ctx, p.Root, int(p.Size))
	if err == nil {
		p.plain, err = p.DecryptLeaf(p.buffers.Get(len(block)), block)
	}
	if err != nil {
		p.err = err
		p.expired = errors.Is(err, ctx.Err())
		r.forget(p)
	}
}

// locate walks down to the leaf that holds off.
func (r *Reader) locate(ctx context.Context, off uint64) (placedRef, error) {
	at := placedRef{Ref: r.root}
	for at.Levels > 1 {
		x := r.indexes[at.Levels].Load()
		if x == nil || !x.holds(off) {
			var err error
			if x, err = r.loadIndex(ctx, at); err != nil {
				return placedRef{}, err
			}
			r.indexes[at.Levels].Store(x)
		}
		i, _ := slices.BinarySearchFunc(x.children, off, func(child placedRef, off uint64) int {
			if child.end() <= off {
				return -1
			}
			return 1
		})
		at = x.children[i]
	}
	return at, nil
}

func (r *Reader) loadIndex(ctx context.Context, at placedRef) (*index, error) {
	block, err := r.get(ctx, at.Root, 0)
	if err != nil {
		return nil, err
	}
	children, err := at.decryptIndex(block)
	x, start := &index{placedRef: at}, at.start
	for _, child := range children {
		x.children = append(x.children, placedRef{child, start})
		start += child.Size
	}
	return x, err
}
