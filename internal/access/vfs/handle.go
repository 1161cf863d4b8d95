//go:build linux

package vfs

import (
	"iter"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// A handle says how a file was opened. All of the file's state is in its node.
type handle struct {
	node       *node
	opener     uint32 // the thread that opened it
	accessMode uint32
	openedAt   uint64 // see proc.Uptime
	reads      bool
	writes     bool
	// hasWritten is set once a change may have come through it.
	hasWritten bool
	// created is set if the file was new, and nobody else had it open.
	created bool
	// flushed is when a descriptor of it was last closed.
	flushed time.Time
	// closeFailed is set if that close has reported a loss.
	closeFailed bool
	// outlivedLock is set if it was open when a lock let other machines in: see lateedit.go.
	outlivedLock bool
	// appends is set if it was opened for writing with O_APPEND.
	appends bool
	// direct is set if it appends, or was opened only to write to content that is there. Such a handle bypasses
	// the kernel's pages, as the kernel would cut a write at their borders, and cannot know where it will land.
	// So does a reader of what may be a log: see journal/bugs/reader-of-a-shrinking-log-gets-eio.md.
	direct bool
}

// open gives the kernel a new handle on n. The caller holds mu.
func (ed *editor) open(n *node, who Caller, flags uint32, out *Opened) {
	n.noteOpening(who, flags)
	n.kernelSize.noteReturn(who.PID)
	h := handle{node: n, opener: who.PID, accessMode: flags & syscall.O_ACCMODE, openedAt: proc.Uptime(), writes: wanted(flags)&unix.W_OK != 0}
	h.reads = wanted(flags)&unix.R_OK != 0
	h.created = n.isNew && n.opens == 0
	h.appends = h.writes && flags&syscall.O_APPEND != 0
	addsToContent := n.info.Size > 0 && flags&syscall.O_TRUNC == 0
	n.family.isLog = n.family.isLog || h.appends
	readsLog := !h.writes && n.mayBeLog() && flags&openExec == 0 && ed.conn.MapsDirectFiles()
	h.direct = h.appends || h.writes && !h.reads && addsToContent || readsLog
	if h.reads {
		ed.table.noteNewReader(n)
	}
	out.Handle = ed.table.next()
	ed.table.addHandle(out.Handle, h)
	n.opens++
	n.executed = n.executed || flags&openExec != 0
	if !h.writes && proc.Thread(who.PID).IsOurs() {
		// If this process were killed, its close would wait for its own answer for ever.
		out.NoFlush = true
	}
	ed.watcher.add(n)
	out.Direct = h.direct
}

// addHandle and removeHandle keep the lists that spare a call a search through all open files. The caller holds mu.
func (nt *nodeTable) addHandle(id uint64, h handle) {
	nt.handles[id] = h
	h.node.handles = append(h.node.handles, id)
	if h.writes {
		nt.writable[id] = struct{}{}
		h.node.writers++
	} else {
		h.node.readers++
	}
}

func (nt *nodeTable) removeHandle(n *node, id uint64) {
	if nt.handles[id].writes {
		n.writers--
	} else {
		n.readers--
	}
	n.handles = slices.DeleteFunc(n.handles, func(other uint64) bool { return other == id })
	delete(nt.writable, id)
	delete(nt.handles, id)
}

// writableHandles yields those that can write. The caller holds mu.
func (nt *nodeTable) writableHandles() iter.Seq2[uint64, handle] {
	return func(yield func(uint64, handle) bool) {
		for id := range nt.writable {
			if !yield(id, nt.handles[id]) {
				return
			}
		}
	}
}

// handlesOn returns those that are open on n. The caller holds mu.
func (nt *nodeTable) handlesOn(n *node) (handles []handle) {
	for _, id := range n.handles {
		handles = append(handles, nt.handles[id])
	}
	return handles
}

// mayBeLog reports whether anybody has appended to n's file, or that is empty, so that a reader can only be waiting for more. The caller holds mu.
func (n *node) mayBeLog() bool {
	return n.family.isLog || n.info.Size == 0 || meta.SaveCountsOf(&n.info).Appends > 0
}

// savesAtClose reports whether closing a handle must save its file. One that cannot
// write must if it has created the file, and that has no entry yet.
func (nt *nodeTable) savesAtClose(id uint64) bool {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	h := nt.handles[id]
	return h.writes || h.created && h.node.isNew
}

func (nt *nodeTable) handle(id uint64) handle {
	nt.mu.RLock()
	defer nt.mu.RUnlock()
	return nt.handles[id]
}

// editHandle changes a handle, if it is still open.
func (nt *nodeTable) editHandle(id uint64, edit func(*handle)) {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	if h, open := nt.handles[id]; open {
		edit(&h)
		nt.handles[id] = h
	}
}
