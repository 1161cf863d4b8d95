package wal

import (
	"bytes"
	"errors"
	"io/fs"
	"os"

	"forkguard.dev/forkguard/internal/sys/durable"
)

// A run is a sequence of whole records without a gap.
type run struct {
	segment int // the place of its first segment in the list
	offset  int // of its first record there
	bodies  [][]byte
	serial  uint64 // of its last record
	// afterGap is set if something before it is damaged or missing.
	afterGap bool
}

// SkipDamage is for a caller that may not need the old records, and goes before Open.
// If the log has a gap, it shows suffice the records after the last one. If they do
// suffice, it gives up all before them, where Open would delete all after the gap.
func SkipDamage(dir string, suffice func(bodies [][]byte) bool) error {
	l := &Log{dir: dir}
	segments, err := listSegments(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	last, err := l.lastRun(segments)
	if err != nil || !last.afterGap || !suffice(last.bodies) {
		return err
	}
	for _, s := range segments[:last.segment] {
		if err := errors.Join(os.Remove(l.path(s)), syncPath(dir)); err != nil {
			return err
		}
	}
	// A new name needs no room on a full disk, as a copy would.
	whole := segments[last.segment]
	part := whole
	part.start = last.offset
	return durable.Rename(l.path(whole), l.path(part))
}

func (l *Log) lastRun(segments []segment) (last run, err error) {
	for i, s := range segments {
		c, err := l.read(s)
		if err != nil {
			return last, err
		}
		data := c.data
		for at := s.start; at < len(data); {
			r, ok := parse(data[at:], s.salt)
			if !ok {
				at = nextMagic(data, at+1)
				continue
			}
			isFirst := last.bodies == nil
			if isFirst || r.serial != last.serial+1 {
				last = run{segment: i, offset: at, afterGap: !isFirst || i > 0 || at > s.start}
			}
			last.bodies = append(last.bodies, r.body)
			last.serial = r.serial
			at += headerSize + len(r.body)
		}
	}
	return last, nil
}

// nextMagic returns the first place from start on where a record may begin, or the end of data.
func nextMagic(data []byte, start int) int {
	at := bytes.Index(data[start:], []byte(magic))
	if at < 0 {
		return len(data)
	}
	return start + at
}
