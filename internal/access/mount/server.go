//go:build linux

package mount

import (
	"math"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount/kernel"
	"forkguard.dev/forkguard/internal/access/vfs"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// ioSize is what programs are advised to read and write at a time.
const ioSize = 128 << 10

// A server translates between FUSE and a file system. It keeps nothing.
type server struct {
	fuse.RawFileSystem
	fs *vfs.FS
}

func requestOf(interrupt <-chan struct{}, h *fuse.InHeader) *vfs.Request {
	return &vfs.Request{Node: h.NodeId, Caller: vfs.Caller{UID: h.Uid, GID: h.Gid, PID: h.Pid}, Interrupt: interrupt}
}

func handleOf(interrupt <-chan struct{}, h *fuse.InHeader, handle uint64) *vfs.HandleRequest {
	return &vfs.HandleRequest{Request: *requestOf(interrupt, h), Handle: handle}
}

func fillAttr(out *fuse.Attr, a *vfs.Attr) {
	*out = fuse.Attr{
		Ino: a.Inode, Size: a.Size, Blocks: a.Blocks, Mode: a.Mode, Nlink: a.Links,
		Owner: fuse.Owner{Uid: a.UID, Gid: a.GID}, Rdev: a.Device, Blksize: ioSize,
	}
	out.SetTimes(&a.AccessTime, &a.ModTime, &a.ChangeTime)
}

// answerAttr replies with the attributes that a call fills in.
func answerAttr(out *fuse.AttrOut, call func(*vfs.Attr) syscall.Errno) fuse.Status {
	var a vfs.Attr
	errno := call(&a)
	fillAttr(&out.Attr, &a)
	return fuse.Status(errno)
}

// answerEntry replies with the entry that a call fills in.
func answerEntry(out *fuse.EntryOut, call func(*vfs.Entry) syscall.Errno) fuse.Status {
	var e vfs.Entry
	errno := call(&e)
	out.NodeId = e.Node
	out.SetEntryTimeout(e.Timeout)
	out.SetAttrTimeout(e.AttrTimeout)
	fillAttr(&out.Attr, &e.Attr)
	return fuse.Status(errno)
}

func fillOpened(out *fuse.OpenOut, o vfs.Opened) {
	out.Fh, out.OpenFlags = o.Handle, fuse.FOPEN_KEEP_CACHE
	if o.Direct {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	if o.NoFlush {
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
}

func (s *server) Lookup(interrupt <-chan struct{}, h *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return answerEntry(out, func(e *vfs.Entry) syscall.Errno {
		if thread := proc.Thread(h.Pid); kernel.IsAsker(thread) || kernel.IsCaller(thread) {
			if node, ok := kernel.NodeNamed(name); ok {
				s.fs.AnswerSyncLookup(node, e)
				return 0
			}
		}
		return s.fs.Lookup(requestOf(interrupt, h), name, e)
	})
}

func (s *server) Forget(node, lookups uint64) { s.fs.Forget(node, lookups) }

func (s *server) Access(interrupt <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	return fuse.Status(s.fs.Access(requestOf(interrupt, &in.InHeader), in.Mask))
}

func (s *server) GetAttr(interrupt <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	r := handleOf(interrupt, &in.InHeader, 0)
	if in.Flags()&fuse.FUSE_GETATTR_FH != 0 {
		r.Handle = in.Fh()
	}
	return answerAttr(out, func(a *vfs.Attr) syscall.Errno { return s.fs.GetAttr(r, a) })
}

// ifSet returns nil for an attribute that a request does not set.
func ifSet[T any](value T, isSet bool) *T {
	if !isSet {
		return nil
	}
	return &value
}

func (s *server) SetAttr(interrupt <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if kernel.IsCaller(proc.Thread(in.Pid)) {
		return answerAttr(out, func(a *vfs.Attr) syscall.Errno { return s.fs.AnswerSyncSize(in.NodeId, a) })
	}
	r := &vfs.SetAttrRequest{
		Request: *requestOf(interrupt, &in.InHeader),
		Size:    ifSet(in.GetSize()), Mode: ifSet(in.GetMode()), NewUID: ifSet(in.GetUID()), NewGID: ifSet(in.GetGID()),
		ModTime: ifSet(in.GetMTime()), ModTimeIsNow: in.Valid&fuse.FATTR_MTIME_NOW != 0,
		AccessTime: ifSet(in.GetATime()), AccessTimeIsNow: in.Valid&fuse.FATTR_ATIME_NOW != 0,
		DropsPrivilege: in.Valid&fuse.FATTR_KILL_SUIDGID != 0, IsEmpty: in.Valid == 0,
	}
	r.Handle, _ = in.GetFh()
	return answerAttr(out, func(a *vfs.Attr) syscall.Errno { return s.fs.SetAttr(r, a) })
}

func (s *server) Readlink(interrupt <-chan struct{}, h *fuse.InHeader) ([]byte, fuse.Status) {
	target, errno := s.fs.Readlink(requestOf(interrupt, h))
	return target, fuse.Status(errno)
}

func (s *server) GetXAttr(interrupt <-chan struct{}, h *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	size, errno := s.fs.GetXAttr(requestOf(interrupt, h), name, dest)
	return size, fuse.Status(errno)
}

func (s *server) ListXAttr(interrupt <-chan struct{}, h *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	size, errno := s.fs.ListXAttr(requestOf(interrupt, h), dest)
	return size, fuse.Status(errno)
}

func (s *server) SetXAttr(interrupt <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return fuse.Status(s.fs.SetXAttr(requestOf(interrupt, &in.InHeader), name, value, in.Flags))
}

func (s *server) RemoveXAttr(interrupt <-chan struct{}, h *fuse.InHeader, name string) fuse.Status {
	return fuse.Status(s.fs.RemoveXAttr(requestOf(interrupt, h), name))
}

func (s *server) Mkdir(interrupt <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	r := &vfs.MakeRequest{Request: *requestOf(interrupt, &in.InHeader), Mode: in.Mode}
	return answerEntry(out, func(e *vfs.Entry) syscall.Errno { return s.fs.Mkdir(r, name, e) })
}

func (s *server) Mknod(interrupt <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	r := &vfs.MakeRequest{Request: *requestOf(interrupt, &in.InHeader), Mode: in.Mode, Device: in.Rdev}
	return answerEntry(out, func(e *vfs.Entry) syscall.Errno { return s.fs.Mknod(r, name, e) })
}

func (s *server) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	r := &vfs.MakeRequest{Request: *requestOf(interrupt, &in.InHeader), Mode: in.Mode, Flags: in.Flags}
	var opened vfs.Opened
	status := answerEntry(&out.EntryOut, func(e *vfs.Entry) syscall.Errno { return s.fs.Create(r, name, e, &opened) })
	fillOpened(&out.OpenOut, opened)
	return status
}

func (s *server) Symlink(interrupt <-chan struct{}, h *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return answerEntry(out, func(e *vfs.Entry) syscall.Errno { return s.fs.Symlink(requestOf(interrupt, h), target, name, e) })
}

func (s *server) Link(interrupt <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	r := requestOf(interrupt, &in.InHeader)
	return answerEntry(out, func(e *vfs.Entry) syscall.Errno { return s.fs.Link(r, in.Oldnodeid, name, e) })
}

func (s *server) Unlink(interrupt <-chan struct{}, h *fuse.InHeader, name string) fuse.Status {
	return fuse.Status(s.fs.Unlink(requestOf(interrupt, h), name))
}

func (s *server) Rmdir(interrupt <-chan struct{}, h *fuse.InHeader, name string) fuse.Status {
	return fuse.Status(s.fs.Rmdir(requestOf(interrupt, h), name))
}

func (s *server) Rename(interrupt <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	r := &vfs.RenameRequest{Request: *requestOf(interrupt, &in.InHeader), NewDir: in.Newdir, Flags: in.Flags}
	return fuse.Status(s.fs.Rename(r, from, to))
}

func (s *server) Open(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	r := &vfs.OpenRequest{Request: *requestOf(interrupt, &in.InHeader), Flags: in.Flags, DropsPrivilege: in.Mode&fuse.OPEN_KILL_SUIDGID != 0}
	var opened vfs.Opened
	errno := s.fs.Open(r, &opened)
	fillOpened(out, opened)
	return fuse.Status(errno)
}

func (s *server) Read(interrupt <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	r := &vfs.ReadRequest{
		Request: *requestOf(interrupt, &in.InHeader), Handle: in.Fh, Offset: in.Offset,
		Direct: in.ReadFlags&fuse.READ_LOCKOWNER != 0, // Only a read that bypasses the pages has an owner.
	}
	size, errno := s.fs.Read(r, buf[:in.Size])
	return fuse.ReadResultData(buf[:size]), fuse.Status(errno)
}

func writeOf(interrupt <-chan struct{}, in *fuse.WriteIn) *vfs.WriteRequest {
	return &vfs.WriteRequest{
		Request: *requestOf(interrupt, &in.InHeader), Handle: in.Fh, Owner: in.LockOwner, Offset: in.Offset, Size: in.Size, Flags: in.Flags,
		Mapped: in.WriteFlags&fuse.WRITE_CACHE != 0, DropsPrivilege: in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0,
	}
}

func (s *server) Write(interrupt <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	size, errno := s.fs.Write(writeOf(interrupt, in), data)
	return size, fuse.Status(errno)
}

func (s *server) Fallocate(interrupt <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	r := &vfs.AllocateRequest{Request: *requestOf(interrupt, &in.InHeader), Handle: in.Fh, Offset: in.Offset, Length: in.Length, Mode: in.Mode}
	return fuse.Status(s.fs.Fallocate(r))
}

func (s *server) Flush(interrupt <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	r := handleOf(interrupt, &in.InHeader, in.Fh)
	r.Owner = in.LockOwner
	return fuse.Status(s.fs.Flush(r))
}

func (s *server) Fsync(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return fuse.Status(s.fs.Fsync(handleOf(interrupt, &in.InHeader, in.Fh)))
}

func (s *server) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	s.fs.Release(handleOf(nil, &in.InHeader, in.Fh))
}

func (s *server) OpenDir(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	var opened vfs.Opened
	errno := s.fs.OpenDir(requestOf(interrupt, &in.InHeader), &opened)
	out.Fh = opened.Handle
	return fuse.Status(errno)
}

func (s *server) ReadDir(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	r := &vfs.ReadRequest{Request: *requestOf(interrupt, &in.InHeader), Handle: in.Fh, Offset: in.Offset}
	return fuse.Status(s.fs.ReadDir(r, func(e vfs.DirEntry) bool {
		return out.AddDirEntry(fuse.DirEntry{Name: e.Name, Ino: e.Inode, Mode: e.Mode})
	}))
}

func (s *server) FsyncDir(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return s.Fsync(interrupt, in)
}

func (s *server) ReleaseDir(in *fuse.ReleaseIn) { s.fs.ReleaseDir(handleOf(nil, &in.InHeader, in.Fh)) }

func (s *server) StatFs(_ <-chan struct{}, h *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	space := s.fs.StatFs(requestOf(nil, h))
	*out = fuse.StatfsOut{
		Blocks:  space.Bytes.Total / vfs.BlockSize,
		Bfree:   space.Bytes.Free / vfs.BlockSize,
		Bavail:  space.Bytes.Available / vfs.BlockSize,
		Files:   space.Files.Total,
		Ffree:   space.Files.Available,
		Bsize:   vfs.BlockSize,
		Frsize:  vfs.BlockSize,
		NameLen: client.MaxName,
	}
	return fuse.OK
}

func lockOf(interrupt <-chan struct{}, in *fuse.LkIn) *vfs.LockRequest {
	r := &vfs.LockRequest{Request: *requestOf(interrupt, &in.InHeader), Handle: in.Fh, Owner: in.Owner, Unlock: in.Lk.Typ == syscall.F_UNLCK}
	r.Range = client.Range{Start: in.Lk.Start, End: min(in.Lk.End, vfs.EndOfLocks-1) + 1, Exclusive: in.Lk.Typ == syscall.F_WRLCK}
	r.Process = in.Lk.Pid
	if in.LkFlags&fuse.FUSE_LK_FLOCK != 0 {
		r.Kind = client.FileLock
	}
	return r
}

func (s *server) GetLk(interrupt <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	found, errno := s.fs.GetLk(lockOf(interrupt, in))
	out.Lk = fuse.FileLock{Typ: syscall.F_UNLCK}
	if found != nil {
		out.Lk = fuse.FileLock{Start: found.Start, End: min(found.End-1, math.MaxInt64), Typ: syscall.F_RDLCK, Pid: found.Process}
		if found.Exclusive {
			out.Lk.Typ = syscall.F_WRLCK
		}
	}
	return fuse.Status(errno)
}

func (s *server) SetLk(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return fuse.Status(s.fs.SetLk(lockOf(interrupt, in)))
}

func (s *server) SetLkw(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return fuse.Status(s.fs.SetLkw(lockOf(interrupt, in)))
}
