package transfer

import (
	"hash/maphash"
	"io"
	"io/fs"
	"os"
)

// maxGrowth is how far the end of a file may run ahead of its reader before the chase is given up.
const maxGrowth = 64 << 20

// A logVersion reads what a growing file held at one moment, and fails with ErrChanged if it cannot show that.
//
// The moment is that at which a first pass met the file's end. Every byte was read before it, and this is the
// second pass. A size from stat would not do: a database can rewrite a page and grow before the first pass gets there.
type logVersion struct {
	file  *os.File
	info  fs.FileInfo
	first uint64 // the first pass's hash
	rest  io.Reader
	sum   maphash.Hash
}

// readToEnd makes the first pass.
func readToEnd(f *os.File) (*logVersion, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	v := &logVersion{file: f}
	limit := 2*info.Size() + maxGrowth
	size, err := io.CopyBuffer(&v.sum, io.LimitReader(f, limit), make([]byte, passBuffer))
	if err != nil {
		return nil, err
	}
	if size == limit || size < info.Size() {
		return nil, changedError(f)
	}
	v.info = withSize{info, size}
	v.first = v.sum.Sum64()
	v.sum.Reset()
	v.rest = io.NewSectionReader(f, 0, size)
	return v, nil
}

func (v *logVersion) Read(p []byte) (int, error) {
	n, err := v.rest.Read(p)
	v.sum.Write(p[:n])
	if err == io.EOF && v.sum.Sum64() != v.first {
		err = changedError(v.file)
	}
	return n, err
}

type withSize struct {
	fs.FileInfo
	size int64
}

func (w withSize) Size() int64 { return w.size }
