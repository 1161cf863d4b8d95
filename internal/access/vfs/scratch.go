//go:build linux

package vfs

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/sys/diskspace"
)

// To save a draft, the device needs room for its journal, descriptors for its connections, and memory.
// So all drafts together get one budget of each. See journal/one-budget-for-all-drafts.md.

const (
	// draftsInMemory is how much memory all drafts have together.
	draftsInMemory = 64 << 20
	// mostReserved is how much of the home's disk is left to the device, or a quarter of a smaller disk.
	mostReserved = 64 << 20
)

// A scratch holds the bytes of all drafts: in memory, or in the slots of one file that has no name.
type scratch struct {
	home     string
	makeRoom func(bytes int64) bool // has the cache yield
	inMemory atomic.Int64

	mu   sync.Mutex
	file *os.File // nil until it has been opened, and then for good
	end  int64    // of the last slot
	free []int64
}

// takeMemory reports whether a draft may have so many more bytes of memory, which it must give back.
func (s *scratch) takeMemory(bytes int) bool {
	if s.inMemory.Add(int64(bytes)) > draftsInMemory {
		s.giveMemory(bytes)
		return false
	}
	return true
}

func (s *scratch) giveMemory(bytes int) { s.inMemory.Add(-int64(bytes)) }

// checkRoom fails with ENOSPC if so many more bytes in the home would leave the device too little.
func (s *scratch) checkRoom(bytes int64) error {
	s.makeRoom(bytes)
	if free, size := diskspace.Of(s.home); size > 0 && free-bytes < min(mostReserved, size/4) {
		return &os.PathError{Op: "write", Path: s.home, Err: syscall.ENOSPC}
	}
	return nil
}

// takeSlots returns the offsets of room for some blocks.
func (s *scratch) takeSlots(count int) (slots []int64, err error) {
	if err := s.checkRoom(int64(count) * spillBlock); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		file, err := os.CreateTemp(s.home, "draft")
		if err != nil {
			return nil, err
		}
		if err := os.Remove(file.Name()); err != nil {
			file.Close()
			return nil, err
		}
		s.file = file
	}
	for range count {
		if last := len(s.free) - 1; last >= 0 {
			slots, s.free = append(slots, s.free[last]), s.free[:last]
		} else {
			slots, s.end = append(slots, s.end), s.end+spillBlock
		}
	}
	return slots, nil
}

// freeSlots gives the room of some slots back to the disk.
func (s *scratch) freeSlots(slots []int64) {
	if len(slots) == 0 {
		return
	}
	slices.Sort(slots)
	first := slots[0]
	for i, slot := range slots {
		if i+1 < len(slots) && slots[i+1] == slot+spillBlock {
			continue
		}
		// A disk that cannot do this gets its room back once all slots are free.
		_ = unix.Fallocate(int(s.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, first, slot+spillBlock-first)
		if i+1 < len(slots) {
			first = slots[i+1]
		}
	}
	slices.Reverse(slots) // so that they are taken in order
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = append(s.free, slots...)
	if int64(len(s.free))*spillBlock == s.end && s.file.Truncate(0) == nil {
		s.free = nil
		s.end = 0
	}
}
