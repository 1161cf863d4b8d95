package content

import (
	"bytes"
	"context"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/internal/core/format"
)

// writeWindow bounds the bytes that one Writer has cut but not yet stored.
const writeWindow = 32 << 20

// A Writer stores files. Any number may be under way, in one bound on memory.
type Writer struct {
	put    Putter
	window *semaphore.Weighted
	fanout int
	note   func(format.Hash)
}

// NewWriter returns a writer that hands its blocks to put, several at once.
func NewWriter(put Putter) *Writer {
	return &Writer{put, semaphore.NewWeighted(writeWindow), fanout, func(format.Hash) {}}
}

// Noting returns a writer within w's bound that tells note of every block that
// its files need: those that it stores, and those of an old version that it keeps.
func (w *Writer) Noting(note func(format.Hash)) *Writer {
	noting := *w
	noting.note = note
	return &noting
}

// Write encrypts and stores all of r. The only block of a Small file is not
// stored but returned, to travel with its update.
func (w *Writer) Write(ctx context.Context, base BaseFunc, r io.Reader) (ref Ref, small []byte, err error) {
	head, err := readHead(r)
	if err != nil || len(head) == 0 {
		return Ref{}, nil, err
	}
	if len(head) > minLeaf {
		ref, err = w.build(ctx, base, func(ctx context.Context, b *builder) error {
			return b.addBytes(ctx, io.MultiReader(bytes.NewReader(head), r))
		})
		return ref, nil, err
	}
	if len(head) >= MinReused {
		sealer, err := newLeafEncrypter(ctx, base)
		if err != nil {
			return Ref{}, nil, err
		}
		leaf := sealer.encrypt(head)
		w.note(leaf.Root)
		return leaf.Ref, nil, sealer.store(ctx, w.put, leaf)
	}
	ref, block := encryptInPlace(head)
	if ref.Size <= Small {
		return ref, block, nil
	}
	w.note(ref.Root)
	return ref, nil, w.put(ctx, ref.Root, block)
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

// A builder takes the leaves of one file, in order. It encrypts and stores each
// in a goroutine of its own, and builds the indexes in another.
type builder struct {
	*Writer
	encrypter *leafEncrypter
	work      *errgroup.Group
	leaves    chan chan Ref
}

// build returns the root above the leaves that feed adds: at least one.
func (w *Writer) build(ctx context.Context, base BaseFunc, feed func(context.Context, *builder) error) (root Ref, err error) {
	sealer, err := newLeafEncrypter(ctx, base)
	if err != nil {
		return Ref{}, err
	}
	work, ctx := errgroup.WithContext(ctx)
	b := &builder{w, sealer, work, make(chan chan Ref, writeWindow/minLeaf)}
	work.Go(func() (err error) {
		root, err = w.buildIndexes(ctx, b.leaves)
		return err
	})
	if err := feed(ctx, b); err == nil {
		close(b.leaves)
	} else {
		work.Go(func() error { return err }) // stops the others, unless one failed first
	}
	err = work.Wait()
	return root, err
}

func (b *builder) addBytes(ctx context.Context, r io.Reader) error {
	leaves := newCutter(b.encrypter.Keys, r)
	for {
		plain, err := leaves.next(ctx)
		if err != nil {
			return err
		}
		size := int64(plain.size)
		if size == 0 {
			plain.release()
			return nil
		}
		if err := b.window.Acquire(ctx, size); err != nil {
			return err
		}
		sealed := make(chan Ref, 1)
		b.work.Go(func() error {
			defer b.window.Release(size)
			leaf := b.encrypter.encrypt(plain.take())
			sealed <- leaf.Ref
			return b.encrypter.store(ctx, b.put, leaf)
		})
		if err := b.add(ctx, sealed); err != nil {
			return err
		}
	}
}

// addStored adds a leaf that the servers have already.
func (b *builder) addStored(ctx context.Context, leaf Ref) error {
	sealed := make(chan Ref, 1)
	sealed <- leaf
	return b.add(ctx, sealed)
}

func (b *builder) add(ctx context.Context, sealed chan Ref) error {
	select {
	case b.leaves <- sealed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// buildIndexes keeps one unfinished index for each level, and returns the root.
func (w *Writer) buildIndexes(ctx context.Context, leaves <-chan chan Ref) (Ref, error) {
	var open [maxLevels + 1][]Ref
	finish := func(level int) error {
		ref, block := encryptIndex(open[level])
		open[level], open[level+1] = open[level][:0], append(open[level+1], ref)
		w.note(ref.Root)
		return w.put(ctx, ref.Root, block)
	}
	for more := true; more; {
		var sealed chan Ref
		select {
		case sealed, more = <-leaves:
		case <-ctx.Done():
			return Ref{}, ctx.Err()
		}
		if more {
			leaf := <-sealed
			w.note(leaf.Root)
			open[1] = append(open[1], leaf)
		}
		for level := 1; len(open[level]) == w.fanout; level++ {
			if err := finish(level); err != nil {
				return Ref{}, err
			}
		}
	}
	for level := 1; ; level++ {
		top := !slices.ContainsFunc(open[level+1:], func(refs []Ref) bool { return len(refs) > 0 })
		if top && len(open[level]) == 1 {
			return open[level][0], nil
		}
		if len(open[level]) > 0 {
			if err := finish(level); err != nil {
				return Ref{}, err
			}
		}
	}
}
