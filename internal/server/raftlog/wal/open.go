package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"forkguard.dev/forkguard/internal/sys/durable"
)

// damagedName is a file that remembers damage after the log was cut at it.
const damagedName = "damaged"

// Open passes every record to replay, which may keep it and returns its mark,
// up to the first one that is not whole. It discards the rest.
func Open(dir string, replay func(body []byte) (mark uint64, err error)) (*Log, error) {
	return (&Log{dir: dir, write: (*os.File).WriteAt, sync: syncData}).open(replay)
}

func (l *Log) open(replay func([]byte) (uint64, error)) (*Log, error) {
	if err := durable.MkdirAll(l.dir, 0o700); err != nil {
		return nil, err
	}
	segments, err := listSegments(l.dir)
	if err != nil {
		return nil, err
	}
	for i, s := range segments {
		if err := l.load(s, i == len(segments)-1, replay); err != nil {
			return nil, fmt.Errorf("%s: %w", l.path(s), err)
		}
	}
	return l, errors.Join(syncPath(l.dir), syncPath(filepath.Dir(l.dir)))
}

// listSegments returns the segments in dir, the oldest first.
func listSegments(dir string) (segments []segment, err error) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		var s segment
		_, err := fmt.Sscanf(file.Name(), nameFormat, &s.number, &s.salt)
		if err != nil {
			_, err = fmt.Sscanf(file.Name(), partFormat, &s.number, &s.salt, &s.start)
		}
		if err == nil && filepath.Ext(file.Name()) == ".log" { // and not a replacement that was cut short
			segments = append(segments, s)
		}
	}
	return segments, err
}

func (l *Log) load(s segment, isLast bool, replay func([]byte) (uint64, error)) error {
	c, err := l.read(s)
	if err != nil {
		return err
	}
	data := c.data
	start := min(s.start, len(data))
	rest := data[start:]
	synced := start // all before it is known to have reached the disk
	tooLargeToMend := false
	for {
		r, ok := parse(rest, s.salt)
		if !ok && !provesDamage(rest, s.salt) { // it would pass for a torn write
			r, ok = unflip(rest, s.salt)
			if tooLargeToMend = len(r.body) > maxMended; tooLargeToMend {
				break
			}
		}
		if !ok || l.serial > 0 && r.serial != l.serial+1 {
			break
		}
		mark, err := replay(bytes.Clone(r.body))
		if err != nil {
			return err
		}
		if r.afterSync {
			synced = len(data) - len(rest)
		}
		s.mark, l.serial = max(s.mark, mark), r.serial
		rest = rest[headerSize+len(r.body):]
	}
	if tooLargeToMend || provesDamage(rest, s.salt) {
		if err := l.SetDamaged(true); err != nil {
			return err
		}
	}
	if len(rest) == len(data)-start {
		return os.Remove(l.path(s))
	}
	l.segments = append(l.segments, s)
	end := len(data) - len(rest)
	needsCopy := isLast && end == c.copiedTo && c.endsWithCopied()
	return l.keep(s, data[:end], min(synced, c.copiedFrom), !needsCopy)
}

// keep puts a segment's whole records on the disk, and may cut it there. Those from an offset on may be only
// in the system's cache, where a failed sync has left them marked as written. So they are written again.
func (l *Log) keep(s segment, records []byte, from int, cut bool) error {
	f, err := os.OpenFile(l.path(s), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = l.write(f, records[from:], int64(from))
	if cut && err == nil {
		err = f.Truncate(int64(len(records)))
	}
	return errors.Join(err, l.sync(f), f.Close())
}

type record struct {
	serial    uint64
	afterSync bool
	body      []byte
}

func parse(data []byte, salt uint32) (record, bool) {
	if len(data) < headerSize || string(data[:4]) != magic {
		return record{}, false
	}
	end := headerSize + uint64(binary.BigEndian.Uint32(data[8:]))
	if end > uint64(len(data)) || crc32.Update(salt, castagnoli, data[8:end]) != binary.BigEndian.Uint32(data[4:]) {
		return record{}, false
	}
	return record{binary.BigEndian.Uint64(data[12:]), data[headerSize-1] == 1, data[headerSize:end]}, true
}

// provesDamage reports whether the part of a segment that cannot be used holds
// a record which was written after everything before it had been synced.
func provesDamage(rest []byte, salt uint32) bool {
	for {
		at := bytes.Index(rest, []byte(magic))
		if at < 0 {
			return false
		}
		if r, ok := parse(rest[at:], salt); ok && r.afterSync {
			return true
		}
		rest = rest[at+1:]
	}
}

// Damaged reports whether synced records are known to have been lost.
func (l *Log) Damaged() bool {
	_, err := os.Stat(filepath.Join(l.dir, damagedName))
	return err == nil
}

// SetDamaged sets what Damaged reports, also after a restart.
func (l *Log) SetDamaged(damaged bool) (err error) {
	path := filepath.Join(l.dir, damagedName)
	if damaged {
		err = os.WriteFile(path, nil, 0o600)
	} else if err = os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, syncPath(l.dir))
}
