// Package wal keeps a sequence of checksummed records in files, and tells a
// write that a crash cut short from damage to what was safely on disk.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/sys/latency"
)

const (
	segmentSize = 8 << 20
	nameFormat  = "%016x-%08x.log" // the segment's number and salt
	// partFormat also gives the offset at which a segment starts, if SkipDamage has given up what lies before.
	partFormat = "%016x-%08x-from-%d.log"
	spareName  = "spare"

	// A record is magic, checksum, size, serial number, a flag that says that
	// all earlier records had been synced when it was written, and the body.
	magic      = "\xf0\x9dFG"
	headerSize = 4 + 4 + 4 + 8 + 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type segment struct {
	number uint64
	salt   uint32 // keeps a body that imitates a record from passing as one
	start  int    // the offset of its first record
	mark   uint64 // the highest of its records'
}

// A Log is for one goroutine.
type Log struct {
	dir      string
	segments []segment
	serial   uint64 // of the last record written

	file   *os.File // the last segment, or nil before the first write
	offset int64
	zeroed bool // file was filled beforehand, so a sync need not touch metadata
	dirty  bool
	buf    []byte

	keepsCopy bool // see copy.go

	// After a failed sync the system may drop what was written, and report success the
	// next time. So the records since the last sync are kept, to be written again.
	unsynced   []byte
	syncFailed bool
	// Tests replace these.
	write func(*os.File, []byte, int64) (int, error)
	sync  func(*os.File) error

	undeleted []string // dropped segments, the oldest first

	spare chan error // set while a zeroed file is being made or waits for use
}

func (l *Log) path(s segment) string {
	if s.start > 0 {
		return filepath.Join(l.dir, fmt.Sprintf(partFormat, s.number, s.salt, s.start))
	}
	return filepath.Join(l.dir, fmt.Sprintf(nameFormat, s.number, s.salt))
}

// Append writes a record, which Drop will keep until it is given mark or more.
// After an error the same record may be tried again.
func (l *Log) Append(body []byte, mark uint64, sync bool) error {
	// A record whose sync has failed is overwritten in its place, or it would be there twice.
	spareMade := len(l.spare) > 0 && !l.syncFailed
	if l.file == nil || l.offset >= segmentSize || l.reachesCopy(len(body)) || spareMade && !l.zeroed {
		if err := l.nextSegment(); err != nil {
			return err
		}
	}
	current := &l.segments[len(l.segments)-1]
	current.mark = max(current.mark, mark)
	record := l.frame(body, current.salt)
	if _, err := l.write(l.file, record, l.offset); err != nil {
		return err
	}
	if sync && l.keepsCopy {
		if err := l.writeCopy(record, current.salt); err != nil {
			return err
		}
	}
	if sync {
		if err := l.syncFile(); err != nil {
			return err
		}
		l.wantSpare()
	} else {
		l.unsynced = append(l.unsynced, record...)
	}
	l.dirty = !sync
	l.offset += int64(len(record))
	l.serial++
	return nil
}

// Syncs are those of all logs in the process.
var Syncs latency.Histogram

func (l *Log) syncFile() error {
	defer Syncs.Since(time.Now())
	if l.syncFailed {
		if _, err := l.write(l.file, l.unsynced, l.offset-int64(len(l.unsynced))); err != nil {
			return err
		}
	}
	err := l.sync(l.file)
	l.syncFailed = err != nil
	if err == nil {
		l.unsynced = nil
	}
	return err
}

func (l *Log) frame(body []byte, salt uint32) []byte {
	b := append(l.buf[:0], magic+"\x00\x00\x00\x00"...)
	b = binary.BigEndian.AppendUint32(b, uint32(len(body)))
	b = binary.BigEndian.AppendUint64(b, l.serial+1)
	if b = append(b, 1); l.dirty {
		b[headerSize-1] = 0
	}
	b = append(b, body...)
	binary.BigEndian.PutUint32(b[4:], crc32.Update(salt, castagnoli, b[8:]))
	if cap(b) <= 1<<20 {
		l.buf = b
	}
	return b
}

// Dirty reports whether some record has not been synced.
func (l *Log) Dirty() bool { return l.dirty }

// wantSpare has the next segment filled with zeros in the background. Only a
// log that is synced gains from that.
func (l *Log) wantSpare() {
	if l.spare != nil || l.zeroed && l.offset < segmentSize/2 {
		return
	}
	made := make(chan error, 1)
	l.spare = made
	go func() { made <- makeSpare(filepath.Join(l.dir, spareName)) }()
}

// makeSpare leaves the last of a disk alone. The ledger and the administrators need that.
func makeSpare(path string) error {
	usage, err := vfs.Default.GetDiskUsage(filepath.Dir(path))
	if err == nil && usage.AvailBytes < 2*segmentSize {
		return syscall.ENOSPC
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	// Small steps, so that the log's own syncs never wait behind much.
	zeros := make([]byte, 256<<10)
	for done := 0; done < segmentSize && err == nil; done += len(zeros) {
		if _, err = f.Write(zeros); err == nil {
			err = syncData(f)
		}
	}
	return errors.Join(err, f.Close())
}

func (l *Log) nextSegment() error {
	if err := l.EndSegment(); err != nil {
		return err
	}
	next := segment{salt: rand.Uint32()}
	if n := len(l.segments); n > 0 {
		next.number = l.segments[n-1].number + 1
	}
	if l.zeroed = len(l.spare) > 0; l.zeroed {
		// A spare that is short or missing only makes syncs slower.
		os.Rename(filepath.Join(l.dir, spareName), l.path(next))
		l.spare = nil
	}
	f, err := os.OpenFile(l.path(next), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err := syncPath(l.dir); err != nil {
		return errors.Join(err, f.Close(), os.Remove(f.Name()))
	}
	l.segments = append(l.segments, next)
	l.file, l.offset = f, 0
	return nil
}

// EndSegment has the next record begin a new file.
func (l *Log) EndSegment() error {
	if l.file == nil {
		return nil
	}
	if l.dirty {
		if err := l.syncFile(); err != nil {
			return err
		}
	}
	f := l.file
	l.file, l.dirty = nil, false
	return f.Close()
}

// CanDrop reports whether Drop would free anything.
func (l *Log) CanDrop(mark uint64) bool { return len(l.segments) > 1 && l.segments[0].mark <= mark }

// Drop gives up the oldest segments, as far as no record in them has a higher
// mark. Deleting takes long, so it returns the work for any goroutine to do, which
// must end before the next Drop. What that work fails to delete, the next tries first.
func (l *Log) Drop(mark uint64) func() error {
	for l.CanDrop(mark) {
		l.undeleted = append(l.undeleted, l.path(l.segments[0]))
		l.segments = l.segments[1:]
	}
	return func() error {
		// One by one and in order, so that neither a crash nor an error leaves a hole.
		for len(l.undeleted) > 0 {
			err := os.Remove(l.undeleted[0])
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			if err := syncPath(l.dir); err != nil {
				return err
			}
			l.undeleted = l.undeleted[1:]
		}
		return nil
	}
}

// Close syncs the log and releases it.
func (l *Log) Close() error {
	if l.spare != nil {
		<-l.spare
		os.Remove(filepath.Join(l.dir, spareName))
	}
	return l.EndSegment()
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
