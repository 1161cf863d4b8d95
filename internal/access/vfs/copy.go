//go:build linux

package vfs

import (
	"io"
	"slices"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/writeback"
)

// A draft that is dropped through no fault of its writers is copied to the home. The kernel may then still have
// stores to a mapping, and hands those over only afterwards. So they are gathered, and the copy is made again.

// pagesPause is how long after the last page that is done. Once a page has failed, the kernel fails close and msync without asking the mount.
const pagesPause = 100 * time.Millisecond

// A keptCopy is such a draft, while further pages may come. It is guarded by its node's lock.
type keptCopy struct {
	draft    *draft
	cause    error
	folder   string
	refilled []client.Extent // whose pages have since been filled from another version, in order
	hasGrown bool            // since the folder was written
	timer    *time.Timer
}

// keepCopy copies n's draft to the home, if that has room. The caller holds n's lock.
func (vs *versions) keepCopy(n *node, cause error) {
	d := n.draft
	if d.doomed || d.isBare() || vs.TempDir == "" {
		return
	}
	vs.finishCopy(n)
	folder := vs.writeCopy(n, d, cause)
	vs.mu.Lock()
	mayBeMapped := slices.ContainsFunc(vs.table.handlesOn(n), func(h handle) bool { return h.reads && h.writes })
	vs.mu.Unlock()
	if !mayBeMapped {
		return
	}
	if clone, err := d.layOver(vs.life, d.base, 0); err == nil { // If the home has no room for that, it has none for another copy.
		n.kept = &keptCopy{draft: clone, cause: cause, folder: folder}
	}
}

// writeCopy returns the new folder, or "" if it has failed.
func (vs *versions) writeCopy(n *node, d *draft, cause error) (folder string) {
	at := vs.table.pathOf(n)
	err := vs.scratch.checkRoom(d.size)
	if err == nil {
		folder, err = vs.keeper().KeepDraft("Writes to an open file were not saved: "+cause.Error(), at, io.NewSectionReader(draftReader{vs.life, d}, 0, d.size))
	}
	if err != nil {
		writeback.DiscardKept(vs.TempDir, folder)
		vs.Logger.Error("no copy of unsaved writes could be kept", "path", at, "error", err)
		return ""
	}
	vs.Logger.Error("a copy of unsaved writes is kept", "path", at, "in", folder)
	return folder
}

// noteRefilled records that some of the kernel's pages no longer show the draft. c may be nil.
func (c *keptCopy) noteRefilled(e client.Extent) {
	if c != nil {
		c.refilled = addExtent(c.refilled, e)
	}
}

// keepPages comes after a mapping's pages were refused. The caller holds no lock.
func (vs *versions) keepPages(n *node, data []byte, offset int64) {
	_ = n.with(vs.life, func() error { // fails only if the mount has ended
		c := n.kept
		if c == nil {
			return nil
		}
		vs.mu.Lock()
		parts := extentsOutside(client.Extent{Start: offset, End: offset + int64(len(data))}, n.pages.bypassed)
		vs.mu.Unlock()
		for _, e := range c.refilled {
			parts = removeExtent(parts, e)
		}
		if len(parts) == 0 {
			return nil
		}
		for _, e := range parts {
			if err := c.draft.write(data[e.Start-offset:e.End-offset], e.Start); err != nil {
				vs.Logger.Error("the copy of unsaved writes lacks some pages", "path", vs.table.pathOf(n), "error", err)
			}
		}
		c.hasGrown = true
		if c.timer == nil {
			c.timer = time.AfterFunc(pagesPause, func() {
				_ = n.with(vs.life, func() error { // fails only if the mount has ended
					vs.rewriteCopy(n)
					return nil
				})
			})
		}
		c.timer.Reset(pagesPause)
		return nil
	})
}

// rewriteCopy brings the copy up to date. The caller holds n's lock.
func (vs *versions) rewriteCopy(n *node) {
	c := n.kept
	if c == nil || !c.hasGrown {
		return
	}
	if folder := vs.writeCopy(n, c.draft, c.cause); folder != "" {
		writeback.DiscardKept(vs.TempDir, c.folder)
		c.folder, c.hasGrown = folder, false
	}
}

// finishCopy comes when no further page can belong to it. The caller holds n's lock.
func (vs *versions) finishCopy(n *node) {
	vs.rewriteCopy(n)
	if n.kept != nil {
		n.kept.draft.discard()
		n.kept = nil
	}
}
