package transfer

import (
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestPutTreeDoesNotWriteThroughHardLinks(t *testing.T) {
	faketime.Test(t, testPutTreeDoesNotWriteThroughHardLinks)
}

func testPutTreeDoesNotWriteThroughHardLinks(t *testing.T) {
	alice, ctx := inproc.Start(t, 1, "alice").Client("alice"), t.Context()
	src, out := t.TempDir(), t.TempDir()
	must(t, os.WriteFile(filepath.Join(src, "same"), []byte("old"), 0o644))
	must(t, PutTree(ctx, alice, src, "/d", Options{}))
	_, err := alice.Apply(ctx, client.Link("/d/same", "/d/text"), client.Link("/d/same", "/d/mode"), client.Link("/d/same", "/outside"))
	must(t, err)

	must(t, os.WriteFile(filepath.Join(src, "text"), []byte("newer"), 0o644))
	must(t, os.WriteFile(filepath.Join(src, "mode"), []byte("old"), 0o600))
	must(t, PutTree(ctx, alice, src, "/d", Options{}))
	view, err := alice.View(ctx)
	must(t, err)
	must(t, GetTree(ctx, alice, view, "/", out, Options{}))
	for name, want := range map[string]string{
		"d/same": "-rw-r--r-- old", "outside": "-rw-r--r-- old", "d/text": "-rw-r--r-- newer", "d/mode": "-rw------- old",
	} {
		info, err := os.Stat(filepath.Join(out, name))
		must(t, err)
		text, err := os.ReadFile(filepath.Join(out, name))
		must(t, err)
		if got := info.Mode().String() + " " + string(text); got != want {
			t.Errorf("%s is %q, want %q", name, got, want)
		}
	}
}
