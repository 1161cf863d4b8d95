//go:build linux

package writeback

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestAnUpdateThatADeadMountHadSentIsNotMadeAgain(t *testing.T) {
	for name, theirs := range map[string][]client.Change{
		"untouched": nil,
		"changed":   {client.Write("/d/sent", nil, client.Attr{})},
		"removed":   {client.Unlink("/d/sent")},
	} {
		t.Run(name, func(t *testing.T) {
			b := newQueueBench(t, "sent", "waiting")
			b.check(b.queue.Send(t.Context(), b.queue.tickets[:1]))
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
	b := newQueueBench(t, "first", "second")
	b.check(b.queue.disk.append(entryAbout(logSending, b.queue.tickets)))
	b.replay()
	b.wantNames(map[string]bool{"first": true, "second": true})
}

func TestALoggedChangeReachesNoDirectoryThatHasTakenThePlaceOfItsOwn(t *testing.T) {
	b := newQueueBench(t, "file")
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
			b := newQueueBench(t, "first", "second")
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
		Action: ActionWrite, Paths: []string{"/d/f"}, dirs: []uint64{7}, before: []entry{{Inode: 9, Mode: 0o644, Changed: 1}}, Data: []byte("text"),
		after: entry{Inode: 9, Mode: 0o600, UID: 1, GID: 2, Zone: 3, Modified: 4, Accessed: 5, Changed: 6, Xattrs: map[string][]byte{"user.a": []byte("b")}},
	}
	home := t.TempDir()
	if err := os.WriteFile(filepath.Join(home, deferLogName), fixture.Must(os.ReadFile("testdata/deferred-1")), 0o600); err != nil {
		t.Fatal(err)
	}
	log, left, err := openLogOf(inproc.Start(t, 1, "alice").Client("alice"), home)
	if err != nil {
		t.Fatal(err)
	}
	defer log.file.Close()
	if len(left.tickets) != 1 || len(left.inDoubt) != 1 || left.tickets[0].serial != 2 || !reflect.DeepEqual(left.tickets[0].record, want) {
		t.Errorf("it has left %+v", left)
	}
}
