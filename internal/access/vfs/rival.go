//go:build linux

package vfs

import (
	"context"
	"io/fs"
	"slices"
	"syscall"

	"forkguard.dev/forkguard/client"
)

// This file deals with files that are open before they have an entry. Another
// machine may take the name first, and the kernel has then checked nobody's
// right to the file that is really there.

// An opening is the access that a thread was given to a new file.
type opening struct {
	who  Caller
	want uint32
}

// noteOpening records an open of n, if n is new. The caller holds mu.
func (n *node) noteOpening(who Caller, flags uint32) {
	o := opening{who: who, want: wanted(flags)}
	if n.isNew && !slices.Contains(n.openings, o) {
		n.openings = append(n.openings, o)
	}
}

// yieldName prepares the draft of a new file for being moved onto the file that
// has taken its name. What was written replaces that file, unless it may be appends, and a touch must not empty it.
func (d *draft) yieldName() {
	switch {
	case d.merges() || d.truncated || d.mayBeAppends():
	case d.size == 0:
		d.positioned = false
	default:
		d.truncated = true
	}
}

// admitToRival lets those who have opened a new file go on with the rival that has
// taken its name, if they could have opened that. Of the attributes that they have
// set, it keeps those that they could have set there. The caller holds n's lock.
func (vs *versions) admitToRival(n *node, rival *client.Info) error {
	vs.mu.Lock()
	openings := n.openings
	vs.mu.Unlock()
	privileged := rival.Mode&(fs.ModeSetuid|fs.ModeSetgid) != 0
	allOwn := true
	for _, o := range openings {
		owns := o.who.owns(rival)
		if vs.AllowOther && (!o.who.may(rival, o.want) || privileged && !owns) {
			return syscall.EACCES
		}
		allOwn = allOwn && owns
	}
	vs.mu.Lock()
	defer vs.mu.Unlock()
	n.number = n.inode() // They have seen that, and SQLite takes another for a file that was moved.
	if !allOwn {
		n.unsaved = client.Attr{ModTime: n.unsaved.ModTime}
	}
	return nil
}

// lookupNew is lookup for a file that has no entry yet, and returns nil for any other. Another
// machine may have saved a file of that name, which the new one then joins.
func (ns *namespace) lookupNew(ctx context.Context, dir *node, name string) (*node, error) {
	find := func() *node {
		ns.mu.Lock()
		defer ns.mu.Unlock()
		for _, twin := range ns.table.nodesOfDir(dir) {
			if n := twin.children[name]; n != nil && n.isNew {
				return n
			}
		}
		return nil
	}
	n := find()
	if n == nil {
		return nil, nil
	}
	if err := ns.saver.settleName(ctx, dir, name); err != nil {
		return nil, err
	}
	var rival *client.Info
	err := ns.reader.enter(ctx, 1, func() (err error) {
		rival, _, err = ns.reader.readIn(ctx, ns.reader.planned, dir, name, false)
		return err
	})
	if err == nil && rival != nil {
		err = n.with(ctx, func() error {
			if find() != n {
				return nil
			}
			return ns.versions.joinRival(ctx, n)
		})
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if err == syscall.EACCES || err == syscall.EEXIST {
		n.detach() // Those are for its writer to hear of. The lookup finds what really has the name.
		return nil, nil
	}
	if err != nil || !n.isNew || !(alias{n.parent, name}).leadsTo(n) {
		return nil, err
	}
	n.addName(dir, name)
	n.lookups++
	return n, nil
}

// joinRival moves a new file's draft onto the file that has taken its name. The caller holds n's lock.
func (vs *versions) joinRival(ctx context.Context, n *node) error {
	n.draft.yieldName()
	if err := vs.catchUp(ctx, n); err != nil {
		return err
	}
	vs.mu.Lock()
	defer vs.mu.Unlock()
	n.noteRival()
	return nil
}
