//go:build linux

package meta

import (
	"encoding/binary"
	"maps"

	"forkguard.dev/forkguard/client"
)

// XattrEdits has new values for some extended attributes. A nil value removes one.
type XattrEdits map[string][]byte

// ApplyTo returns a copy of xattrs with the edits.
func (e XattrEdits) ApplyTo(xattrs map[string][]byte) map[string][]byte {
	edited := map[string][]byte{}
	maps.Copy(edited, xattrs)
	for name, value := range e {
		if value == nil {
			delete(edited, name)
		} else {
			edited[name] = value
		}
	}
	return edited
}

// SavesXattr holds a file's saveCounts.
const SavesXattr = "forkguard.saves"

// saveCounts count those saves of a file that a truncation which was called earlier must not erase.
type saveCounts struct {
	Appends uint32 // in bytes
	Edits   uint32 // by mounts that held a lock
}

var SaveCountsSize = binary.Size(saveCounts{})

func SaveCountsOf(info *client.Info) (counts saveCounts) {
	stored := make([]byte, SaveCountsSize)
	copy(stored, info.Xattrs[SavesXattr])
	_, _ = binary.Decode(stored, binary.BigEndian, &counts) // It has the right size.
	return counts
}

// WithAppend returns the counts after a save that has appended some bytes, or none.
func (c saveCounts) WithAppend(bytes int64) saveCounts {
	if bytes > 0 {
		c.Appends += max(uint32(bytes), 1)
	}
	return c
}

// Encode returns the value of [SavesXattr].
func (c saveCounts) Encode() []byte {
	value, _ := binary.Append(nil, binary.BigEndian, c) // It has a fixed size.
	return value
}
