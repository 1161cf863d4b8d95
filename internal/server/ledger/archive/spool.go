package archive

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A spool holds pages of items that are in no checkpoint. Those may be all of a large directory,
// so only the first stay in memory. The others are in a file, which lasts for as long as the spool is reachable.
type spool struct {
	first [][]byte
	file  vfs.File
	ends  []int64 // of the pages in it
}

// newSpool keeps about some bytes in memory, and the rest in the ledger's folder.
func newSpool(items iter.Seq2[layers.Item, error], room int, o store.Options) (*spool, error) {
	s := new(spool)
	var page []byte
	for item, err := range items {
		if err == nil && len(page) >= layers.PageBytes {
			err = s.add(page, room, o)
			page = page[:0]
		}
		if err != nil {
			return nil, err
		}
		page = layers.AppendItem(page, item.Tag, item.Record)
	}
	return s, s.add(page, room, o)
}

func (s *spool) add(page []byte, room int, o store.Options) (err error) {
	if s.file == nil && s.bytesInMemory() <= room {
		s.first = append(s.first, bytes.Clone(page))
		return nil
	}
	if s.file == nil {
		err = s.createFile(o.Disk(), o.Disk().PathJoin(o.Dir, store.ScratchFolder))
	}
	if err == nil {
		start := s.start(len(s.ends))
		s.ends = append(s.ends, start+int64(len(page)))
		_, err = s.file.WriteAt(page, start)
	}
	if err != nil && s.file != nil {
		s.file.Close() // the disk may be full
	}
	if err != nil {
		return fmt.Errorf("setting out a large directory as it once was: %w", err)
	}
	return nil
}

func (s *spool) createFile(disk vfs.FS, dir string) (err error) {
	name := disk.PathJoin(dir, rand.Text())
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if s.file, err = disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	disk.Remove(name) // where an open file cannot be removed, the next start does that
	return nil
}

func (s *spool) start(inFile int) int64 {
	if inFile == 0 {
		return 0
	}
	return s.ends[inFile-1]
}

func (s *spool) len() int { return len(s.first) + len(s.ends) }

func (s *spool) bytesInMemory() (sum int) {
	for _, page := range s.first {
		sum += len(page)
	}
	return sum
}

func (s *spool) page(number int) ([]byte, error) {
	inFile := number - len(s.first)
	if inFile < 0 {
		return s.first[number], nil
	}
	page := make([]byte, s.ends[inFile]-s.start(inFile))
	_, err := s.file.ReadAt(page, s.start(inFile))
	return page, err
}
