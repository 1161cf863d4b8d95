//go:build linux

package mount

import (
	"log/slog"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/internal/access/vfs"
)

// An outsiderGuard lets callers from outside the mount's PID namespace read and lock, but change nothing. Their requests name no thread,
// so the mount can see neither their signals nor what they have mounted over its names. Any change of theirs could thus be given up
// for a harmless signal and saved all the same, or reach a shared file that they had covered with a private one.
// See journal/outsiders-only-read.md.
type outsiderGuard struct {
	*server
	log       *slog.Logger
	explained sync.Once
}

// refuses reports whether a change must fail for its caller's sake.
func (g *outsiderGuard) refuses(h *fuse.InHeader) bool {
	if h.Pid != 0 {
		return false
	}
	g.explained.Do(func() {
		g.log.Error("programs outside this mount's PID namespace can only read, and their changes fail with EACCES. " +
			"Run the mount in their namespace or the host's: docker run --pid, or shareProcessNamespace or hostPID in Kubernetes")
	})
	return true
}

// unlessRefused serves a change.
func (g *outsiderGuard) unlessRefused(h *fuse.InHeader, serve func() fuse.Status) fuse.Status {
	if g.refuses(h) {
		return fuse.EACCES
	}
	return serve()
}

func (g *outsiderGuard) Access(interrupt <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	if in.Mask&fuse.W_OK != 0 && in.Pid == 0 {
		return fuse.EACCES
	}
	return g.server.Access(interrupt, in)
}

func (g *outsiderGuard) Open(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if vfs.OpensToWrite(in.Flags) && g.refuses(&in.InHeader) {
		return fuse.EACCES
	}
	return g.server.Open(interrupt, in, out)
}

// Write comes through a descriptor that an outsider has inherited. The kernel names no thread for a mapping's pages either.
func (g *outsiderGuard) Write(interrupt <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if in.WriteFlags&fuse.WRITE_CACHE != 0 || !g.refuses(&in.InHeader) {
		return g.server.Write(interrupt, in, data)
	}
	g.fs.RefuseWrite(writeOf(interrupt, in))
	return 0, fuse.EACCES
}

func (g *outsiderGuard) Fallocate(interrupt <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	return g.unlessRefused(&in.InHeader, func() fuse.Status { return g.server.Fallocate(interrupt, in) })
}

func (g *outsiderGuard) SetAttr(interrupt <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return g.unlessRefused(&in.InHeader, func() fuse.Status { return g.server.SetAttr(interrupt, in, out) })
}

func (g *outsiderGuard) SetXAttr(interrupt <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return g.unlessRefused(&in.InHeader, func() fuse.Status { return g.server.SetXAttr(interrupt, in, name, value) })
}

func (g *outsiderGuard) RemoveXAttr(interrupt <-chan struct{}, h *fuse.InHeader, name string) fuse.Status {
	return g.unlessRefused(h, func() fuse.Status { return g.server.RemoveXAttr(interrupt, h, name) })
}

func (g *outsiderGuard) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return g.unlessRefused(&in.InHeader, func() fuse.Status { return g.server.Create(interrupt, in, name, out) })
}

func (g *outsiderGuard) Mkdir(interrupt <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return g.unlessRefused(&in.InHeader, func() fuse.Status { return g.server.Mkdir(interrupt, in, name, out) })
}

func (g *outsiderGuard) Mknod(interrupt <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return g.unlessRefused(&in.InHeader, func() fuse.Status { return g.server.Mknod(interrupt, in, name, out) })
}

func (g *outsiderGuard) Symlink(interrupt <-chan struct{}, h *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return g.unlessRefused(h, func() fuse.Status { return g.server.Symlink(interrupt, h, target, name, out) })
}

func (g *outsiderGuard) Link(interrupt <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return g.unlessRefused(&in.InHeader, func() fuse.Status { return g.server.Link(interrupt, in, name, out) })
}

func (g *outsiderGuard) Unlink(interrupt <-chan struct{}, h *fuse.InHeader, name string) fuse.Status {
	return g.unlessRefused(h, func() fuse.Status { return g.server.Unlink(interrupt, h, name) })
}

func (g *outsiderGuard) Rmdir(interrupt <-chan struct{}, h *fuse.InHeader, name string) fuse.Status {
	return g.unlessRefused(h, func() fuse.Status { return g.server.Rmdir(interrupt, h, name) })
}

// Rename is not all that an outsider's rename can come to: see vfs/asker.go.
func (g *outsiderGuard) Rename(interrupt <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	return g.unlessRefused(&in.InHeader, func() fuse.Status { return g.server.Rename(interrupt, in, from, to) })
}
