package transfer

import (
	"io"
	"math"
	"os"

	"forkguard.dev/forkguard/client"
)

// leastSkipped is the length of the shortest hole that is not simply read.
const leastSkipped = 64 << 10

// A sparseFile reads a regular file from its present offset, and is a [client.SparseReader].
type sparseFile struct {
	file    *os.File
	size    int64
	offset  int64
	dataEnd int64 // no hole that is worth skipping begins before this
}

func (f *sparseFile) Read(p []byte) (int, error) {
	n, err := f.file.Read(p)
	f.offset += int64(n)
	return n, err
}

func (f *sparseFile) SkipHole() (length int64) {
	if f.offset < f.dataEnd || f.offset >= f.size {
		return 0
	}
	start, end := nextData(f.file, f.offset, f.size)
	if start-f.offset >= leastSkipped {
		length = start - f.offset
	}
	f.offset += length
	f.dataEnd = end
	f.file.Seek(f.offset, io.SeekStart) // It cannot fail on a regular file.
	return length
}

// A source is what the client reads of a local file. It reports progress, and keeps the file's start for holdsKey.
type source struct {
	localReader
	holes client.SparseReader // which the reader reads, or nil
	limit int64               // how many more bytes it gives
	head  keyBuffer
}

func newSource(in, raw io.Reader, o Observer) *source {
	holes, _ := raw.(client.SparseReader)
	return &source{localReader: localReader{in: in, observer: o}, holes: holes, limit: math.MaxInt64}
}

func (s *source) Read(p []byte) (int, error) {
	if s.limit <= 0 {
		return 0, io.EOF
	}
	n, err := s.localReader.Read(p[:min(int64(len(p)), s.limit)])
	s.limit -= int64(n)
	s.head.Write(p[:n])
	s.observer.Advanced(int64(n))
	return n, err
}

// SkipHole skips none within the head, which a reader in between may also have read ahead.
func (s *source) SkipHole() int64 {
	if s.holes == nil || len(s.head) <= maxKeyFile {
		return 0
	}
	length, _ := fromDisk(s.observer, func() (int64, error) { return s.holes.SkipHole(), nil })
	if length > 0 {
		s.limit -= length
		s.observer.Advanced(length)
	}
	return length
}
