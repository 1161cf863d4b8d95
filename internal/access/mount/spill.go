//go:build linux

package mount

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// spillBlock is how many bytes of a spillFile share a checksum.
const spillBlock = 64 << 10

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	spillBuffers = sync.Pool{New: func() any { return new([spillBlock]byte) }}

	errSpillChanged = errors.New("the home's disk has changed what was written")
)

// A blockSum is the checksum of a block, from its start to the last byte that was written.
type blockSum struct {
	length int32
	crc    uint32
}

// A spillFile holds the bytes of a large draft, and is not synced. If the kernel fails to write
// some of its pages and then drops them, it reads them as zeros, and tells only those who ask.
// A disk can also change bytes and tell nobody, so each block has a checksum in memory.
type spillFile struct {
	file *os.File
	// await waits for the kernel's writes of a range, and reports once if any write has failed.
	await func(fd int, offset, size int64) error

	mu     sync.Mutex
	failed error

	// blocks is held to write a block, or to read one. A stream reads beside the draft's writer.
	blocks sync.RWMutex
	sums   map[int64]blockSum // by the block's offset
}

func newSpillFile(file *os.File) *spillFile {
	s := &spillFile{file: file, await: awaitWrites, sums: map[int64]blockSum{}}
	var system unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &system) != nil || system.Type == unix.OVERLAYFS_SUPER_MAGIC {
		s.await = syncData // An overlay does not pass the cheaper call on.
	}
	return s
}

func awaitWrites(fd int, offset, size int64) error {
	err := unix.SyncFileRange(fd, offset, size, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
	if err == unix.ENOSYS || err == unix.EPERM { // as in some sandboxes
		return unix.Fdatasync(fd)
	}
	return err
}

func syncData(fd int, _, _ int64) error { return unix.Fdatasync(fd) }

func (s *spillFile) Close() error { return s.file.Close() }

// WriteAt is like io.WriterAt's. What it writes before a failure can be read like the rest.
func (s *spillFile) WriteAt(p []byte, off int64) (done int, err error) {
	for done < len(p) && err == nil {
		at := off + int64(done)
		within := int(at % spillBlock)
		part := p[done:min(len(p), done+spillBlock-within)]
		var n int
		n, err = s.writeInBlock(part, at-int64(within), within)
		done += n
	}
	return done, err
}

// writeInBlock makes one write to the block at start, which may be short.
func (s *spillFile) writeInBlock(p []byte, start int64, within int) (int, error) {
	s.blocks.Lock()
	defer s.blocks.Unlock()
	sum := s.sums[start]
	length := int(sum.length)
	appends := within == length
	buffer := spillBuffers.Get().(*[spillBlock]byte)
	defer spillBuffers.Put(buffer)
	if !appends {
		if err := s.readBlock(buffer, start); err != nil {
			return 0, err
		}
	}
	// The file's own WriteAt does not count the bytes of a write that fails halfway.
	n, err := unix.Pwrite(int(s.file.Fd()), p, start+int64(within))
	if err == unix.EINTR {
		return 0, nil
	}
	if err != nil {
		return 0, &os.PathError{Op: "write", Path: s.file.Name(), Err: err}
	}
	length = max(length, within+n)
	if appends {
		sum.crc = crc32.Update(sum.crc, castagnoli, p[:n])
	} else {
		copy(buffer[within:], p[:n])
		sum.crc = crc32.Checksum(buffer[:length], castagnoli)
	}
	sum.length = int32(length)
	s.sums[start] = sum
	return n, nil
}

// readBlock reads and checks the block at start. What was never written is zeros. The caller holds blocks.
func (s *spillFile) readBlock(buffer *[spillBlock]byte, start int64) error {
	sum := s.sums[start]
	written := buffer[:sum.length]
	clear(buffer[sum.length:])
	_, err := s.file.ReadAt(written, start)
	if err == io.EOF || err == nil && crc32.Checksum(written, castagnoli) != sum.crc {
		return errSpillChanged
	}
	return err
}

// ReadAt returns only what was written. It fails for good once the kernel has failed to write any part of the file.
func (s *spillFile) ReadAt(p []byte, off int64) (int, error) {
	err := s.readBlocks(p, off)
	if err := cmp.Or(s.check(off, int64(len(p))), err); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (s *spillFile) readBlocks(p []byte, off int64) error {
	buffer := spillBuffers.Get().(*[spillBlock]byte)
	defer spillBuffers.Put(buffer)
	for done := 0; done < len(p); {
		at := off + int64(done)
		s.blocks.RLock()
		err := s.readBlock(buffer, at-at%spillBlock)
		s.blocks.RUnlock()
		if err != nil {
			return err
		}
		done += copy(p[done:], buffer[at%spillBlock:])
	}
	return nil
}

func (s *spillFile) check(offset, size int64) error {
	raw, err := s.file.SyscallConn()
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	err = raw.Control(func(fd uintptr) {
		if err := s.await(int(fd), offset, size); err != nil {
			s.failed = fmt.Errorf("the home's disk failed to keep what was written: %w", err)
		}
	})
	if err != nil {
		return err
	}
	return s.failed
}
