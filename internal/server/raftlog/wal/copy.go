package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"
)

// Damage to the last records looks like a write that a crash cut short, since no later record
// proves that they were synced. A log that no other machine holds therefore writes them twice
// before each sync: in their place, and over the previous copy at the far end of the segment.
// See journal/a-copy-of-the-last-sync.md.
//
// A copy is magic, checksum, size, the offset of its records, and their bytes. Those are
// inverted, so that nothing which searches for records finds them there.
const (
	copyMagic      = "\xf0\x9dFC"
	copyHeaderSize = 4 + 4 + 4 + 4
	// copyStart lies within a zeroed segment, so that most copies need no new room on the disk.
	copyStart = segmentSize - 1<<20
	// pageSize is the unit in which a disk may lose bytes. A copy shares no page with a record.
	pageSize = 4096
)

// KeepCopy says whether each sync is also to write a copy of its records.
func (l *Log) KeepCopy(keep bool) { l.keepsCopy = keep }

// reachesCopy reports whether a record with a body of that size belongs in the next segment.
// Only the first record of a segment may push the copy back.
func (l *Log) reachesCopy(size int) bool {
	return l.keepsCopy && l.offset > 0 && l.offset+int64(headerSize+size) > copyStart
}

// writeCopy copies the records that are not synced, and the one that follows them.
func (l *Log) writeCopy(record []byte, salt uint32) error {
	b := []byte(copyMagic + "\x00\x00\x00\x00")
	b = binary.BigEndian.AppendUint32(b, uint32(len(l.unsynced)+len(record)))
	b = binary.BigEndian.AppendUint32(b, uint32(l.offset)-uint32(len(l.unsynced)))
	b = slices.Concat(b, l.unsynced, record)
	invert(b[copyHeaderSize:])
	binary.BigEndian.PutUint32(b[4:], crc32.Update(salt, castagnoli, b[8:]))
	nextPage := (l.offset + int64(len(record)) + pageSize - 1) / pageSize * pageSize
	_, err := l.write(l.file, b, max(copyStart, nextPage))
	return err
}

func invert(data []byte) {
	for i := range data {
		data[i] = ^data[i]
	}
}

// contents are those of a segment.
type contents struct {
	data []byte // all before the copy, with the copied records in their place
	// The copied records are data[copiedFrom:copiedTo]. Without a whole copy, both are len(data).
	copiedFrom, copiedTo int
}

func (c contents) hasCopy() bool { return c.copiedFrom < c.copiedTo }

// endsWithCopied reports whether the data has only zeros after the copied records.
func (c contents) endsWithCopied() bool {
	return c.hasCopy() && len(bytes.TrimLeft(c.data[c.copiedTo:], "\x00")) == 0
}

func (l *Log) read(s segment) (contents, error) {
	data, err := os.ReadFile(l.path(s))
	for at := copyStart; at < len(data); at += pageSize {
		records, from, ok := parseCopy(data[at:], s.salt)
		if ok && from+len(records) <= at {
			invert(records)
			copy(data[from:], records)
			return contents{data[:at], from, from + len(records)}, err
		}
	}
	return contents{data, len(data), len(data)}, err
}

func parseCopy(data []byte, salt uint32) (inverted []byte, offset int, ok bool) {
	if len(data) < copyHeaderSize || string(data[:4]) != copyMagic {
		return nil, 0, false
	}
	end := copyHeaderSize + uint64(binary.BigEndian.Uint32(data[8:]))
	if end > uint64(len(data)) || crc32.Update(salt, castagnoli, data[8:end]) != binary.BigEndian.Uint32(data[4:]) {
		return nil, 0, false
	}
	return data[copyHeaderSize:end], int(binary.BigEndian.Uint32(data[12:])), true
}
