//go:build linux

package writeback

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/holders"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// The log in the home has each deferred change before its call returns, so that the change outlives the mount.
// After its header come frames: a length, a checksum, and a logEntry, which is encrypted with the device's key
// unless an earlier release wrote it. The log is emptied whenever the queue is.

const (
	frameHeader = 8
	// longestLog is the size at which calls wait for the queue to empty.
	longestLog = 64 << 20
)

var checksums = crc32.MakeTable(crc32.Castagnoli)

// The kinds of a logEntry.
const (
	logDeferred uint8 = iota + 1 // one change, with its record
	logSending                   // some are about to be signed as one update, and all earlier ones are settled
	logSettled                   // some were saved, or kept in the home
)

// A logEntry is stored by encoding/gob, so its fields must keep their names.
type logEntry struct {
	Kind    uint8
	Serials []uint64
	// These are those of a record.
	Action string
	Paths  []string
	Dirs   []uint64
	Before []entry
	After  entry
	Data   []byte
	// A log of an earlier release lacks all that follow.
	Leases    []uint64
	Processes []uint32
	Appended  int64
	File      uint64 // the identity of the log
	Run       uint32 // of the queue that has deferred it: see tag.go
	// These are those of the update that is about to be signed, and of the one before it.
	Tag, LastTag client.Tag
}

func entryFor(run uint32, serial uint64, r *record) *logEntry {
	return &logEntry{
		Kind: logDeferred, Run: run, Serials: []uint64{serial}, Action: r.Action, Paths: r.Paths, Dirs: r.dirs,
		Before: r.before, After: r.after, Data: r.Data, Leases: r.under, Processes: r.processes, Appended: r.Appended,
	}
}

func (e *logEntry) isComplete() bool {
	hasPaths := len(e.Paths) > 0 && len(e.Dirs) == len(e.Paths) && len(e.Before) == len(e.Paths)
	return len(e.Serials) > 0 && e.Appended <= int64(len(e.Data)) && (hasPaths || e.Kind != logDeferred)
}

func entryAbout(kind uint8, tickets []*Ticket) *logEntry {
	e := &logEntry{Kind: kind}
	for _, t := range tickets {
		e.Serials = append(e.Serials, t.serial)
	}
	return e
}

// A deferLog is written under queue.mu. A nil one keeps nothing.
type deferLog struct {
	file     *os.File
	identity uint64
	size     int64
	framer
}

// A framer makes frames that are each a whole gob stream. Describing the types
// takes longer than encoding an entry, so it does that only once.
type framer struct {
	box     cipher.AEAD
	encoder *gob.Encoder
	buffer  bytes.Buffer
	start   int // of an entry, after the types
}

func (f *framer) frame(e *logEntry) ([]byte, error) {
	if f.encoder == nil {
		f.encoder = gob.NewEncoder(&f.buffer)
		_ = f.encoder.Encode(new(logEntry)) // If this fails, so does the entry below.
		withTypes := f.buffer.Len()
		_ = f.encoder.Encode(new(logEntry))
		f.start = withTypes - (f.buffer.Len() - withTypes)
	}
	f.buffer.Truncate(f.start)
	if err := f.encoder.Encode(e); err != nil {
		return nil, err
	}
	frame := f.box.Seal(make([]byte, frameHeader), nil, f.buffer.Bytes(), []byte(deferLogName))
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHeader))
	binary.BigEndian.PutUint32(frame[4:], crc32.Checksum(frame[frameHeader:], checksums))
	return frame, nil
}

// A backlog is what a log has left unsettled.
type backlog struct {
	tickets []*Ticket
	inDoubt []*Ticket // the first of them, if their update may have been signed
	run     uint32    // of the queue that has deferred them, or 0
	damaged []byte    // what could not be read

	tag, lastTag client.Tag // of that update, and of the one before it
}

// openLog opens the log of a home, or makes an empty one.
func openLog(home string, box cipher.AEAD) (*deferLog, backlog, error) {
	name := filepath.Join(home, deferLogName)
	if info, err := os.Stat(name); err != nil || info.Size() == 0 {
		if err := durable.WriteFile(name, []byte(deferLogHeader)); err != nil {
			return nil, backlog{}, err
		}
	}
	file, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return nil, backlog{}, err
	}
	all, err := io.ReadAll(file)
	frames, known := bytes.CutPrefix(all, []byte(deferLogHeader))
	if err == nil && !known {
		err = fmt.Errorf("%s is damaged, or from a newer program", name)
	}
	if err != nil {
		return nil, backlog{}, errors.Join(err, file.Close())
	}
	identity := holders.IdentityOf(name)
	left := readFrames(frames, identity, box)
	return &deferLog{file: file, identity: identity, size: int64(len(all) - len(left.damaged)), framer: framer{box: box}}, left, nil
}

// readFrames takes a frame that is cut short for damage too, as its length may be what is wrong.
func readFrames(frames []byte, identity uint64, box cipher.AEAD) (left backlog) {
	for len(frames) >= frameHeader {
		end := frameHeader + int64(binary.BigEndian.Uint32(frames))
		if end > int64(len(frames)) {
			break
		}
		var e logEntry
		payload := frames[frameHeader:end]
		intact := crc32.Checksum(payload, checksums) == binary.BigEndian.Uint32(frames[4:])
		if plain, err := box.Open(nil, nil, payload, []byte(deferLogName)); err == nil {
			payload = plain
		}
		if !intact || gob.NewDecoder(bytes.NewReader(payload)).Decode(&e) != nil || !e.isComplete() {
			break
		}
		if e.File != identity {
			e.Appended = 0 // The original of this home may have saved it, and only a condition keeps it from arriving twice.
		}
		left.note(&e)
		frames = frames[end:]
	}
	left.damaged = frames
	return left
}

func (b *backlog) note(e *logEntry) {
	named := func(t *Ticket) bool { return slices.Contains(e.Serials, t.serial) }
	switch e.Kind {
	case logDeferred:
		b.run = e.Run
		r := record{e.Action, e.Paths, e.Dirs, e.Before, e.After, e.Data, e.Appended, e.Leases, e.Processes}
		b.tickets = append(b.tickets, &Ticket{serial: e.Serials[0], record: r, unleased: true})
	case logSending:
		b.tickets = slices.DeleteFunc(b.tickets, func(t *Ticket) bool { return t.serial < e.Serials[0] })
		b.inDoubt = slices.DeleteFunc(slices.Clone(b.tickets), func(t *Ticket) bool { return !named(t) })
		b.tag, b.lastTag = e.Tag, e.LastTag
	case logSettled:
		b.tickets = slices.DeleteFunc(b.tickets, named)
		b.inDoubt = slices.DeleteFunc(b.inDoubt, named)
	}
}

// append adds an entry, or nothing if it fails.
func (l *deferLog) append(e *logEntry) error {
	if l == nil {
		return nil
	}
	e.File = l.identity
	frame, err := l.frame(e)
	if err != nil {
		return err
	}
	if _, err := l.file.WriteAt(frame, l.size); err != nil {
		return errors.Join(err, l.file.Truncate(l.size))
	}
	l.size += int64(len(frame))
	return nil
}

// sync needs no lock.
func (l *deferLog) sync() error {
	if l == nil {
		return nil
	}
	return l.file.Sync()
}

// settle records that some tickets have left the queue, and whether that is empty now.
func (l *deferLog) settle(done []*Ticket, empty bool) error {
	if l == nil || !empty {
		return l.append(entryAbout(logSettled, done))
	}
	return l.cutAt(int64(len(deferLogHeader)))
}

func (l *deferLog) cutAt(size int64) error {
	if err := l.file.Truncate(size); err != nil {
		return err
	}
	l.size = size
	return nil
}

func (l *deferLog) isLong() bool { return l != nil && l.size >= longestLog }
