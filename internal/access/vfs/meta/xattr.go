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

const (
	// savesXattr has the low halves of a file's SaveCounts, and then splitMark if its version may end within an append.
	savesXattr = "forkguard.saves"
	// lapsXattr has the high half of Appends, unless that is 0.
	lapsXattr = "forkguard.laps"

	savesSize = 8
	splitMark = 1
)

// HoldsSaveCounts reports whether an attribute is one of those.
func HoldsSaveCounts(name string) bool { return name == savesXattr || name == lapsXattr }

// SaveCounts count those saves of a file that a truncation which was called earlier must not erase.
type SaveCounts struct {
	Appends uint64 // in bytes
	Edits   uint32 // by mounts that held a lock
}

func SaveCountsOf(info *client.Info) SaveCounts {
	var saves, laps [savesSize]byte
	copy(saves[:], info.Xattrs[savesXattr])
	copy(laps[:], info.Xattrs[lapsXattr])
	word := binary.BigEndian.Uint32
	return SaveCounts{Appends: uint64(word(laps[:]))<<32 | uint64(word(saves[:])), Edits: word(saves[4:])}
}

// MayEndMidCall reports whether a version may have been saved between two parts of an append: see package turns.
func MayEndMidCall(info *client.Info) bool { return len(info.Xattrs[savesXattr]) == savesSize+1 }

// Encode returns the edits that give a version these counts.
func (c SaveCounts) Encode(mayEndMidCall bool) XattrEdits {
	word := binary.BigEndian.AppendUint32
	edits := XattrEdits{savesXattr: word(word(nil, uint32(c.Appends)), c.Edits)}
	if mayEndMidCall {
		edits[savesXattr] = append(edits[savesXattr], splitMark)
	}
	if laps := uint32(c.Appends >> 32); laps > 0 {
		edits[lapsXattr] = word(nil, laps)
	}
	return edits
}
