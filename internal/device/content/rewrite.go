package content

import (
	"context"
	"io"
	"sort"
	"sync"

	"forkguard.dev/forkguard/internal/device/secret"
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

// within returns the written extents that overlap a stretch.
func (e *Edit) within(start, end uint64) []Extent {
	from := sort.Search(len(e.Written), func(i int) bool { return e.Written[i].End > int64(start) })
	rest := e.Written[from:]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].Start >= int64(end) })]
}

// lookUpShare is the share of an old version that an edit must replace, for its indexes to be searched for leaves that have moved.
const lookUpShare = 64

// Rewrite is Write for a new version of the file that old reads. Of a large file it reads and stores
// only the segments that the edit touches, and the indexes above them. Holes take no room.
func (w *Writer) Rewrite(ctx context.Context, base BaseFunc, old *Reader, e Edit) (ref Ref, small []byte, err error) {
	whole := sized{io.NewSectionReader(e.Bytes, 0, e.Size)}
	if e.Size < MinReused {
		return w.Write(ctx, base, whole)
	}
	b, err := base(ctx)
	if err != nil {
		return Ref{}, nil, err
	}
	known := func(context.Context) (Base, error) { return b, nil }
	if e.Size <= maxLeaf && (!b.Segments || b.IsRekeyed || e.Kept == 0) {
		return w.Write(ctx, known, whole)
	}
	if err := old.root.check(); err != nil {
		return Ref{}, nil, err
	}
	e.Kept = max(0, min(e.Kept, e.Size, int64(old.root.Size)))
	steps, err := planEdit(ctx, old, &e, b, w.weights)
	if err != nil {
		return Ref{}, nil, err
	}
	if freshBytes(steps) < max(2*maxLeaf, old.root.Size/lookUpShare) {
		b.Old = nil
	}
	version := &editedFile{edit: e, old: old}
	ref, err = w.build(ctx, newLeafEncrypter(ctx, b), func(ctx context.Context, b *builder) (err error) {
		for i := 0; err == nil && i < len(steps); i++ {
			err = b.addStep(ctx, &steps[i], version)
		}
		return err
	})
	return ref, nil, err
}

// IsSliced reports whether the file uses only a part of some leaf. It reads all indexes.
func (r *Reader) IsSliced(ctx context.Context) (bool, error) {
	return r.needsRewrite(ctx, Base{Segments: true, WholeLeaves: true}, nil)
}

// IsWasteful reports whether the file that r reads leaves more of its leaves unused than nodes allow while there is a quota.
func (w *Writer) IsWasteful(ctx context.Context, r *Reader) (bool, error) {
	return r.needsRewrite(ctx, Base{Segments: true, IsCounted: true}, w.weights)
}

// needsRewrite reports whether an edit that writes nothing would store any leaf.
func (r *Reader) needsRewrite(ctx context.Context, b Base, known *weights) (bool, error) {
	if err := r.root.check(); err != nil {
		return false, err
	}
	size := int64(r.root.Size)
	steps, err := planEdit(ctx, r, &Edit{Size: size, Kept: size}, b, known)
	return freshBytes(steps) > 0, err
}

func (b *builder) addStep(ctx context.Context, s *step, from *editedFile) error {
	switch {
	case s.isFresh && s.Size < MinReused:
		return b.addLeaf(ctx, int64(s.Size), func() (sealedLeaf, error) {
			text := make([]byte, s.Size)
			if err := from.read(ctx, text, s.start); err != nil {
				return sealedLeaf{}, err
			}
			leaf, block := sealLeaf(text, b.encrypter.formFor(len(text)), secret.NewBlockKey(), nil)
			return sealedLeaf{part: leaf, block: block, isNew: true}, nil
		})
	case s.isFresh:
		return b.addStream(ctx, &stream{rest: &editedStretch{ctx, from, s.start, s.end()}})
	case s.form == hole:
		return b.addHole(ctx, s.Size)
	}
	return b.addReady(ctx, s.part)
}

// An editedFile reads the new version. It takes only the written bytes from the edit's own
// reader, which serves one call at a time, so that many segments of the old version can be fetched at once.
type editedFile struct {
	old *Reader

	mu   sync.Mutex
	edit Edit
}

func (f *editedFile) read(ctx context.Context, p []byte, start uint64) error {
	end := start + uint64(len(p))
	at := start
	for _, written := range f.edit.within(start, end) {
		from, to := max(uint64(written.Start), at), min(uint64(written.End), end)
		if err := f.readUnwritten(ctx, p[at-start:from-start], at); err != nil {
			return err
		}
		if err := f.readWritten(p[from-start:to-start], from); err != nil {
			return err
		}
		at = to
	}
	return f.readUnwritten(ctx, p[at-start:], at)
}

func (f *editedFile) readWritten(p []byte, off uint64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	n, err := f.edit.Bytes.ReadAt(p, int64(off))
	switch {
	case n == len(p):
		return nil
	case err == nil || err == io.EOF:
		return io.ErrUnexpectedEOF
	}
	return err
}

func (f *editedFile) readUnwritten(ctx context.Context, p []byte, off uint64) error {
	kept := min(uint64(len(p)), max(off, uint64(f.edit.Kept))-off)
	clear(p[kept:])
	_, err := f.old.read(ctx, p[:kept], off, demand{})
	return err
}

type editedStretch struct {
	ctx     context.Context
	file    *editedFile
	at, end uint64
}

func (s *editedStretch) Read(p []byte) (int, error) {
	if s.at == s.end {
		return 0, io.EOF
	}
	p = p[:min(uint64(len(p)), s.end-s.at)]
	if err := s.file.read(s.ctx, p, s.at); err != nil {
		return 0, err
	}
	s.at += uint64(len(p))
	return len(p), nil
}

// sized tells readHead how much is coming.
type sized struct{ *io.SectionReader }

func (s sized) Len() int { return int(s.Size()) }
