package content

import (
	"bytes"
	"cmp"
	"context"
	"io"
)

// A Sparse reader knows where its holes are, so they need not be read.
type Sparse interface {
	io.Reader
	// SkipHole passes over the hole that comes next, if one does, and returns its length.
	SkipHole() int64
}

// A SparseWriter can be told of zeros without being given them.
type SparseWriter interface {
	io.Writer
	WriteHole(length int64) error
}

// minHole is the length of the shortest hole that is worth a part.
const minHole = 64 << 10

var zeros [64 << 10]byte

func isZeros(data []byte) bool {
	for ; len(data) > len(zeros); data = data[len(zeros):] {
		if !bytes.Equal(data[:len(zeros)], zeros[:]) {
			return false
		}
	}
	return bytes.Equal(data, zeros[:len(data)])
}

// A stream is the bytes of a file: some that have been read ahead, some zeros, and the rest of a reader.
type stream struct {
	head  []byte
	zeros uint64
	rest  io.Reader
}

func (s *stream) Read(p []byte) (int, error) {
	if len(s.head) > 0 {
		n := copy(p, s.head)
		s.head = s.head[n:]
		return n, nil
	}
	if s.zeros > 0 {
		n := min(uint64(len(p)), s.zeros)
		clear(p[:n])
		s.zeros -= n
		return int(n), nil
	}
	return s.rest.Read(p)
}

// holeAhead returns how many zeros are known to come next. The caller may take them from s.zeros.
func (s *stream) holeAhead() uint64 {
	if len(s.head) > 0 {
		return 0
	}
	if sparse, ok := s.rest.(Sparse); ok && s.zeros == 0 {
		s.zeros = uint64(sparse.SkipHole())
	}
	return s.zeros
}

// writeZeros returns how many it has written.
func writeZeros(ctx context.Context, w io.Writer, length uint64) (n int64, err error) {
	if sparse, ok := w.(SparseWriter); ok {
		if err := sparse.WriteHole(int64(length)); err != nil {
			return 0, err
		}
		return int64(length), nil
	}
	for uint64(n) < length && err == nil {
		var written int
		written, err = w.Write(zeros[:min(length-uint64(n), uint64(len(zeros)))])
		n, err = n+int64(written), cmp.Or(err, ctx.Err())
	}
	return n, err
}
