package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"forkguard.dev/forkguard/internal/sys/durable"
)

// Edit lets edit change, in place, each whole record of a log that is not open. Damage stays as it is,
// unless a copy mends it, and copies go.
func Edit(dir string, edit func(body []byte)) error {
	l := &Log{dir: dir}
	segments, err := listSegments(dir)
	for i := 0; i < len(segments) && err == nil; i++ {
		err = l.edit(segments[i], edit)
	}
	return err
}

func (l *Log) edit(s segment, edit func(body []byte)) error {
	old, err := l.read(s)
	if err != nil {
		return err
	}
	data := bytes.Clone(old.data)
	for at := 0; at < len(data); {
		r, ok := parse(data[at:], s.salt)
		if !ok {
			at = nextMagic(data, at+1)
			continue
		}
		edit(r.body)
		end := at + headerSize + len(r.body)
		binary.BigEndian.PutUint32(data[at+4:], crc32.Update(s.salt, castagnoli, data[at+8:end]))
		at = end
	}
	// What lies behind the records may be left of earlier copies, which no edit reaches.
	if bytes.Equal(data, old.data) && !old.hasCopy() {
		return nil
	}
	return durable.WriteFile(l.path(s), data)
}
