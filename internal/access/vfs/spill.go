//go:build linux

package vfs

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// spillBlock is how many bytes of a spillFile share a checksum, and a slot of the scratch file.
const spillBlock = 64 << 10

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	spillBuffers = sync.Pool{New: func() any { return new([spillBlock]byte) }}

	errSpillChanged = errors.New("the home's disk has lost or changed what was written")

	// spillKey is never stored, so what the disk keeps of drafts cannot be read once this process has ended.
	spillKey = sync.OnceValue(func() cipher.Block {
		key := make([]byte, 32)
		rand.Read(key)
		block, _ := aes.NewCipher(key) // The key has a valid size.
		return block
	})
	lastSpillNonce atomic.Uint64
)

// A spilled is a block that has been written, from its start to its last written byte.
type spilled struct {
	slot   int64 // its offset in the scratch file
	length int32
	crc    uint32 // of its plain text
	nonce  uint64
}

// crypt encrypts or decrypts bytes that lie at an offset in the block. A byte that is overwritten in place keeps its key stream.
func (b spilled) crypt(to, from []byte, offset int) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], b.nonce)
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(spillKey(), counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	stream.XORKeyStream(to, from)
}

// A spillFile holds the bytes of a draft that is not in memory, encrypted. It is not synced. If the kernel fails to write
// some pages it may drop them, and a disk can change bytes. So each block has a checksum in memory.
type spillFile struct {
	scratch *scratch

	// mu is held to change a block, or to read one. A stream reads beside the draft's one writer.
	mu     sync.RWMutex
	blocks map[int64]spilled // by their offsets in the draft
	end    int64             // of the last of them, or more
}

func newSpillFile(s *scratch) *spillFile { return &spillFile{scratch: s, blocks: map[int64]spilled{}} }

// freeFrom gives back the room of the blocks that start at an offset or later.
func (s *spillFile) freeFrom(offset int64) {
	var slots []int64
	s.mu.Lock()
	if offset < s.end {
		for start, block := range s.blocks {
			if start >= offset {
				slots = append(slots, block.slot)
				delete(s.blocks, start)
			}
		}
		s.end = offset
	}
	s.mu.Unlock()
	s.scratch.freeSlots(slots)
}

// WriteAt is like io.WriterAt's. What it writes before a failure can be read like the rest.
func (s *spillFile) WriteAt(p []byte, off int64) (done int, err error) {
	for done < len(p) && err == nil {
		at := off + int64(done)
		within := int(at % spillBlock)
		if whole := (len(p) - done) / spillBlock * spillBlock; within == 0 && whole > 0 && s.addBlocks(p[done:][:whole], at) {
			done += whole
			continue
		}
		part := p[done:min(len(p), done+spillBlock-within)]
		var n int
		n, err = s.writeInBlock(part, at-int64(within), within)
		done += n
	}
	return done, err
}

// spillRun is how many blocks are encrypted for one write. They stay in a core's own cache.
const spillRun = 4

// addBlocks writes whole blocks beyond the end, or none of them. No stream can be reading those, so it need not wait for one.
func (s *spillFile) addBlocks(p []byte, start int64) bool {
	s.mu.RLock()
	isBeyond := start >= s.end
	s.mu.RUnlock()
	if !isBeyond {
		return false
	}
	slots, err := s.scratch.takeSlots(len(p) / spillBlock)
	if err != nil {
		return false
	}
	var loan bufpool.Buffers
	defer loan.Release()
	encrypted := loan.Get(spillRun * spillBlock)
	blocks := make([]spilled, len(slots))
	for first, i := 0, 0; i < len(slots); i++ {
		text := p[i*spillBlock:][:spillBlock]
		blocks[i] = spilled{slots[i], spillBlock, crc32.Checksum(text, castagnoli), lastSpillNonce.Add(1)}
		blocks[i].crypt(encrypted[(i-first)*spillBlock:], text, 0)
		if next := i + 1; next == len(slots) || next-first == spillRun || slots[next] != slots[i]+spillBlock {
			if _, err := s.scratch.file.WriteAt(encrypted[:(next-first)*spillBlock], slots[first]); err != nil {
				s.scratch.freeSlots(slots)
				return false
			}
			first = next
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, block := range blocks {
		s.blocks[start+int64(i)*spillBlock] = block
	}
	s.end = start + int64(len(p))
	return true
}

// writeInBlock makes one write to the block at start, which may be short.
func (s *spillFile) writeInBlock(p []byte, start int64, within int) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	block, exists := s.blocks[start]
	if !exists {
		slots, err := s.scratch.takeSlots(1)
		if err != nil {
			return 0, err
		}
		block.slot, block.nonce = slots[0], lastSpillNonce.Add(1)
		s.blocks[start] = block
		s.end = max(s.end, start+spillBlock)
	}
	length := int(block.length)
	appends := within == length
	from := min(within, length) // A slot may have old bytes, so a gap is written too.
	buffer := spillBuffers.Get().(*[spillBlock]byte)
	defer spillBuffers.Put(buffer)
	if !appends {
		if err := s.readBlock(buffer, block); err != nil {
			return 0, err
		}
		if from < within {
			p = buffer[from : within+copy(buffer[within:], p)]
		}
	}
	encrypted := spillBuffers.Get().(*[spillBlock]byte)
	defer spillBuffers.Put(encrypted)
	block.crypt(encrypted[:], p, from)
	// The file's own WriteAt does not count the bytes of a write that fails halfway.
	n, err := unix.Pwrite(int(s.scratch.file.Fd()), encrypted[:len(p)], block.slot+int64(from))
	if err == unix.EINTR {
		return 0, nil
	}
	if err != nil {
		return 0, &os.PathError{Op: "write", Path: s.scratch.file.Name(), Err: err}
	}
	length = max(length, from+n)
	if appends {
		block.crc = crc32.Update(block.crc, castagnoli, p[:n])
	} else {
		copy(buffer[from:], p[:n])
		block.crc = crc32.Checksum(buffer[:length], castagnoli)
	}
	block.length = int32(length)
	s.blocks[start] = block
	return max(from+n-within, 0), nil
}

// readBlock reads and checks a block. What was never written is zeros. The caller holds mu.
func (s *spillFile) readBlock(buffer *[spillBlock]byte, block spilled) error {
	written := buffer[:block.length]
	clear(buffer[block.length:])
	_, err := s.scratch.file.ReadAt(written, block.slot)
	block.crypt(written, written, 0)
	if err == io.EOF || err == nil && crc32.Checksum(written, castagnoli) != block.crc {
		return errSpillChanged
	}
	return err
}

// ReadAt returns only what was written. It fails for a block that was never written, or has been freed.
func (s *spillFile) ReadAt(p []byte, off int64) (int, error) {
	buffer := spillBuffers.Get().(*[spillBlock]byte)
	defer spillBuffers.Put(buffer)
	for done := 0; done < len(p); {
		at := off + int64(done)
		into := buffer
		isWhole := at%spillBlock == 0 && len(p)-done >= spillBlock
		if isWhole {
			into = (*[spillBlock]byte)(p[done:])
		}
		err := os.ErrClosed
		s.mu.RLock()
		if block, exists := s.blocks[at-at%spillBlock]; exists {
			err = s.readBlock(into, block)
		}
		s.mu.RUnlock()
		switch {
		case err != nil:
			return 0, err
		case isWhole:
			done += spillBlock
		default:
			done += copy(p[done:], buffer[at%spillBlock:])
		}
	}
	return len(p), nil
}
