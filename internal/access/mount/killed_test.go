//go:build linux

package mount

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

// In these tests a mount with deferred changes is killed, and the next process finds what it has left in the home.

// sendFirst has the servers apply some of the queue, which does not hear of that.
func (b logBench) sendFirst(count int) {
	b.Helper()
	b.check(b.fs.queue.send(context.WithValue(b.Context(), fromQueueKey{}, true), b.fs.queue.tickets[:count]))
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
	file, queued := fuse.InHeader{NodeId: out.NodeId}, len(b.fs.queue.tickets)
	b.write(&fuse.WriteIn{InHeader: file, Fh: out.Fh, Flags: flags, Offset: uint64(b.fs.nodes[out.NodeId].info.Size)}, text)
	b.wantOK(b.fs.Flush(nil, &fuse.FlushIn{InHeader: file, Fh: out.Fh}))
	b.fs.Release(nil, &fuse.ReleaseIn{InHeader: file, Fh: out.Fh})
	if len(b.fs.queue.tickets) == queued {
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

func TestACopyOfALogRepeatsNoAppend(t *testing.T) {
	b := newLogBench(t)
	b.deferAppend("log", "once;")
	copied := t.TempDir()
	b.check(os.WriteFile(filepath.Join(copied, deferLogName), fixture.Must(os.ReadFile(filepath.Join(b.home, deferLogName))), 0o600))
	b.restart()
	b.home = copied
	b.restart()
	b.wantText("/d/log", "once;")
}

func TestALossIsReportedOnceAfterAnyNumberOfRestarts(t *testing.T) {
	b := newLogBench(t, "contested")
	b.saveAsBob("/d/contested", "bob")
	for range 3 {
		b.restart()
		b.walkTo("lock")
		if status := b.fs.Unlink(nil, &fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}, "lock"); status != fuse.EIO || Unreported(b.fs.client, b.home) == nil {
			t.Fatalf("a removal has ended with %v, and a command would hear of %v", status, Unreported(b.fs.client, b.home))
		}
	}
	if status := b.syncRoot(); status != fuse.EIO {
		t.Fatalf("fsync has ended with %v", status)
	}
	b.restart()
	b.check(Unreported(b.fs.client, b.home))
	b.wantOK(b.syncRoot())
}
