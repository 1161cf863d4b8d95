package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/mounttest"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// An oddDisk is the folder "real", shown as "odd" with the habits of a stick or a share.
type oddDisk struct {
	fuse.RawFileSystem
	isStick bool         // it has no modes, times or symlinks, and no capitals
	stall   atomic.Int64 // for how long the next read, write or sync waits
	until   atomic.Int64 // when the stall ends, for all of them
}

func (s shell) oddDisk(d *oddDisk) {
	mounttest.NeedFUSE(s.T)
	s.ok("mkdir real odd")
	d.RawFileSystem = fs.NewNodeFS(fixture.Must(fs.NewLoopbackRoot(s.dir+"/real")), &fs.Options{})
	server, err := fuse.NewServer(d, s.dir+"/odd", &fuse.MountOptions{DirectMount: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH})
	if err != nil {
		mounttest.CannotRun(s.T, err)
	}
	go server.Serve()
	server.WaitMount()
	s.Cleanup(func() { syscall.Unmount(s.dir+"/odd", syscall.MNT_DETACH) })
}

func (d *oddDisk) fold(name string) string {
	if d.isStick {
		return strings.ToLower(name)
	}
	return name
}

func (d *oddDisk) wait() {
	if stall := d.stall.Swap(0); stall > 0 {
		d.until.Store(time.Now().UnixNano() + stall)
	}
	time.Sleep(time.Until(time.Unix(0, d.until.Load())))
}

func (d *oddDisk) Lookup(c <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return d.RawFileSystem.Lookup(c, in, d.fold(name), out)
}

func (d *oddDisk) Create(c <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return d.RawFileSystem.Create(c, in, d.fold(name), out)
}

func (d *oddDisk) Mkdir(c <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return d.RawFileSystem.Mkdir(c, in, d.fold(name), out)
}

func (d *oddDisk) Rmdir(c <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return d.RawFileSystem.Rmdir(c, in, d.fold(name))
}

func (d *oddDisk) Rename(c <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	return d.RawFileSystem.Rename(c, in, d.fold(from), d.fold(to))
}

func (d *oddDisk) SetAttr(c <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if d.isStick {
		return fuse.EPERM
	}
	return d.RawFileSystem.SetAttr(c, in, out)
}

func (d *oddDisk) Symlink(<-chan struct{}, *fuse.InHeader, string, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

func (d *oddDisk) Read(c <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	d.wait()
	return d.RawFileSystem.Read(c, in, buffer)
}

func (d *oddDisk) Write(c <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	d.wait()
	return d.RawFileSystem.Write(c, in, data)
}

func (d *oddDisk) Fsync(c <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	d.wait()
	return d.RawFileSystem.Fsync(c, in)
}

func TestGetOntoAStick(t *testing.T) {
	differsAsGuest(t, "where modes cannot be set, the host's umask narrows them too")
	skip.Slow(t)
	s := newShell(t)
	s.oddDisk(&oddDisk{isStick: true})
	s.ok(`forkguard dev up c --nodes 1; mkdir -p src/sub; echo run >src/sub/tool; chmod 755 src/sub/tool; echo key >src/private; chmod 600 src/private
		alice put -r src /src; mkdir odd/there`)
	s.exits(0, "bob get /src/sub/tool odd", "the mode of", "the time of")
	s.exits(0, "umask 022; bob get -r /src odd/new; bob get -r /src odd/there; bob get -r /src odd/there", "the mode of")
	s.prints("diff -r src real/new; diff -r src real/there; cat real/tool; stat -c %a real/new/sub/tool real/new/private", "run\n755\n600\n")

	s.ok("echo upper >src/Makefile; echo lower >src/makefile; ln -s sub src/link; alice put -r src /src; bob get -r /src posix; diff -r src posix")
	said := s.exits(1, "bob get -r /src odd/more 2>&1")
	s.holds(said, "cannot tell its name", "symlink .*more/link", "left out 2")
	kept := map[bool]string{true: "lower\n", false: "upper\n"}[strings.Contains(said, "more/Makefile: this disk")]
	s.prints("ls -A real/more | xargs; cat real/more/makefile", "makefile private sub\n"+kept)
}

func TestAGetDeletesNoFileThatAStickSpellsDifferently(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.oddDisk(&oddDisk{isStick: true})
	s.ok("forkguard dev up c --nodes 1; mkdir -p src/Sub; echo upper >src/Sub/Makefile; alice put -r src /src; bob get -r /src odd/out; touch real/out/extra")
	s.prints("bob get -r --delete /src odd/out; ls -A real/out; cat real/out/sub/makefile", "sub\nupper\n")
	s.prints("mkdir -p posix/sub; bob get -r --delete /src posix; ls -A posix", "Sub\n")
}

func TestOurOwnWaitsAreNotBlamedOnTheServers(t *testing.T) {
	skip.Slow(t)
	const timeout, stall = "--timeout 4s", 6 * time.Second
	s := newShell(t)
	disk := new(oddDisk)
	s.oddDisk(disk)
	s.ok("forkguard dev up c --nodes 1; mkdir real/src; head -c 3M /dev/urandom >real/src/f; alice put -r real/src /src; cp -a c/users/carol real/home")
	for _, command := range []string{"alice put -r odd/src /again", "bob get -r /again odd/out", "forkguard --home odd/home mkdir /d"} {
		disk.stall.Store(int64(stall))
		s.ok(command + " " + timeout)
		if disk.stall.Load() != 0 {
			t.Fatalf("%s never used the disk", command)
		}
	}
	s.ok("diff -r real/src real/out")

	// The node is paused only so that the command is still waiting when it is stopped.
	s.prints(`forkguard dev fault c pause 0; forkguard --home c/users/bob ls `+timeout+` /src & sleep 0.5; kill -STOP $!
		forkguard dev fault c heal; sleep 6; kill -CONT $!; wait $!`, "f\n")
}

func TestATransferEntersNeitherAMountNorItsOwnOutput(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	mounttest.NeedFUSE(t)
	s.ok("forkguard dev up c --nodes 1; mkdir -p pat/team; echo plan >pat/plan; echo text | alice put - /docs/f; echo bob | bob put - /old/team/docs/f")
	s.background("exec forkguard --home c/users/alice mount pat/team 2>log")
	t.Cleanup(func() { syscall.Unmount(filepath.Join(s.dir, "pat/team"), syscall.MNT_DETACH) })
	s.ok("until grep -qs 'mounted on' log; do sleep 0.05; done")
	for _, user := range []string{"alice", "bob"} {
		s.exits(1, user+" put -r pat /backup", "pat/team is a mount", "left out 1")
		s.exits(1, user+" get -r /old pat", "pat/team is a mount", "left out 1")
		s.exits(1, user+" put -r pat/team/docs /docs/copy", "docs/copy is where this tree is being saved", "left out 1")
	}
	s.prints("bob ls /backup; bob ls /docs/copy; bob cat /docs/f; bob put -r pat/team/docs /other; bob ls /other", "plan\nf\ntext\ncopy\nf\n")
}

func TestTheHomeLeavesRoomOnASmallDisk(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.smallDisk("small") // of 100 MB
	s.ok(`forkguard dev up c --nodes 1; mv c/users/bob small; ln -s $PWD/small/bob c/users/bob
		for i in $(seq 12); do head -c 10M /dev/urandom | alice put - /$i; bob cat /$i >/dev/null; done
		test $(du -ms small/bob/cache | cut -f1) -ge 20; test $(du -ms small | cut -f1) -le 52`)
	s.ok("head -c 80M /dev/urandom >big; alice put big /big; bob get /big small; cmp big small/big; echo saved | bob put - /f")

	// An input that waits for the home does not fill its disk either.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	lock := fixture.Must(os.Open(s.dir + "/small/bob/lock"))
	defer lock.Close()
	syscall.Flock(int(lock.Fd()), syscall.LOCK_EX)
	put := s.command(ctx, "(head -c 50M /dev/zero; touch drained) | bob put - /stream")
	if err := put.Start(); err != nil {
		t.Fatal(err)
	}
	s.ok("until test -e drained; do sleep 0.05; done; head -c 5M /dev/zero >small/room")
	lock.Close()
	if put.Wait() == nil {
		t.Error("an input that was not kept was saved")
	}
}
