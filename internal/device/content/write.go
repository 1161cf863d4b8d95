package content

import (
	"bytes"
	"context"
	"io"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	// writeWindow bounds the bytes that one Writer has cut but not yet stored.
	writeWindow = 32 << 20
	// leastInWindow is what a small block counts for, which bounds their number.
	leastInWindow = 512 << 10
	// indexesAtOnce is how many of one file's indexes can be on their way.
	indexesAtOnce = 16
)

// A Writer stores files. Any number may be under way, in one bound on memory.
type Writer struct {
	put     Putter
	window  *semaphore.Weighted
	fanout  int
	note    func(block format.Hash, keptLevels uint8)
	weights *weights
}

// NewWriter returns a writer that hands its blocks to put, several at once.
func NewWriter(put Putter) *Writer {
	return &Writer{put, semaphore.NewWeighted(writeWindow), fanout, func(format.Hash, uint8) {}, new(weights)}
}

// Noting returns a writer within w's bound that tells note of the blocks that its files need: those that it stores,
// and those of an old version that it keeps. If keptLevels is over 1, the block is an index, and all below it are needed too.
func (w *Writer) Noting(note func(block format.Hash, keptLevels uint8)) *Writer {
	noting := *w
	noting.note = note
	return &noting
}

// Through returns a writer within w's bound that hands its blocks to another Putter.
func (w *Writer) Through(put Putter) *Writer {
	other := *w
	other.put = put
	return &other
}

// Write encrypts and stores all of r, which may be Sparse. The only block of a Small file is not
// stored but returned, to travel with its update.
func (w *Writer) Write(ctx context.Context, base BaseFunc, r io.Reader) (ref Ref, small []byte, err error) {
	head, err := readHead(r)
	if err != nil || len(head) == 0 {
		return Ref{}, nil, err
	}
	if len(head) < MinReused {
		ref, block := encryptInPlace(head)
		if ref.Size <= Small {
			return ref, block, nil
		}
		w.note(ref.Root, 1)
		return ref, nil, w.put(ctx, ref.Root, block, nil)
	}
	b, err := base(ctx)
	if err != nil {
		return Ref{}, nil, err
	}
	encrypter := newLeafEncrypter(ctx, b)
	if len(head) <= minLeaf {
		leaf := encrypter.encrypt(head, plain)
		w.note(leaf.Root, 1)
		return leaf.Ref, nil, encrypter.store(ctx, w.put, leaf)
	}
	ref, err = w.build(ctx, encrypter, func(ctx context.Context, b *builder) error {
		return b.addStream(ctx, &stream{head: head, rest: r})
	})
	return ref, nil, err
}

// readHead reads until it is clear whether r fits in one leaf.
func readHead(r io.Reader) ([]byte, error) {
	guess := 0
	if sized, ok := r.(interface{ Len() int }); ok {
		guess = min(sized.Len(), minLeaf)
	}
	head := bytes.NewBuffer(make([]byte, 0, guess+bytes.MinRead))
	_, err := head.ReadFrom(io.LimitReader(r, minLeaf+1))
	return head.Bytes(), err
}

// A builder takes the parts of one file, in order. It encrypts and stores each
// leaf in a goroutine of its own, and builds the indexes in another.
type builder struct {
	*Writer
	encrypter *leafEncrypter
	work      *errgroup.Group
	parts     chan chan part
	zeroLeaf  part // stands for holes, where the servers know no parts
}

// build returns the root above the parts that feed adds: at least one.
func (w *Writer) build(ctx context.Context, encrypter *leafEncrypter, feed func(context.Context, *builder) error) (root Ref, err error) {
	work, ctx := errgroup.WithContext(ctx)
	b := &builder{Writer: w, encrypter: encrypter, work: work, parts: make(chan chan part, maxChildren)}
	work.Go(func() (err error) {
		root, err = b.buildIndexes(ctx)
		return err
	})
	if err := feed(ctx, b); err == nil {
		close(b.parts)
	} else {
		work.Go(func() error { return err }) // stops the others, unless one failed first
	}
	err = work.Wait()
	return root, err
}

// addStream adds all that is left of a stream.
func (b *builder) addStream(ctx context.Context, s *stream) error {
	for {
		leaves := newCutter(b.encrypter.Keys, s, b.encrypter.Segments)
		if err := b.addLeaves(ctx, leaves); err != nil || s.zeros == 0 {
			return err
		}
		if err := b.addReady(ctx, holeOf(s.zeros)); err != nil {
			return err
		}
		s.zeros = 0
	}
}

func (b *builder) addLeaves(ctx context.Context, leaves *cutter) error {
	for {
		cut, err := leaves.next(ctx)
		switch {
		case err != nil:
		case cut.size == 0:
			cut.release()
			return nil
		case b.encrypter.Segments && isZeros(cut.bytes()):
			cut.release()
			err = b.addReady(ctx, holeOf(uint64(cut.size)))
		default:
			err = b.addLeaf(ctx, int64(cut.size), func() (sealedLeaf, error) {
				defer cut.release()
				return b.encrypter.encrypt(cut.bytes(), b.encrypter.formFor(cut.size)), nil
			})
		}
		if err != nil {
			return err
		}
	}
}

// addLeaf adds and stores one of about size bytes, which seal makes in the background.
func (b *builder) addLeaf(ctx context.Context, size int64, seal func() (sealedLeaf, error)) error {
	size = max(size, leastInWindow)
	if err := b.window.Acquire(ctx, size); err != nil {
		return err
	}
	sealed := make(chan part, 1)
	b.work.Go(func() error {
		defer b.window.Release(size)
		leaf, err := seal()
		if err != nil {
			return err
		}
		sealed <- leaf.part
		return b.encrypter.store(ctx, b.put, leaf)
	})
	return b.add(ctx, sealed)
}

// addHole adds zeros.
func (b *builder) addHole(ctx context.Context, size uint64) error {
	if b.encrypter.Segments {
		return b.addReady(ctx, holeOf(size))
	}
	if size >= maxLeaf && b.zeroLeaf.Size == 0 {
		leaf := b.encrypter.encrypt(make([]byte, maxLeaf), plain)
		if err := b.encrypter.store(ctx, b.put, leaf); err != nil {
			return err
		}
		b.zeroLeaf = leaf.part
	}
	for ; size >= maxLeaf; size -= maxLeaf {
		if err := b.addReady(ctx, b.zeroLeaf); err != nil {
			return err
		}
	}
	return b.addStream(ctx, &stream{zeros: size, rest: bytes.NewReader(nil)})
}

// addReady adds a part for which nothing is to be stored.
func (b *builder) addReady(ctx context.Context, p part) error {
	sealed := make(chan part, 1)
	sealed <- p
	return b.add(ctx, sealed)
}

func (b *builder) add(ctx context.Context, sealed chan part) error {
	select {
	case b.parts <- sealed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// buildIndexes returns the root. Like the leaves, the indexes are stored only once b.work is done.
func (b *builder) buildIndexes(ctx context.Context) (Ref, error) {
	storing := semaphore.NewWeighted(indexesAtOnce)
	t := tree{fanout: b.fanout, store: func(ref Ref, block []byte) error {
		if err := storing.Acquire(ctx, 1); err != nil {
			return err
		}
		b.note(ref.Root, 1)
		b.work.Go(func() error {
			defer storing.Release(1)
			return b.put(ctx, ref.Root, block, nil)
		})
		return nil
	}}
	for {
		sealed, err := receive(ctx, b.parts)
		if err != nil {
			return Ref{}, err
		}
		if sealed == nil {
			return t.root()
		}
		p, err := receive(ctx, sealed)
		if err != nil {
			return Ref{}, err
		}
		if p.form != hole {
			b.note(p.Root, p.Levels)
		}
		if err := t.add(p); err != nil {
			return Ref{}, err
		}
	}
}

func receive[T any](ctx context.Context, from <-chan T) (value T, err error) {
	select {
	case value = <-from:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
