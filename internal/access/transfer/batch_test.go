package transfer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/sys/unnamed"
)

// A watcher looks at a folder at each step of a transfer, as a kill would leave it.
type watcher struct {
	unobserved
	dir  string
	mu   sync.Mutex
	seen map[string]string
}

func (w *watcher) Advanced(int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	entries, _ := os.ReadDir(w.dir)
	for _, e := range entries {
		if _, isKnown := w.seen[e.Name()]; !isKnown {
			text, _ := os.ReadFile(filepath.Join(w.dir, e.Name()))
			w.seen[e.Name()] = string(text)
		}
	}
}

func TestGetShowsNothingButWholeFiles(t *testing.T) {
	out := t.TempDir()
	root := fixture.Must(os.OpenRoot(out))
	defer root.Close()
	dir, err := unnamed.OpenDir(root, ".")
	if err != nil {
		t.Skip("this disk has no files without names")
	}
	dir.Close()

	alice, ctx := inproc.Start(t, 1, "alice").Client("alice"), t.Context()
	const files = 2*namingShare + 1
	mode, modTime := os.FileMode(0o444), time.Unix(1e9, 7)
	textOf := func(name string) string { return strings.Repeat(name, 100) }
	var changes []client.Change
	for i := range files {
		name := fmt.Sprint(i)
		content := fixture.Must(alice.Upload(ctx, "/"+name, strings.NewReader(textOf(name))))
		changes = append(changes, client.Write("/"+name, content, client.Attr{Mode: &mode, ModTime: &modTime}))
	}
	must(t, alice.ApplyInParts(ctx, changes...))

	w := &watcher{dir: out, seen: map[string]string{}}
	must(t, GetTree(ctx, alice, fixture.Must(alice.View(ctx)), "/", out, Options{Observer: w}))
	if len(w.seen) != files {
		t.Errorf("the folder has held %d names, for %d files", len(w.seen), files)
	}
	for name, text := range w.seen {
		if text != textOf(name) {
			t.Fatalf("%s has held %q", name, text)
		}
		if info := fixture.Must(root.Lstat(name)); !hasAttributes(info, mode, modTime) {
			t.Fatalf("%s has %v and %v", name, info.Mode(), info.ModTime())
		}
	}
}
