package device

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A bad record in the journal is either a write that a crash cut short, or damage to
// one that was synced, and so perhaps sent. To go on from before the latter would sign
// a counter twice. A disk writes unsynced pages in any order, so a whole record that
// follows does not tell the two apart. A later sync mark does.
//
// The bad part may be a length, so later records must be searched for, among bytes that
// servers have chosen. Each record therefore follows a marker that never leaves the device.
const markerSize = 8

var (
	errChecksum = errors.New("a record fails its checksum")
	// errHole is no damage in a copy. A backup can read the padding, and then records that were
	// written beyond it meanwhile. What comes before the hole is a copy of that earlier moment.
	errHole = fmt.Errorf("%w: there are zeros in its place", errChecksum)
)

func newMarker() []byte {
	marker := make([]byte, markerSize)
	rand.Read(marker)
	return marker
}

// A replay is what a journal's entries have added up to so far.
type replay struct {
	memory    *verify.DurableState
	unsettled []*wire.Request
	version   uint8
	tagged    taggedUpdate

	amendments []format.Amendment

	synced   verify.Progress // of the last entry that a sync mark covers
	unsynced []endedEntry

	base   int // the size of the first record
	marker []byte
	// lastMark, if not 0, is where a sync mark starts that covers all before it, and has only zeros after it.
	lastMark int
}

type endedEntry struct {
	progress *verify.Progress
	end      uint64 // in the file
}

// replayJournal applies the entries up to the first bad record.
func replayJournal(data []byte, m *verify.DurableState) (r replay, err error) {
	body, rest := cutRecord(data)
	if body == nil { // the file gets its name only once this record is on disk
		return r, errChecksum
	}
	var first journalEntry
	if err := codec.Decode(bytes.Clone(body), &first); err != nil {
		if first.Version == 1 { // its checksum holds, and one other layout had that number
			return r, errEarlyHome
		}
		return r, err
	}
	r = replay{memory: m, version: first.Version, unsynced: []endedEntry{{&first.Progress, uint64(len(data) - len(rest))}}}
	r.base = len(data) - len(rest)
	r.marker = first.Marker
	if err := r.apply(&first); err != nil {
		return r, err
	}
	if first.Version == 1 {
		err = r.applyVersion1(rest)
	} else {
		err = r.applyAdditions(rest, len(data), first.Marker)
	}
	return r, err
}

// applyAdditions is given what follows the first record in a file of some size.
func (r *replay) applyAdditions(data []byte, fileSize int, marker []byte) error {
	if len(marker) != markerSize {
		return errors.New("the first record has no marker")
	}
	for bytes.HasPrefix(data, marker) {
		body, rest := cutRecord(data[markerSize:])
		if body == nil {
			break
		}
		var a addition
		if err := codec.Decode(bytes.Clone(body), &a); err != nil {
			return err
		}
		if a.Entry != nil {
			if err := r.apply(a.Entry); err != nil {
				return err
			}
			r.unsynced = append(r.unsynced, endedEntry{&a.Entry.Progress, uint64(fileSize - len(rest))})
		}
		for len(r.unsynced) > 0 && r.unsynced[0].end <= a.Synced {
			r.synced = *r.unsynced[0].progress
			r.unsynced = r.unsynced[1:]
		}
		r.lastMark = 0
		if offset := fileSize - len(data); a.Entry == nil && a.Synced == uint64(offset) {
			r.lastMark = offset
		}
		data = rest
	}
	if len(bytes.TrimLeft(data, "\x00")) > 0 {
		r.lastMark = 0
	}
	return r.judgeTail(data, uint64(fileSize-len(data)), marker)
}

// judgeTail fails if the bad record that tail starts with, at an offset, had been synced.
func (r *replay) judgeTail(tail []byte, offset uint64, marker []byte) error {
	damage := errChecksum
	if bytes.HasPrefix(tail, padding[:markerSize]) {
		damage = errHole
	}
	for {
		_, after, found := bytes.Cut(tail, marker)
		if !found {
			return nil
		}
		tail = after
		body, _ := cutRecord(tail)
		var a addition
		if body == nil || codec.Decode(body, &a) != nil {
			continue
		}
		if a.Synced > offset {
			return damage
		}
	}
}

// applyVersion1 reads bare entries. All that it can do about a bad record is to take it for
// damage if a whole entry follows.
func (r *replay) applyVersion1(data []byte) error {
	for {
		e, rest := cutVersion1(data)
		if e == nil {
			break
		}
		if err := r.apply(e); err != nil {
			return err
		}
		data = rest
	}
	for i := range data {
		if e, _ := cutVersion1(data[i:]); e != nil {
			return errChecksum
		}
	}
	return nil
}

func cutVersion1(data []byte) (e *journalEntry, rest []byte) {
	if len(data) <= 8 || data[8] != 1 {
		return nil, nil
	}
	body, rest := cutRecord(data)
	e = new(journalEntry)
	if body == nil || codec.Decode(bytes.Clone(body), e) != nil {
		return nil, nil
	}
	return e, rest
}

func (r *replay) apply(e *journalEntry) (err error) {
	m := r.memory
	m.Progress = e.Progress
	m.Copied = e.Copied
	r.tagged = e.Tagged
	r.amendments = append(r.amendments, e.Amendments...)
	m.OthersRenamed = e.OthersRenamed
	if e.Version < 5 { // it did not keep track
		m.OthersRenamed = m.Head.Header.Number + 1
	}
	m.Landmarks = m.Landmarks.With(e.Landmarks...)
	if e.Vector != nil {
		m.VectorCheckpoint = *e.Vector
	}
	if e.Rise != nil {
		m.VectorCheckpoint.Checkpoint = *cmp.Or(e.Rise.At, &m.Head)
		if m.VectorCheckpoint.Vector, err = m.VectorCheckpoint.Vector.Plus(e.Rise.Delta); err != nil {
			return err
		}
	}
	if m.Window, err = m.Window.Plus(&e.Window); err != nil {
		return err
	}
	if e.Copies != nil {
		m.Copies = *e.Copies
	}
	if e.PendingNotes != nil {
		m.PendingNotes = *e.PendingNotes
	}
	isOver := func(request *wire.Request) bool { return e.Dropped || request.Structure.Counter <= m.Settled }
	r.unsettled = slices.DeleteFunc(r.unsettled, isOver)
	for i := range e.Signed {
		r.unsettled = append(r.unsettled, &e.Signed[i])
	}
	return nil
}
