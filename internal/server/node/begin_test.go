package node

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

func openFounder(dir string) *membership {
	m := fx.Must(openMembership(dir, new(format.Genesis), nil))
	m.distrustCopy()
	return m
}

func TestOnlyTheOperatorsOwnRecentWordLetsAFounderBegin(t *testing.T) {
	for name, change := range map[string]func(path string, text []byte) error{
		"it is put back from a copy": func(path string, text []byte) error {
			fx.Must(0, os.WriteFile(path+".copy", text, 0o644))
			return os.Rename(path+".copy", path)
		},
		"it is put back from a hard link": func(path string, _ []byte) error {
			fx.Must(0, os.Link(path, path+".link"))
			fx.Must(0, removeNeverRan(filepath.Dir(path)))
			return os.Rename(path+".link", path)
		},
		"an image of the disk is booted": func(path string, text []byte) error {
			return os.WriteFile(path, []byte(strings.Replace(string(text), fileid.Boot(), "another-boot", 1)), 0o644)
		},
		"it is old": func(path string, _ []byte) error {
			return os.Chtimes(path, time.Time{}, time.Now().Add(-beginWithin-time.Hour))
		},
		"an earlier release made it": func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"the key was copied alone":   func(path string, _ []byte) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			fx.Must(Init(dir))
			if openFounder(dir).mayHaveRun() {
				t.Fatal("a new founder may have run")
			}
			path := filepath.Join(dir, neverRanName)
			fx.Must(0, change(path, fx.Must(os.ReadFile(path))))
			fx.Must(Init(dir)) // as scripts do at every start
			waiting := openFounder(dir)
			if !waiting.mayHaveRun() || waiting.hasJustBeenToldToBegin() {
				t.Fatal("it would begin a history")
			}
			fx.Must(0, Begin(dir))
			if !waiting.hasJustBeenToldToBegin() || openFounder(dir).mayHaveRun() {
				t.Error("it does not heed its operator")
			}
		})
	}
}

func TestANodeThatHasWorkedCannotBeToldToBegin(t *testing.T) {
	dir := t.TempDir()
	fx.Must(Init(dir))
	fx.Must(0, openFounder(dir).saveVoters([]format.NodeID{0}))
	if err := Begin(dir); err == nil || wasToldToBegin(dir) {
		t.Errorf("the error is %v", err)
	}
}

func TestTheOperatorsWordCountsOnce(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has /dev/shm")
	}
	dir := t.TempDir()
	fx.Must(Init(dir))
	path := filepath.Join(dir, neverRanName)
	fx.Must(0, os.Link(path, path+".kept"))
	fx.Must(0, os.WriteFile(path, []byte(neverRanText(path)), 0o644))
	text := fx.Must(os.ReadFile(path))
	fx.Must(0, removeNeverRan(dir))
	fx.Must(0, os.Link(path+".kept", path)) // as a rollback would, which keeps the file's identity
	fx.Must(0, os.WriteFile(path, text, 0o644))
	if string(text) != neverRanText(path) || wasToldToBegin(dir) {
		t.Error("the word counts again, or the file is not the same")
	}
}
