package content

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
)

type countedReader struct {
	io.ReaderAt
	bytes int
}

func (c *countedReader) ReadAt(p []byte, off int64) (int, error) {
	n, err := c.ReaderAt.ReadAt(p, off)
	c.bytes += n
	return n, err
}

func TestRewrite(t *testing.T) {
	s, data := newStore(), noise(40<<20)
	ref, random := s.write(t, fresh, 4, data), rand.New(rand.NewPCG(1, 2))
	for round := range 12 {
		// The first edit changes one byte, the second adds a hole, and the rest do anything.
		e := Edit{Size: int64(len(data)), Kept: int64(len(data))}
		if round == 1 {
			e.Size *= 2
		} else if round > 1 {
			e.Size = maxLeaf + random.Int64N(16<<20)
			e.Kept = min(e.Kept, e.Size, random.Int64N(24<<20))
		}
		data = append(data[:e.Kept], make([]byte, e.Size-e.Kept)...)
		for at := random.Int64N(e.Size); at < e.Size && round != 1; at += 1 + random.Int64N(8<<20) {
			data[at]++
			if e.Written = append(e.Written, Extent{at, at + 1}); round == 0 {
				break
			}
		}
		source := &countedReader{ReaderAt: bytes.NewReader(data)}
		e.Bytes = source
		var err error
		if ref, _, err = NewWriter(s.put).Rewrite(t.Context(), fresh.get, NewReader(ref, s), e); err != nil {
			t.Fatal(err)
		}
		if round < 2 && source.bytes > maxLeaf+minLeaf {
			t.Errorf("round %d read %d bytes", round, source.bytes)
		}
		var got bytes.Buffer
		if _, err := Copy(t.Context(), &got, ref, 0, s); err != nil || !bytes.Equal(got.Bytes(), data) {
			t.Fatalf("round %d: %d bytes, want %d: %v", round, got.Len(), len(data), err)
		}
	}
}
