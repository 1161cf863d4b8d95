package transfer

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestAFileThatChangesWhileItIsReadDoesNotEndWell(t *testing.T) {
	for how, now := range map[string]string{
		"rewritten": "new new new", "shortened": "new", "emptied": "", "lengthened": "new new new new", "left alone": "old old old",
	} {
		name := filepath.Join(t.TempDir(), "f")
		write := func(text string) { // The time stays, as it does for a write through a mapping.
			must(t, os.WriteFile(name, []byte(text), 0o600))
			must(t, os.Chtimes(name, time.Time{}, time.Unix(1, 0)))
		}
		write("old old old")
		f := fixture.Must(os.Open(name))
		defer f.Close()
		r := Steady(f)
		start := fixture.Must(io.ReadAll(io.LimitReader(r, 4)))
		write(now)
		rest, err := io.ReadAll(r)
		if how == "left alone" && (err != nil || string(start)+string(rest) != now) || how != "left alone" && !errors.Is(err, ErrChanged) {
			t.Errorf("%s: read as %q%q, %v", how, start, rest, err)
		}
	}
}

func TestAFileThatTheKernelMakesUpIsRead(t *testing.T) {
	f, err := os.Open("/proc/uptime")
	if err != nil {
		t.Skip(err)
	}
	defer f.Close()
	if text, err := io.ReadAll(Steady(f)); err != nil || len(text) == 0 {
		t.Errorf("%q, %v", text, err)
	}
}

// A meddler acts whenever a transfer has read or written something.
type meddler struct {
	unobserved
	act func()

	mu      sync.Mutex
	skipped []string
}

func (m *meddler) Advanced(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if bytes > 0 {
		m.act()
	}
}

func (m *meddler) Skipped(reason error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.skipped = append(m.skipped, reason.Error())
}

func TestPutSavesOneWholeVersionOrNone(t *testing.T) {
	faketime.Test(t, testPutSavesOneWholeVersionOrNone)
}

func testPutSavesOneWholeVersionOrNone(t *testing.T) {
	alice, src := inproc.Start(t, 1, "alice").Client("alice"), t.TempDir()
	local := filepath.Join(src, "image")
	version := byte('a')
	contents := func() []byte { return bytes.Repeat([]byte{version}, 100_000) }
	rewrite := func() {
		version++
		must(t, os.WriteFile(local, contents(), 0o600))
	}
	isSaved := func(want []byte) {
		t.Helper()
		if got, _, err := alice.ReadFile(t.Context(), "/d/image"); !bytes.Equal(got, want) {
			t.Fatalf("it holds %d bytes, %d of them right: %v", len(got), bytes.Count(got, want[:1]), err)
		}
	}
	rewrite()
	must(t, PutTree(t.Context(), alice, src, "/d", Options{Observer: &meddler{act: sync.OnceFunc(rewrite)}}))
	saved := contents()
	isSaved(saved)

	rewrite()
	restless := &meddler{act: rewrite}
	err := PutTree(t.Context(), alice, src, "/d", Options{Observer: restless})
	if err == nil || len(restless.skipped) != 1 || !strings.Contains(restless.skipped[0], "image: it changed") {
		t.Errorf("a file that never holds still: %v, %q", err, restless.skipped)
	}
	isSaved(saved)
	if _, _, err := UploadFile(t.Context(), alice, local, "/single", Options{Observer: restless}); !errors.Is(err, ErrChanged) {
		t.Error("the same file alone:", err)
	}
}
