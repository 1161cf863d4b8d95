package wire

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// CallFind is the archive's call that follows an entry through renames and links: Find -> Found.
const CallFind Kind = 17

// A Find asks what has become of the entry that was at a path.
type Find struct {
	ID   format.Stamp
	Path format.Path
	// At is a size of the history at which it was there, or 0 if it was made there.
	At, Head uint64
	Linked   bool // it had other names then
}

func (f *Find) Code(c *codec.Coder) {
	codec.Uint(c, &f.ID)
	f.Path.Code(c)
	codec.Uint(c, &f.At)
	codec.Uint(c, &f.Head)
	c.Bool(&f.Linked)
}

// Found is a node's own word on an entry. It says which reads will prove what it claims.
type Found struct {
	Path format.Path // empty if the node cannot tell
	// RemovedBy is 0 if the entry is at Path now. Otherwise it is the epoch that took its last name, which was Path.
	RemovedBy uint64
}

func (f *Found) Code(c *codec.Coder) {
	f.Path.Code(c)
	codec.Uint(c, &f.RemovedBy)
}
