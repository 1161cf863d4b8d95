package content

import (
	"bytes"
	"context"
	"errors"
	"io"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// HasPrefix reports whether r's file begins with all the bytes of old's. It
// fetches only the parts that the two do not share, so for a file that was
// appended to it fetches about one of each.
func (r *Reader) HasPrefix(ctx context.Context, old *Reader) (bool, error) {
	if old.root.Size > r.root.Size {
		return false, nil
	}
	for _, reader := range []*Reader{r, old} {
		if err := reader.root.check(); err != nil {
			return false, err
		}
	}
	for at := uint64(0); at < old.root.Size; {
		if err := ctx.Err(); err != nil {
			return false, err // With shared blocks, nothing else here may ever wait.
		}
		was, err := old.locate(ctx, at)
		if err != nil {
			return false, err
		}
		now, err := r.locate(ctx, at)
		if err != nil {
			return false, err
		}
		end := min(was.end(), now.end())
		if isShared := now == was || now.form == hole && was.form == hole; !isShared {
			if same, err := r.repeats(ctx, old, at, end); !same {
				return false, err
			}
		}
		at = end
	}
	return true, nil
}

// repeats reports whether r has old's bytes between two places.
func (r *Reader) repeats(ctx context.Context, old *Reader, start, end uint64) (bool, error) {
	var texts [2][]byte
	for i, reader := range []*Reader{r, old} {
		texts[i] = make([]byte, end-start)
		if _, err := reader.ReadAt(ctx, texts[i], start); err != nil && err != io.EOF {
			return false, err
		}
	}
	return bytes.Equal(texts[0], texts[1]), nil
}

// Matches reports whether r, which may be Sparse, holds the same bytes as the file at root. It fetches
// indexes and the tables of sliced leaves, but no data, and says no if the file is damaged.
func Matches(ctx context.Context, r io.Reader, root Ref, from Source) (bool, error) {
	s := &stream{rest: r}
	if length, err := sharedStart(ctx, s, root, from); length != root.Size || err != nil || root.check() != nil {
		return false, err
	}
	more, err := io.Copy(io.Discard, io.LimitReader(s, 1))
	return more == 0 && err == nil, err
}

// SharedStart is Matches that returns how much of the file r begins with, in whole parts.
func SharedStart(ctx context.Context, r io.Reader, root Ref, from Source) (uint64, error) {
	return sharedStart(ctx, &stream{rest: r}, root, from)
}

func sharedStart(ctx context.Context, s *stream, root Ref, from Source) (length uint64, _ error) {
	if root.check() != nil {
		return 0, nil
	}
	file := NewReader(root, from)
	m := &matcher{stream: s, from: from, buffer: make([]byte, min(root.Size, maxLeaf))}
	for length < root.Size {
		leaf, err := file.locate(ctx, length)
		if err != nil {
			return length, ctx.Err()
		}
		if same, err := m.matches(ctx, &leaf.part); !same {
			return length, err
		}
		length = leaf.end()
	}
	return length, nil
}

// A matcher compares a stream with one part after another.
type matcher struct {
	stream *stream
	from   Source
	buffer []byte
}

// next returns nil if the stream ends first.
func (m *matcher) next(size uint64) ([]byte, error) {
	text := m.buffer[:size]
	_, err := io.ReadFull(strictReader{m.stream}, text)
	switch err {
	case nil:
		return text, nil
	case io.EOF, io.ErrUnexpectedEOF:
		return nil, nil
	}
	return nil, err
}

func (m *matcher) matches(ctx context.Context, p *part) (bool, error) {
	if p.form == hole {
		return m.matchesHole(ctx, p.Size)
	}
	text, err := m.next(p.Size)
	if text == nil {
		return false, err
	}
	if p.form != sliced {
		var loan bufpool.Buffers
		defer loan.Release()
		_, same := p.reproduce(text, &loan)
		return same, nil
	}
	table, err := m.from.Table(ctx, p.Root)
	if err != nil {
		return false, ctx.Err()
	}
	run, room := p.keys.Run(), make([]byte, format.SegmentSize)
	for i, key := range p.keys.Each(run) {
		segment := text[i*segmentSize : min(len(text), (i+1)*segmentSize)]
		if !table.Holds(int(run.First)+i, key.EncryptInto(room, segment, nil)) {
			return false, nil
		}
	}
	return true, nil
}

func (m *matcher) matchesHole(ctx context.Context, size uint64) (bool, error) {
	for size > 0 {
		if known := min(m.stream.holeAhead(), size); known > 0 {
			m.stream.zeros -= known
			size -= known
			continue
		}
		text, err := m.next(min(size, readStep))
		if text == nil || !isZeros(text) {
			return false, err
		}
		if size -= uint64(len(text)); ctx.Err() != nil {
			return false, ctx.Err()
		}
	}
	return true, nil
}

// A strictReader disguises its source's own io.ErrUnexpectedEOF, which would pass off a truncated stream as a short one.
type strictReader struct{ io.Reader }

func (s strictReader) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	if err == io.ErrUnexpectedEOF {
		err = errors.Join(err)
	}
	return n, err
}
