package transfer

import (
	"errors"
	"hash/maphash"
	"io"
	"io/fs"
	"os"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// ErrChanged is why a file is not saved that did not hold still while it was read.
var ErrChanged = errors.New("it changed while it was being read, so it was not saved")

// passBuffer is the size of the reads of a pass that only hashes.
const passBuffer = 256 << 10

// A steadyReader reads a regular file, and ends well only if the file once held just those bytes.
//
// Its size and time cannot show that: they miss writes through a mapping, in the same tick of the
// clock, and by a call that had begun earlier. So it reads the file a second time. If both passes
// agree, the file held their bytes at the moment between them.
type steadyReader struct {
	sparseFile
	before fs.FileInfo
	start  int64
	holes  []client.Extent // that it has skipped
	sum    maphash.Hash
	end    error // io.EOF, or why the file is not to be believed
}

// Steady returns a reader of the rest of f. If f is a regular file that changes, it fails with ErrChanged instead of ending.
func Steady(f *os.File) io.Reader {
	info, err := f.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return f
	}
	return steadySince(f, info)
}

func steadySince(f *os.File, before fs.FileInfo) io.Reader {
	start, err := f.Seek(0, io.SeekCurrent)
	if err != nil {
		return f // it is a stream by another name
	}
	return &steadyReader{sparseFile: sparseFile{file: f, size: before.Size(), offset: start}, before: before, start: start}
}

func (r *steadyReader) Read(p []byte) (int, error) {
	if r.end != nil {
		return 0, r.end
	}
	n, err := r.sparseFile.Read(p)
	r.sum.Write(p[:n])
	if r.offset > r.before.Size() && n > 0 {
		r.end = r.checkStat() // or a file that grows fast would never end
	}
	if err == io.EOF {
		r.end = r.check()
		err = r.end
	}
	return n, err
}

func (r *steadyReader) SkipHole() int64 {
	length := r.sparseFile.SkipHole()
	if length > 0 {
		r.holes = append(r.holes, client.Extent{Start: r.offset - length, End: r.offset})
	}
	return length
}

func changedError(f *os.File) error {
	return &fs.PathError{Op: "read", Path: f.Name(), Err: ErrChanged}
}

func (r *steadyReader) checkStat() error {
	now, err := r.file.Stat()
	if err == nil && (now.Size() != r.before.Size() || !now.ModTime().Equal(r.before.ModTime())) {
		return changedError(r.file)
	}
	return err
}

// check returns io.EOF if all is well.
func (r *steadyReader) check() error {
	if err := r.checkStat(); err != nil {
		return err
	}
	if r.offset-r.start != max(r.before.Size()-r.start, 0) {
		if isMadeOnReading(r.before) {
			return io.EOF
		}
		return changedError(r.file)
	}
	var again maphash.Hash
	again.SetSeed(r.sum.Seed())
	buffer := make([]byte, min(r.offset-r.start+1, passBuffer))
	from := r.start
	for _, hole := range append(r.holes, client.Extent{Start: r.offset, End: r.offset}) {
		if _, err := io.CopyBuffer(&again, io.NewSectionReader(r.file, from, hole.Start-from), buffer); err != nil {
			return err
		}
		if from = hole.End; hole.Start == hole.End {
			continue
		}
		if data, _ := nextData(r.file, hole.Start, r.size); data < hole.End {
			return changedError(r.file)
		}
	}
	if len(r.holes) > 0 {
		r.file.Seek(r.offset, io.SeekStart) // Others may share the offset of standard input.
	}
	if again.Sum64() != r.sum.Sum64() {
		return changedError(r.file)
	}
	if err := r.checkStat(); err != nil {
		return err
	}
	return io.EOF
}

// isMadeOnReading reports whether a file whose size is wrong looks like those of /proc and /sys.
func isMadeOnReading(info fs.FileInfo) bool {
	return fileid.StatOf(info).HasNoBlocks && (info.Size() == 0 || info.Size() == int64(os.Getpagesize()))
}
