package device

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// The journal is a file of records, each a length, a checksum and a body. The
// first holds an entry with all of the memory. Each later one holds an addition,
// and follows the file's marker. When the journal grows long it is replaced by one
// record that says the same. For the policy, see journal_policy.go.
const (
	journalFile    = "journal"
	policyPrefix   = "policy-"
	journalVersion = 9         // earlier ones are still read: 1 had no markers and no sync marks, and entry.Code shows how the others differ
	journalSlack   = 512 << 10 // the least: see nextSlack
)

// journalEntry moves the memory on. Parts that are nil are as they were.
type journalEntry struct {
	Version      uint8
	Progress     verify.Progress
	Vector       *verify.VectorCheckpoint
	Copies       *format.CopyTable // the whole table
	Marker       []byte            // of the file, in its first entry: see journal_replay.go
	Identity     *format.Hash      // of the file, in its first entry: see identity.go
	PendingNotes *pendingNotes
	Signed       []wire.Request // new counted structures, with their blocks
	Dropped      bool           // all earlier ones are given up

	Copied    bool             // see verify.Memory
	Landmarks verify.Landmarks // the new ones

	OthersRenamed uint64 // see verify.Memory

	Window verify.WindowDelta
	Rise   *vectorRise // takes the place of Vector in all but a file's first entry

	Amendments []format.Amendment // that neither the policy's file nor an earlier entry has

	Tagged taggedUpdate
}

// A vectorRise leads from the last entry's vector to that of a later head.
type vectorRise struct {
	At    *format.Checkpoint // nil for the entry's own head
	Delta format.VectorDelta
}

func (r *vectorRise) Code(c *codec.Coder) {
	codec.Option(c, &r.At)
	c.Bytes((*[]byte)(&r.Delta), format.MaxDelta)
}

type pendingNotes []verify.Note

func (f *pendingNotes) Code(c *codec.Coder) { codec.List(c, (*[]verify.Note)(f), 1<<24) }

// codeCharters reads in their place, and drops, the amendments that versions 4 and 5 kept with each floor.
func (f *pendingNotes) codeCharters(c *codec.Coder, version uint8) {
	if f == nil {
		return
	}
	for i := range *f {
		if version >= 6 {
			codec.Option(c, &(*f)[i].Charter)
		} else {
			codec.List(c, new([]format.Amendment), format.MaxDevices)
		}
	}
}

// skipEndorsement reads what versions 4 and 5 kept of each added node.
func skipEndorsement(c *codec.Coder, standing *verify.VectorCheckpoint) {
	codec.List(c, new([]format.PublicKey), format.MaxNodes)
	standing.Code(c)
	new(format.PublicKey).Code(c)
}

func (e *journalEntry) Code(c *codec.Coder) {
	codec.Uint(c, &e.Version)
	if e.Version < 1 || e.Version > journalVersion {
		c.Fail("another version of Forkguard wrote it")
	}
	e.Progress.Code(c)
	codec.Option(c, &e.Vector)
	codec.Option(c, &e.Copies)
	codec.Option(c, &e.Identity)
	codec.Option(c, &e.PendingNotes)
	codec.List(c, &e.Signed, 2*wire.MaxWindow)
	hasAmendments := len(e.Amendments) > 0
	c.Flags(&e.Dropped, &hasAmendments)
	if hasAmendments {
		codec.List(c, &e.Amendments, format.MaxDevices)
	}
	if e.Version >= 2 {
		c.Bytes(&e.Marker, markerSize)
	}
	if e.Version == 3 {
		var begun uint32 // one generation for all floors
		codec.Uint(c, &begun)
	}
	if e.Version >= 4 {
		e.PendingNotes.codeCharters(c, e.Version)
		c.Bool(&e.Copied)
		e.Landmarks.Code(c)
	}
	if e.Version == 4 || e.Version == 5 {
		codec.Each(c, new([]verify.VectorCheckpoint), 1<<24, skipEndorsement)
	}
	if e.Version >= 5 {
		codec.Uint(c, &e.OthersRenamed)
	}
	if e.Version >= 7 {
		e.Window.Code(c)
		codec.Option(c, &e.Rise)
	}
	if e.Version >= 9 {
		e.Tagged.Code(c)
	}
}

// An addition is an entry, or else a sync mark, which says how much of the file is on disk.
type addition struct {
	Entry  *journalEntry
	Synced uint64
}

func (a *addition) Code(c *codec.Coder) {
	codec.Option(c, &a.Entry)
	codec.Uint(c, &a.Synced)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendRecord(b []byte, v codec.Value) []byte {
	start := len(b)
	b = codec.Append(append(b, make([]byte, 8)...), v)
	body := b[start+8:]
	binary.BigEndian.PutUint32(b[start:], uint32(len(body)))
	binary.BigEndian.PutUint32(b[start+4:], crc32.Checksum(body, castagnoli))
	return b
}

// cutRecord returns the first record's body, or nil if it is not whole.
func cutRecord(b []byte) (body, rest []byte) {
	if len(b) < 8 || uint64(binary.BigEndian.Uint32(b)) > uint64(len(b)-8) {
		return nil, nil
	}
	end := 8 + int(binary.BigEndian.Uint32(b))
	if end == 8 || crc32.Checksum(b[8:end], castagnoli) != binary.BigEndian.Uint32(b[4:]) {
		return nil, nil
	}
	return b[8:end], b[end:]
}

// readRecord is cutRecord for a stream.
func readRecord(r *bufio.Reader) []byte {
	length, err := r.Peek(4)
	if err != nil {
		return nil
	}
	record, _ := io.ReadAll(io.LimitReader(r, 8+int64(binary.BigEndian.Uint32(length))))
	body, _ := cutRecord(record)
	return body
}
