package content

import (
	"context"
	"io"
	"sync"
)

// These bound the leaves that an edit goes through. A few indexes that repeat one
// child can make trillions of tiny ones, where honest leaves have about 1 MB on average.
const (
	spareLeaves   = 1 << 14
	leastMeanLeaf = 16 << 10
	maxLeaves     = 1 << 25
)

// An Extent is the bytes of a file from Start up to End.
type Extent struct{ Start, End int64 }

// An Edit is a new version of a file. Outside Written, it has the old version's
// first Kept bytes and then zeros.
type Edit struct {
	Size, Kept int64
	Written    []Extent    // in order, and not overlapping
	Bytes      io.ReaderAt // all of the new version
}

// Rewrite is Write for a new version of the file that old reads. Of a large
// file it reads and stores only the leaves that the edit touches, and the holes
// all share one leaf.
func (w *Writer) Rewrite(ctx context.Context, base BaseFunc, old *Reader, e Edit) (ref Ref, small []byte, err error) {
	if e.Size <= maxLeaf {
		return w.Write(ctx, base, sized{io.NewSectionReader(e.Bytes, 0, e.Size)})
	}
	if err := old.root.check(); err != nil {
		return Ref{}, nil, err
	}
	ref, err = w.build(ctx, base, func(ctx context.Context, b *builder) error {
		hole := sync.OnceValues(func() (Ref, error) {
			leaf := b.encrypter.encrypt(make([]byte, maxLeaf))
			return leaf.Ref, b.encrypter.store(ctx, w.put, leaf)
		})
		var done int64 // the bytes before this have their leaves
		catchUp := func(to int64) error {
			if to == done {
				return nil
			}
			return b.addBytes(ctx, io.NewSectionReader(e.Bytes, done, to-done))
		}
		var steps int64
		for at, end := int64(0), int64(0); at < e.Size; at = end {
			steps++
			if steps > min(spareLeaves+at/leastMeanLeaf, maxLeaves) {
				return garbled("a file of too many blocks")
			}
			var leaf Ref
			var err error
			if leaf, end, err = e.next(ctx, old, at, hole); err == nil && leaf.Size > 0 {
				if err = catchUp(at); err == nil {
					done, err = end, b.addStored(ctx, leaf)
				}
			}
			if err != nil {
				return err
			}
		}
		return catchUp(e.Size)
	})
	return ref, nil, err
}

// next looks at the stretch that begins at a place, and returns where it ends.
// If a stored leaf holds just those bytes, it returns that too.
func (e *Edit) next(ctx context.Context, old *Reader, at int64, hole func() (Ref, error)) (leaf Ref, end int64, err error) {
	for len(e.Written) > 0 && e.Written[0].End <= at {
		e.Written = e.Written[1:]
	}
	untouched := func(end int64) bool { return len(e.Written) == 0 || e.Written[0].Start >= end }
	kept := min(e.Kept, e.Size, int64(old.root.Size))
	if at >= kept {
		if end = at + maxLeaf; end <= e.Size && untouched(end) {
			leaf, err = hole()
		}
		return leaf, end, err
	}
	s, err := old.locate(ctx, uint64(at))
	end = int64(s.end())
	// A short last leaf is cut anew with what follows, or appends would leave crumbs.
	if end > kept || !untouched(end) || s.Size < minLeaf && end == kept && end < e.Size {
		return Ref{}, min(end, kept), err
	}
	return s.Ref, end, err
}

// sized tells readHead how much is coming.
type sized struct{ *io.SectionReader }

func (s sized) Len() int { return int(s.Size()) }
