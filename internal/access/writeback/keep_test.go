//go:build linux

package writeback

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/loopdisk"
)

func TestTheListOfKeptChangesOutlivesAPowerCut(t *testing.T) {
	home, losePower := loopdisk.New(t)
	dir, err := Keeper{home: home}.keepUnsaved("the lease was lost", []*Ticket{NewTicket(ActionMkdir, "/a/new")})
	if err := errors.Join(err, losePower()); err != nil {
		t.Fatal(err)
	}
	if list, err := os.ReadFile(filepath.Join(dir, "changes.txt")); !strings.Contains(string(list), "/a/new") {
		t.Errorf("the list is %q, %v", list, err)
	}
}

func TestACopyThatFailedIsNotListedAsKept(t *testing.T) {
	write := NewTicket(ActionWrite, "/f\x00") // No copy can have that name.
	dir, err := Keeper{home: t.TempDir()}.keepUnsaved("the lease was lost", []*Ticket{write})
	if err == nil {
		t.Error("the failure was not reported")
	}
	if list, err := os.ReadFile(filepath.Join(dir, "changes.txt")); !strings.Contains(string(list), "/f\x00\t(no copy could be kept)\n") {
		t.Errorf("the list is %q, %v", list, err)
	}
}

func TestTheRecordOfALossIsEncrypted(t *testing.T) {
	const at = "/the-name-of-a-secret"
	b := newQueueBench(t)
	b.check(home.Dir(b.home).SetKey(format.NewPrivateKey([32]byte{}), []byte("words")))
	b.check(b.queue.keep(&lossError{report: at}, []*Ticket{NewTicket(ActionWrite, at)}))
	b.check(filepath.WalkDir(b.home, func(name string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() && bytes.Contains(fixture.Must(os.ReadFile(name)), []byte(at)) {
			t.Errorf("%s shows the name", name)
		}
		return err
	}))
	if b.queue.keeper().LoadLosses().byPath[at].err == nil {
		t.Error("the next mount does not know the path")
	}
}
