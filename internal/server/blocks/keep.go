package blocks

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// maxUnwritten is how many bytes may wait for the disk before Backlogged says so.
var maxUnwritten = heap.Buffer(64<<20, 8<<20)

// unwritten holds the blocks that Keep could not write, until Sync has.
type unwritten struct {
	mu     sync.RWMutex
	blocks map[format.Hash]pack.Block
	bytes  int
}

func (u *unwritten) add(blocks []pack.Block) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, b := range blocks {
		u.bytes += len(b.Data) - len(u.blocks[b.Hash].Data)
		u.blocks[b.Hash] = b
	}
}

func (u *unwritten) get(h format.Hash) ([]byte, bool) {
	u.mu.RLock()
	defer u.mu.RUnlock()
	b, ok := u.blocks[h]
	return b.Data, ok
}

// flush lets go of each block only once write has taken it.
func (u *unwritten) flush(write func([]pack.Block) error) error {
	u.mu.RLock()
	blocks := slices.Collect(maps.Values(u.blocks))
	u.mu.RUnlock()
	for _, b := range blocks {
		b.Used = time.Now()
		if err := write([]pack.Block{b}); err != nil {
			return err
		}
		u.mu.Lock()
		u.bytes -= len(u.blocks[b.Hash].Data)
		delete(u.blocks, b.Hash)
		u.mu.Unlock()
	}
	return nil
}

// unsynced holds the blocks that Keep has written, until a sync has worked. One that
// fails may have dropped them, and trying it again would only hide that.
type unsynced struct {
	mu     sync.Mutex
	writes []keptWrite
	bytes  int
}

type keptWrite struct {
	blocks   []pack.Block
	setbacks disks.Setbacks // as they were before the write
}

func (u *unsynced) add(w keptWrite) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.writes = append(u.writes, w)
	u.bytes += sizeOf(w.blocks)
}

func (u *unsynced) take() []keptWrite {
	u.mu.Lock()
	defer u.mu.Unlock()
	writes := u.writes
	u.writes = nil
	u.bytes = 0
	return writes
}

func (u *unsynced) size() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.bytes
}

func (s *Store) writeUnsynced(blocks []pack.Block) error {
	blocks = s.withoutPurged(blocks)
	w := keptWrite{blocks, s.disk.Setbacks()}
	err := s.disk.Write(blocks)
	if err == nil && len(blocks) > 0 {
		s.unsynced.add(w)
	}
	return err
}

// Keep takes the small blocks in a committed entry of the log. It writes those
// that belong here without waiting for the disk, and holds the others in memory
// until Sync has seen to them. A full node leaves them to the others too, but may use
// its reserve in the end, since they are already promised: check Full before promising more.
func (s *Store) Keep(entry uint64, blocks [][]byte) {
	v, now := s.members.Load(), time.Now()
	leavesAll := v.active > blockrpc.Durable && s.diskFull()
	var mine []pack.Block
	for _, data := range blocks {
		if blockrpc.CheckSize(data) != nil {
			continue
		}
		h := format.BlockHash(data)
		s.cacheInMemory(h, data)
		block := pack.Block{Hash: h, Data: data, Used: now}
		if v.active == 0 || !leavesAll && slices.ContainsFunc(s.keepers(v.ranked(h)), s.isSelf) {
			mine = append(mine, block)
		} else {
			s.unconfirmed.add(entry, block)
		}
	}
	s.writeKept(entry, mine)
	if leavesAll {
		s.repairEverywhere() // nothing else tells the others that this node lacks them
	}
}

// writeKept puts blocks from an entry of the log on this node's disk.
func (s *Store) writeKept(entry uint64, mine []pack.Block) {
	if s.remote != nil {
		s.outbox.expect(entry, mine)
	}
	if s.writeUnsynced(mine) != nil {
		s.unwritten.add(mine) // Sync reports it
	}
	if s.remote != nil && len(mine) > 0 {
		s.wantRepair()
	}
}

// Backlogged reports whether so much waits for the disk that Keep must not be called
// again until Sync has succeeded.
func (s *Store) Backlogged() bool {
	s.unwritten.mu.RLock()
	defer s.unwritten.mu.RUnlock()
	return s.unwritten.bytes+s.unconfirmed.size()+s.unsynced.size() > maxUnwritten
}

// Sync makes all earlier Keeps durable: each block is then on this disk, or
// enough other nodes have said that it is on theirs.
func (s *Store) Sync() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	s.settleUnconfirmed()
	err := s.syncKept()
	for err == errDiskLost { // the other disks take its blocks
		err = s.syncKept()
	}
	return diskError(err)
}

func (s *Store) syncKept() error {
	if err := s.unwritten.flush(s.writeUnsynced); err != nil {
		return err
	}
	writes := s.unsynced.take()
	err := s.writes.do(s.disk.Sync)
	setbacks := s.disk.Setbacks()
	for _, w := range writes {
		switch {
		case w.setbacks.Disks != setbacks.Disks:
			s.unwritten.add(w.blocks)
			err = cmp.Or(err, errDiskLost)
		case w.setbacks != setbacks:
			s.unwritten.add(w.blocks)
			err = cmp.Or(err, errSetback)
		}
	}
	if err != nil {
		s.repairEverywhere()
	}
	return err
}

var (
	errSetback  = errors.New("a sync of the blocks has failed, so some must be written again")
	errDiskLost = errors.New("a disk has been lost, so some blocks must be written again")
)
