//go:build linux

package mount

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

// A logBench has deferred the creation of some files in /d. Nothing saves its queue.
type logBench struct {
	lockBench
	home string
}

func newLogBench(t *testing.T, names ...string) logBench {
	b := logBench{newLockBench(t), t.TempDir()}
	alice := b.fs.client
	_, err := alice.Apply(t.Context(), client.Mkdir("/d", client.Attr{}))
	b.check(err)
	b.fs.TempDir = b.home
	b.fs.Writeback = true
	b.fs.queue = newQueue(alice, b.fs.Options, nil)
	b.fs.queue.disk, _, err = openLogOf(alice, b.home)
	b.check(err)
	t.Cleanup(func() { b.fs.queue.disk.file.Close() })
	for alice.Owned("/d/f") == nil {
		if _, err := alice.Own(t.Context(), "/d"); !errors.Is(err, client.ErrLocked) {
			b.check(err)
		}
	}
	dir := fuse.InHeader{NodeId: b.walk("d").id}
	for _, name := range names {
		b.wantOK(b.fs.Mknod(nil, &fuse.MknodIn{InHeader: dir, Mode: syscall.S_IFREG | 0o644}, name, new(fuse.EntryOut)))
	}
	if len(b.fs.queue.tickets) != len(names) {
		t.Fatalf("%d changes were deferred", len(b.fs.queue.tickets))
	}
	return b
}

func (b logBench) replay() {
	b.Helper()
	b.check(SaveDeferred(b.Context(), b.fs.client, b.home, slog.New(slog.DiscardHandler)))
	if HasDeferred(b.home) {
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

func TestAnUpdateThatADeadMountHadSentIsNotMadeAgain(t *testing.T) {
	for name, theirs := range map[string][]client.Change{
		"untouched": nil,
		"changed":   {client.Write("/d/sent", nil, client.Attr{})},
		"removed":   {client.Unlink("/d/sent")},
	} {
		t.Run(name, func(t *testing.T) {
			b := newLogBench(t, "sent", "waiting")
			b.check(b.fs.queue.send(context.WithValue(t.Context(), fromQueueKey{}, true), b.fs.queue.tickets[:1]))
			if theirs != nil {
				b.applyAsBob(theirs...)
			}
			b.replay()
			b.wantNames(map[string]bool{"sent": name != "removed", "waiting": true})
			if kept := Unsaved(b.home); len(kept) > 0 {
				t.Errorf("%s was kept", kept)
			}
		})
	}
}

func TestAnUpdateThatADeadMountWasAboutToSendIsMade(t *testing.T) {
	b := newLogBench(t, "first", "second")
	b.check(b.fs.queue.disk.append(entryAbout(logSending, b.fs.queue.tickets)))
	b.replay()
	b.wantNames(map[string]bool{"first": true, "second": true})
}

func TestALoggedChangeReachesNoDirectoryThatHasTakenThePlaceOfItsOwn(t *testing.T) {
	b := newLogBench(t, "file")
	b.applyAsBob(client.Rename("/d", "/old"), client.Mkdir("/d", client.Attr{}))
	b.replay()
	b.wantNames(map[string]bool{"file": false})
	if len(Unsaved(b.home)) != 1 {
		t.Error("the change was not kept")
	}
}

func TestALogThatIsCutShortOrDamagedGivesItsBeginning(t *testing.T) {
	for name, damaged := range map[string]bool{"cut short": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			b := newLogBench(t, "first", "second")
			file := filepath.Join(b.home, deferLogName)
			log, err := os.ReadFile(file)
			b.check(err)
			if log[len(log)-1]++; !damaged {
				log = log[:len(log)-1]
			}
			b.check(os.WriteFile(file, log, 0o600))
			b.replay()
			b.wantNames(map[string]bool{"first": true, "second": false})
			if len(Unsaved(b.home)) == 0 {
				t.Error("no loss was reported")
			}
		})
	}
}

func TestALogOfAnotherVersionIsLeftAlone(t *testing.T) {
	home := t.TempDir()
	const text = "forkguard deferred changes 2\nsomething new"
	if err := os.WriteFile(filepath.Join(home, deferLogName), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	_, _, err := openLog(home, nil)
	if left, _ := os.ReadFile(filepath.Join(home, deferLogName)); err == nil || string(left) != text {
		t.Errorf("opening it gave %v, and left %q", err, left)
	}
}

// The bytes were written by the first program that had this log.
func TestALogOfVersionOneIsRead(t *testing.T) {
	want := record{
		action: actionWrite, paths: []string{"/d/f"}, dirs: []uint64{7}, before: []entry{{Inode: 9, Mode: 0o644, Changed: 1}}, data: []byte("text"),
		after: entry{Inode: 9, Mode: 0o600, UID: 1, GID: 2, Zone: 3, Modified: 4, Accessed: 5, Changed: 6, Xattrs: map[string][]byte{"user.a": []byte("b")}},
	}
	home := t.TempDir()
	if err := os.WriteFile(filepath.Join(home, deferLogName), fixture.Must(os.ReadFile("testdata/deferred-1")), 0o600); err != nil {
		t.Fatal(err)
	}
	log, left, err := openLogOf(newLockBench(t).fs.client, home)
	if err != nil {
		t.Fatal(err)
	}
	defer log.file.Close()
	if len(left.tickets) != 1 || len(left.inDoubt) != 1 || left.tickets[0].serial != 2 || !reflect.DeepEqual(left.tickets[0].record, want) {
		t.Errorf("it has left %+v", left)
	}
}
