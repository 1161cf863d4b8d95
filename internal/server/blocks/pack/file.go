package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/bufpool"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// A pack file is a run of records, each a header and a block. The header is
// the block's size, the first four bytes of its name, and a checksum of those
// and the record's offset. Once a pack is sealed, a table beside it gives each
// record's name, offset and size, and ends in a checksum. Tables only make
// opening fast: one that is missing or damaged is made again from its pack.
// A record that has been wiped is all zeros, and in no table.
const (
	headerSize = 12
	rowSize    = 40
)

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

type row struct {
	hash         format.Hash
	offset, size uint32
}

func (r row) header() (h [headerSize]byte) {
	order.PutUint32(h[0:], r.size)
	copy(h[4:8], r.hash[:])
	order.PutUint32(h[8:], crc32.Checksum(h[:8], castagnoli)^r.offset)
	return h
}

// blockSize reads the header that data starts with. It returns 0 for a bad one.
func blockSize(data []byte, offset uint32) int {
	if len(data) < headerSize {
		return 0
	}
	size := order.Uint32(data)
	if size == 0 || size > format.MaxBlock || order.Uint32(data[8:]) != crc32.Checksum(data[:8], castagnoli)^offset {
		return 0
	}
	return int(size)
}

// scan finds the intact records in a pack, stepping over any damage.
func scan(data []byte) (rows []row) {
	for at := 0; at < len(data); {
		size := blockSize(data[at:], uint32(at))
		if end := at + headerSize + size; size > 0 && end <= len(data) {
			if h := format.BlockHash(data[at+headerSize : end]); bytes.Equal(h[:4], data[at+4:at+8]) {
				rows = append(rows, row{h, uint32(at), uint32(size)})
				at = end
				continue
			}
		}
		at++
	}
	return rows
}

func encodeTable(rows []row) []byte {
	table := make([]byte, 0, len(rows)*rowSize+4)
	for _, r := range rows {
		table = order.AppendUint32(order.AppendUint32(append(table, r.hash[:]...), r.offset), r.size)
	}
	return order.AppendUint32(table, crc32.Checksum(table, castagnoli)^tableMark)
}

// A table's checksum is xored with one of these. The former may be that of a program from before segmented blocks, which left those out.
const tableMark, formerTableMark = 0x5e65ed02, 0xffffffff

func decodeTable(table []byte) (_ []row, isFormer, ok bool) {
	end := len(table) - 4
	if end < 0 || end%rowSize != 0 {
		return nil, false, false
	}
	mark := order.Uint32(table[end:]) ^ crc32.Checksum(table[:end], castagnoli)
	if mark != tableMark && mark != formerTableMark {
		return nil, false, false
	}
	rows := make([]row, end/rowSize)
	for i := range rows {
		b := table[i*rowSize:]
		rows[i] = row{format.Hash(b), order.Uint32(b[32:]), order.Uint32(b[36:])}
	}
	return rows, mark == formerTableMark, true
}

// A file is an open pack.
type file struct {
	number  uint32
	disk    vfs.File
	sealing sync.WaitGroup
	indexed atomic.Int64 // how many entries of the index point here

	listing sync.RWMutex // keeps the table from being read, or made again, during a wipe
	reading sync.RWMutex // keeps disk open
	closed  bool

	mu           sync.Mutex
	idle         sync.Cond
	rows         []row // until it is sealed
	sealed       bool
	listed       listed // once it is
	size, synced uint32
	syncing      bool
	err          error // of a failed sync, after which no later one can be believed
	givenUp      bool  // Store.Sync has reported that
}

// listed sums up a table.
type listed struct {
	rows  int64
	bytes uint32 // with their headers
}

func sumOf(rows []row) listed {
	sum := listed{rows: int64(len(rows))}
	for _, r := range rows {
		sum.bytes += headerSize + r.size
	}
	return sum
}

func (f *file) listedRows() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.listed.rows
}

// noteSealed is given the rows of the pack's table.
func (f *file) noteSealed(rows []row) {
	sum := sumOf(rows)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.rows, f.sealed, f.listed = nil, true, sum
}

// hasUnlisted reports whether a gap between the rows begins with a record.
func (f *file) hasUnlisted(rows []row) bool {
	var at uint32
	for _, next := range append(slices.Clip(rows), row{offset: f.size}) {
		if gap := int(next.offset) - int(at); gap > headerSize {
			var header [headerSize]byte
			n, _ := f.readAt(header[:], int64(at))
			if size := blockSize(header[:n], at); size > 0 && headerSize+size <= gap {
				return true
			}
		}
		at = next.offset + headerSize + next.size
	}
	return false
}

// isLinked reports whether the pack has another name, as in a copy that was made of hard links.
func (f *file) isLinked() bool {
	info, err := f.disk.Stat()
	return err == nil && fileid.StatOf(info).Links > 1
}

// allInUse reports whether the index points to every record, so that nothing need be looked up to find garbage. It returns their size.
func (f *file) allInUse() (bytes uint32, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.listed.bytes, f.sealed && f.indexed.Load() == f.listed.rows
}

func newFile(number uint32, disk vfs.File) *file {
	f := &file{number: number, disk: disk}
	f.idle.L = &f.mu
	return f
}

func (f *file) length() uint32 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.size
}

// sync makes the first n bytes durable. Callers that arrive while the disk is
// busy share the next flush.
func (f *file) sync(n uint32) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.synced < n {
		if f.err != nil {
			return f.err
		}
		if f.syncing {
			f.idle.Wait()
			continue
		}
		size := f.size
		f.syncing = true
		f.mu.Unlock()
		err := f.disk.SyncData()
		f.mu.Lock()
		if f.syncing, f.err = false, err; err == nil {
			f.synced = size
		}
		f.idle.Broadcast()
	}
	return nil
}

// rewrite makes durable what an earlier process has left in the file. That may be in the kernel's cache alone, and
// if its sync has failed, Linux takes those pages for clean: another sync would succeed without writing them.
func (f *file) rewrite(data []byte) error {
	if _, err := f.disk.WriteAt(data, 0); err != nil {
		return err
	}
	return f.sync(f.length())
}

func (f *file) readAt(b []byte, offset int64) (int, error) {
	f.reading.RLock()
	defer f.reading.RUnlock()
	if f.closed {
		return 0, errClosed
	}
	n, err := f.disk.ReadAt(b, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

// close syncs and closes a pack that is in no lane.
func (f *file) close() error {
	f.sealing.Wait()
	err := f.sync(f.length())
	f.mu.Lock()
	if f.givenUp {
		err = nil
	}
	f.mu.Unlock()
	f.reading.Lock()
	defer f.reading.Unlock()
	f.closed = true
	return errors.Join(err, f.disk.Close())
}

var pages = sync.Pool{New: func() any { return new([4096]byte) }}

// read returns the block at offset if it is intact and named h. It fails with ErrDamaged
// only if it has seen wrong bytes: an error of the disk says nothing of them.
func (f *file) read(offset uint32, h format.Hash, loan *bufpool.Buffers) ([]byte, error) {
	// The index has no room for sizes, but most blocks fit in the first read.
	page := pages.Get().(*[4096]byte)
	defer pages.Put(page)
	n, err := f.readAt(page[:], int64(offset))
	if err != nil {
		return nil, err
	}
	size := blockSize(page[:n], offset)
	if size == 0 {
		return nil, fmt.Errorf("%w: its header is bad", ErrDamaged)
	}
	block := loan.Get(size)
	if copy(block, page[headerSize:n]) < size {
		got, err := f.readAt(block[n-headerSize:], int64(offset)+int64(n))
		if err != nil {
			return nil, err
		}
		if got < size+headerSize-n {
			return nil, fmt.Errorf("%w: it is cut short", ErrDamaged)
		}
	}
	if format.BlockHash(block) != h {
		return nil, fmt.Errorf("%w: its hash is wrong", ErrDamaged)
	}
	return block, nil
}
