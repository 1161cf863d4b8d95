//go:build linux

package writeback

import (
	"slices"

	"forkguard.dev/forkguard/client"
)

const (
	ActionMkdir   = "mkdir"
	ActionCreate  = "create"
	ActionSymlink = "symlink to "
	ActionWrite   = "write"
	ActionSetAttr = "set attributes"
	actionRename  = "rename"
	ActionRemove  = "remove"
)

// A Ticket is a deferred change.
type Ticket struct {
	serial uint64
	record
	Changes  []client.Change
	leases   []*client.Lease
	unleased bool            // they have ended, so it is made again from its record
	growth   client.Usage    // what it adds to its quotas, unless it comes from the log
	Content  *client.Content // what it writes, or nil
	File     *client.File    // reads that
	// Created is set if it creates an entry, and is told the ID once that is saved.
	Created func(id uint64)
	id      uint64 // of that entry, once it is saved
	left    bool
	Err     error // why it was not saved; set before it leaves the queue
}

// NewTicket returns the ticket of a change to one path.
func NewTicket(action, at string, changes ...client.Change) *Ticket {
	return &Ticket{record: record{Action: action, Paths: []string{at}}, Changes: changes}
}

// NewRename returns the ticket of a change that has two paths.
func NewRename(from, to string, changes ...client.Change) *Ticket {
	return &Ticket{record: record{Action: actionRename, Paths: []string{from, to}}, Changes: changes}
}

// concludes reports whether t is the kind of change with which programs end a piece
// of work, as in "copy, then delete" or "write, then rename into place".
func (t *Ticket) concludes() bool { return t.Action == ActionRemove || t.Action == actionRename }

func (t *Ticket) bytes() int64 { return int64(len(t.Data)) }

// A Plan checks a change against the tree as the queue will leave it. It returns
// the change's effects, or nil if it cannot be sure that the change will succeed.
type Plan func() []Effect

// AddMaker records whose fsync must report it if t is not saved.
func (t *Ticket) AddMaker(process uint32) { t.processes = addOnce(t.processes, process) }

func addOnce[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}
