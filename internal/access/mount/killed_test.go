//go:build linux

package mount

import (
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

// In these tests a mount with deferred changes is killed, and the next process finds what it has left in the home.

// sendFirst has the servers apply some of the queue, which does not hear of that.
func (b logBench) sendFirst(count int) {
	b.Helper()
	b.check(b.fs.queue.Send(b.Context(), b.fs.queue.Front(count)))
}

// restart gives the bench a new client and a new mount, with nothing but what the home has.
func (b *logBench) restart() {
	b.Helper()
	b.cluster.CloseClient("alice")
	conn := b.fs.conn
	b.fs = newFileSystem(b.Context(), b.cluster.Client("alice"), Options{Logger: b.fs.Logger, TempDir: b.home})
	b.fs.conn = conn
	b.replay()
	b.fs.inherit()
}

func (b logBench) deferAppend(name, text string) {
	b.Helper()
	const flags = syscall.O_WRONLY | syscall.O_APPEND
	var out fuse.CreateOut
	if n := b.walk("d", name); n != nil {
		out.NodeId = n.id
		b.wantOK(b.fs.Open(nil, &fuse.OpenIn{InHeader: fuse.InHeader{NodeId: n.id}, Flags: flags}, &out.OpenOut))
	} else {
		b.wantOK(b.fs.Create(nil, &fuse.CreateIn{InHeader: fuse.InHeader{NodeId: b.walk("d").id}, Flags: flags, Mode: 0o644}, name, &out))
	}
	file, queued := fuse.InHeader{NodeId: out.NodeId}, b.queued()
	b.write(&fuse.WriteIn{InHeader: file, Fh: out.Fh, Flags: flags, Offset: uint64(b.fs.nodes[out.NodeId].info.Size)}, text)
	b.wantOK(b.fs.Flush(nil, &fuse.FlushIn{InHeader: file, Fh: out.Fh}))
	b.fs.Release(nil, &fuse.ReleaseIn{InHeader: file, Fh: out.Fh})
	if b.queued() == queued {
		b.Fatal("the append was not deferred")
	}
}

func (b logBench) wantText(at, want string) {
	b.Helper()
	if got, _, err := b.cluster.Client("carol").ReadFile(b.Context(), at); string(got) != want {
		b.Errorf("%s holds %q, %v; want %q", at, got, err, want)
	}
}

func (b logBench) syncRoot() fuse.Status {
	return b.fs.FsyncDir(nil, &fuse.FsyncIn{InHeader: fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}})
}

func TestAnAppliedUpdateIsKnownAsSuchWhateverBecomesOfItsPaths(t *testing.T) {
	b := newLogBench(t)
	dir := fuse.InHeader{NodeId: b.walk("d").id}
	b.wantOK(b.fs.Mkdir(nil, &fuse.MkdirIn{InHeader: dir, Mode: 0o755}, "sent", new(fuse.EntryOut)))
	b.deferAppend("waiting", "text")
	b.sendFirst(1)
	b.applyAsBob(client.SetAttr("/d/sent", client.Attr{Mode: new(fs.FileMode(0o700))}))
	b.restart()
	b.wantText("/d/waiting", "text")
	b.wantOK(b.syncRoot())
}

func TestOvertakenAppendsArriveOnceWhereverTheKillFalls(t *testing.T) {
	for sent, want := range []string{"bob;1;2;3;", "1;bob;2;3;", "1;2;bob;3;", "1;2;3;bob;"} {
		t.Run(want, func(t *testing.T) {
			b := newLogBench(t)
			for _, line := range []string{"1;", "2;", "3;"} {
				b.deferAppend("log", line)
			}
			if sent > 0 {
				b.sendFirst(sent)
			}
			b.saveAsBob("/d/log", "1;2;3;"[:2*sent]+"bob;")
			b.restart()
			b.wantText("/d/log", want)
			b.wantOK(b.syncRoot())
		})
	}
}

func TestALossIsReportedOnceAfterAnyNumberOfRestarts(t *testing.T) {
	b := newLogBench(t, "contested")
	b.saveAsBob("/d/contested", "bob")
	for range 3 {
		b.restart()
		b.walkTo("lock")
		if status := b.fs.Unlink(nil, &fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}, "lock"); status != fuse.EIO || writeback.Unreported(b.fs.client, b.home) == nil {
			t.Fatalf("a removal has ended with %v, and a command would hear of %v", status, writeback.Unreported(b.fs.client, b.home))
		}
	}
	if status := b.syncRoot(); status != fuse.EIO {
		t.Fatalf("fsync has ended with %v", status)
	}
	b.restart()
	b.check(writeback.Unreported(b.fs.client, b.home))
	b.wantOK(b.syncRoot())
}

func TestACopyOfALogRepeatsNoAppend(t *testing.T) {
	b := newLogBench(t)
	b.deferAppend("log", "once;")
	copied := t.TempDir()
	b.check(os.WriteFile(filepath.Join(copied, "deferred"), fixture.Must(os.ReadFile(filepath.Join(b.home, "deferred"))), 0o600))
	b.restart()
	b.home = copied
	b.restart()
	b.wantText("/d/log", "once;")
}

// A logBench has deferred the creation of some files in /d. Nothing saves its queue.
type logBench struct {
	lockBench
	home string
	kill func()
}

func newLogBench(t *testing.T, names ...string) logBench {
	b := logBench{lockBench: newLockBench(t), home: t.TempDir()}
	alice := b.fs.client
	_, err := alice.Apply(t.Context(), client.Mkdir("/d", client.Attr{}))
	b.check(err)
	b.fs.TempDir = b.home
	b.fs.Writeback = true
	b.check(b.fs.openQueue(neverBusy))
	b.kill = sync.OnceFunc(b.fs.queue.Close)
	t.Cleanup(b.kill)
	for alice.Owned("/d/f") == nil {
		if _, err := alice.Own(t.Context(), "/d"); !errors.Is(err, client.ErrLocked) {
			b.check(err)
		}
	}
	dir := fuse.InHeader{NodeId: b.walk("d").id}
	for _, name := range names {
		b.wantOK(b.fs.Mknod(nil, &fuse.MknodIn{InHeader: dir, Mode: syscall.S_IFREG | 0o644}, name, new(fuse.EntryOut)))
	}
	if b.queued() != len(names) {
		t.Fatalf("%d changes were deferred", b.queued())
	}
	return b
}

func (b logBench) replay() {
	b.Helper()
	b.kill()
	b.check(writeback.SaveDeferred(b.Context(), b.fs.client, b.home, slog.New(slog.DiscardHandler)))
	if writeback.HasDeferred(b.home) {
		b.Error("the log is not empty")
	}
}

func (b logBench) wantNames(want map[string]bool) {
	b.Helper()
	for name, exists := range want {
		if _, err := b.cluster.Client("bob").Stat(b.Context(), "/d/"+name); (err == nil) != exists {
			b.Errorf("%s gives %v", name, err)
		}
	}
}

func (b logBench) queued() int { return len(b.fs.queue.Front(math.MaxInt)) }

func neverBusy() (release func(), err error) { return func() {}, nil }
