//go:build linux

package vfs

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

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

// In these tests a mount with deferred changes is killed, and the next process finds what it has left in the home.

// sendFirst has the servers apply some of the queue, which does not hear of that.
func (b logBench) sendFirst(count int) {
	b.Helper()
	b.check(b.fs.reader.queue.Send(b.Context(), b.fs.reader.queue.Front(count)))
}

// restart gives the bench a new client and a new mount, with nothing but what the home has.
func (b *logBench) restart() {
	b.Helper()
	b.cluster.CloseClient("alice")
	b.fs = newFS(b.Context(), b.cluster.Client("alice"), noKernel{}, Options{Logger: b.fs.Logger, TempDir: b.home})
	b.replay()
	b.fs.inherit()
}

func (b logBench) deferAppend(name, text string) {
	b.Helper()
	const flags = syscall.O_WRONLY | syscall.O_APPEND
	var out Entry
	var opened Opened
	if n := b.walk("d", name); n != nil {
		out.Node = n.id
		b.wantOK(b.fs.Open(&OpenRequest{Request: Request{Node: n.id}, Flags: flags}, &opened))
	} else {
		b.wantOK(b.fs.Create(&MakeRequest{Request: Request{Node: b.walk("d").id}, Flags: flags, Mode: 0o644}, name, &out, &opened))
	}
	file, queued := Request{Node: out.Node}, b.queued()
	b.write(&WriteRequest{Request: file, Handle: opened.Handle, Flags: flags, Offset: uint64(b.fs.table.nodes[out.Node].info.Size)}, text)
	b.wantOK(b.fs.Flush(&HandleRequest{Request: file, Handle: opened.Handle}))
	b.fs.Release(&HandleRequest{Request: file, Handle: opened.Handle})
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

func (b logBench) syncRoot() syscall.Errno {
	return b.fs.Fsync(&HandleRequest{Request: Request{Node: Root}})
}

func TestAnAppliedUpdateIsKnownAsSuchWhateverBecomesOfItsPaths(t *testing.T) {
	b := newLogBench(t)
	dir := Request{Node: b.walk("d").id}
	b.wantOK(b.fs.Mkdir(&MakeRequest{Request: dir, Mode: 0o755}, "sent", new(Entry)))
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
		if status := b.fs.Unlink(&Request{Node: Root}, "lock"); status != syscall.EIO || writeback.Unreported(b.fs.client, b.home) == nil {
			t.Fatalf("a removal has ended with %v, and a command would hear of %v", status, writeback.Unreported(b.fs.client, b.home))
		}
	}
	if status := b.syncRoot(); status != syscall.EIO {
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
	b.check(b.fs.updater.openQueue())
	b.kill = sync.OnceFunc(b.fs.reader.queue.Close)
	t.Cleanup(b.kill)
	for alice.Owned("/d/f") == nil {
		if _, err := alice.Own(t.Context(), "/d"); !errors.Is(err, client.ErrLocked) {
			b.check(err)
		}
	}
	dir := Request{Node: b.walk("d").id}
	for _, name := range names {
		b.wantOK(b.fs.Mknod(&MakeRequest{Request: dir, Mode: syscall.S_IFREG | 0o644}, name, new(Entry)))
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

func (b logBench) queued() int { return len(b.fs.reader.queue.Front(math.MaxInt)) }

func TestAPowerCutRepeatsNoAppendThatTheLogDoesNotShowAsSent(t *testing.T) {
	for sent := range 4 {
		b := newLogBench(t)
		for _, text := range []string{"1", "2", "3"} {
			b.deferAppend("log", text)
		}
		name := filepath.Join(b.home, "deferred")
		onDisk := fixture.Must(os.ReadFile(name))
		for range sent {
			b.fs.reader.queue.SaveFront(t.Context(), 1)
		}
		b.check(os.WriteFile(name, onDisk, 0o600))
		b.restart()
		b.wantText("/d/log", "123")
		if kept := writeback.Unsaved(b.home); len(kept) > 0 {
			t.Errorf("after %d updates, %s was kept", sent, kept)
		}
	}
}
