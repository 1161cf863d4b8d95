package synced

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"hash"
	"io"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/transfer"
)

// sumBlock is the size of the aligned blocks of zeros that a sum passes over.
const sumBlock = 1 << 20

var zeros [sumBlock]byte

// A summer works out the Sum of a local file, in which holes take no time. That is the SHA-256 of its bytes, unless it has
// blocks of zeros. Whether those are holes on the disk makes no difference.
type summer struct {
	data, gaps hash.Hash // gaps is nil until there is one
	offset     int64
	dataEnd    int64 // all from here to offset is zeros, and has not been hashed
}

func newSummer() *summer { return &summer{data: sha256.New()} }

func (s *summer) Reset() { *s = *newSummer() }

func (s *summer) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		part := rest[:min(int64(len(rest)), sumBlock-s.offset%sumBlock)]
		rest = rest[len(part):]
		if !bytes.Equal(part, zeros[:len(part)]) {
			s.takeZeros()
			s.data.Write(part)
			s.dataEnd += int64(len(part))
		}
		s.offset += int64(len(part))
	}
	return len(p), nil
}

func (s *summer) WriteHole(length int64) error {
	s.offset += length
	return nil
}

// takeZeros hashes those from dataEnd on, but only the place of the whole blocks among them.
func (s *summer) takeZeros() {
	first, end := (s.dataEnd+sumBlock-1)/sumBlock, s.offset/sumBlock
	if first < end {
		if s.gaps == nil {
			s.gaps = sha512.New512_256() // not SHA-256, or some file without zeros would have the same sum
		}
		s.gaps.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(first)), uint64(end)))
	}
	if first <= end {
		s.data.Write(zeros[:first*sumBlock-s.dataEnd])
		s.dataEnd = end * sumBlock
	}
	s.data.Write(zeros[:s.offset-s.dataEnd])
	s.dataEnd = s.offset
}

// sum comes after all the bytes.
func (s *summer) sum() [32]byte {
	s.takeZeros()
	sum := s.data.Sum(nil)
	if s.gaps != nil {
		s.gaps.Write(sum)
		sum = s.gaps.Sum(nil)
	}
	return [32]byte(sum)
}

// A summingReader reads a local file, and keeps its waits from counting as the servers' silence. It is a [client.SparseReader].
type summingReader struct {
	in       io.Reader
	summer   *summer
	observer transfer.Observer
}

func (r summingReader) Read(p []byte) (int, error) {
	r.observer.Local(1)
	defer r.observer.Local(-1)
	n, err := r.in.Read(p)
	r.summer.Write(p[:n])
	return n, err
}

func (r summingReader) SkipHole() (length int64) {
	if sparse, ok := r.in.(client.SparseReader); ok {
		r.observer.Local(1)
		defer r.observer.Local(-1)
		length = sparse.SkipHole()
		r.summer.WriteHole(length)
	}
	return length
}

// discard reads to the end.
func discard(r client.SparseReader) error {
	for {
		r.SkipHole()
		if _, err := io.CopyN(io.Discard, r, 64<<10); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}
