package store

import (
	"encoding/binary"
	"fmt"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A key is one of these letters and then big-endian numbers.
const (
	KeyMeta        = 'm' // -> Meta; and size of the last checkpoint -> nothing (see bookmark.go)
	KeyHeader      = 'h' // epoch -> Header
	KeyCounted     = 'e' // epoch -> its structures and results, if it has any
	KeySubtree     = 't' // height, index -> Hash
	KeyStamps      = 'p' // size of a checkpoint -> the stamps and epochs of its structures
	KeyUnconfirmed = 's' // the stamp of an expired structure, or of a job's -> epoch
	KeyRemoval     = 'r' // hash of a path, epoch that removed it or moved it away -> nothing
	KeyLimits      = 'z' // -> Limits
	KeyAges        = 'v' // -> epoch.AgeVotes
	KeyLastEntry   = 'n' // -> LogPosition; earlier versions wrote none
	KeyAmendment   = 'a' // number -> Amendment
	KeyGrant       = 'g' // device, key, epoch -> Grant; earlier versions wrote no epoch
	KeyCheckpoint  = 'k' // size -> the vector
	KeyTally       = 'y' // size of a checkpoint -> Tally
	KeyPinChanges  = 'c' // epoch -> PinChanges, if it has any
	KeyOwners      = 'o' // -> epoch.PinTable
	KeyLayer       = 'l' // directory, the complement of a checkpoint's size, page -> items
	KeyWanted      = 'w' // -> Wanted; a ledger without it is whole
	KeyPartial     = 'x' // -> nothing, if the ledger is Partial
	KeyFetching    = 'f' // -> the size of a state that is being fetched
	KeySpilled     = 'b' // -> the size of a checkpoint whose layers are partly written
	KeyChain       = 'j' // -> cold.Chain
	KeyUndo        = 'u' // size of a checkpoint, and more -> the undo log of its epochs (see undostore.go)
	KeySpare       = 'd' // hash -> a block of cold history (see spareblocks.go)
	KeySparedChain = 'i' // -> the cold.Chain that those are for
)

// Key returns that of a kind with some numbers.
func Key(kind byte, numbers ...uint64) []byte {
	k := append(make([]byte, 0, 33), kind)
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

// GrantEpoch returns the number of the epoch that made the grant with a key. Earlier versions did not record that.
func GrantEpoch(k []byte) (number uint64, known bool) {
	return NumberIn(k, 2), len(k) > len(Key(KeyGrant, 0, 0))
}

// RemovalKey returns where the index of removals has a path. The numbers of epochs follow.
func RemovalKey(path format.Path) []byte {
	tag := epoch.RemovalTag(path)
	return append(Key(KeyRemoval), tag[:]...)
}

// LastNumber returns the number that a key ends in.
func LastNumber(k []byte) uint64 { return binary.BigEndian.Uint64(k[len(k)-8:]) }

// NumberIn returns the i-th number of a key from another node, or 0 if it has none.
func NumberIn(k []byte, i int) uint64 {
	if end := 1 + 8*(i+1); len(k) >= end {
		return LastNumber(k[:end])
	}
	return 0
}

// Integer codes a record that is one number.
func Integer(n *uint64) codec.Value { return codec.Func(func(c *codec.Coder) { codec.Uint(c, n) }) }

// From version 5 on it may lack a part of its history, and the earlier ones have the same layout as a whole one. But a newer one may hold structures
// that an older program cannot decode, or its log amendments that such a program would refuse. So each version of apply needs its own.
// Version 7 adds the records of pins. An epoch from before has none, so nothing is rewritten.
// Version 8 may hold tokens and the structures of jobs, version 9 epochs of format.ApplyBars, version 10 those of format.ApplyLeavers,
// version 11 those of format.ApplySegments, and version 12 those of format.ApplyRecalls.
// In version 13 an undo log may list a directory as emptied that an earlier one of its epochs has changed.
const (
	Version       = 13
	OldestVersion = 2
)

// Meta says where the last checkpoint stands.
type Meta struct {
	Version     uint8
	FS          format.Hash
	Index, Size uint64
	Vouches     []format.Vouch
}

func (m *Meta) Code(c *codec.Coder) {
	codec.Uint(c, &m.Version)
	m.FS.Code(c)
	codec.Uint(c, &m.Index)
	codec.Uint(c, &m.Size)
	codec.List(c, &m.Vouches, maxVouches)
}

const maxVouches = 1024

// A LogPosition names the last entry in a checkpoint. It has the index
// too, since an earlier program may have gone on and left the record as it was.
type LogPosition struct{ Index, Term uint64 }

func (p *LogPosition) Code(c *codec.Coder) {
	codec.Uint(c, &p.Index)
	codec.Uint(c, &p.Term)
}

// CheckVersion fails if this program cannot read a ledger's format.
func CheckVersion(o Options, m *Meta) error {
	if m.Version < OldestVersion || m.Version > Version {
		return fmt.Errorf("%s has version %d of the format, and this program reads versions %d to %d", o.Dir, m.Version, OldestVersion, Version)
	}
	return nil
}
