package transfer

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestPutGoesOnPastEntriesThatVanishOrAreRefused(t *testing.T) {
	faketime.Test(t, testPutGoesOnPastEntriesThatVanishOrAreRefused)
}

func testPutGoesOnPastEntriesThatVanishOrAreRefused(t *testing.T) {
	const lasting = 300 // more than are read at once
	lab := inproc.Start(t, 1, "alice", "bob")
	alice, bob, src, ctx := lab.Client("alice"), lab.Client("bob"), t.TempDir(), t.Context()
	_, err := alice.Apply(ctx, client.Mkdir("/d", client.Attr{}), client.Mkdir("/d/150-dir", client.Attr{}), client.Mkdir("/d/hers", client.Attr{}))
	must(t, err)
	must(t, alice.SetRule(ctx, client.Rule{Path: "/d/hers", Writers: []string{"alice"}}))
	names := []string{"150-dir", "hers/file", "hers/dir/a", "hers/dir/b", "z.swp", "z-dir/f"}
	for i := range lasting {
		names = append(names, fmt.Sprintf("%03d", i))
	}
	for _, name := range names {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(src, name)), 0o755))
		must(t, os.WriteFile(filepath.Join(src, name), []byte(name), 0o644))
	}
	must(t, os.Symlink("file", src+"/hers/link"))
	m := &meddler{act: sync.OnceFunc(func() {
		os.Remove(src + "/z.swp")
		os.RemoveAll(src + "/z-dir")
	})}
	err = PutTree(ctx, bob, src, "/d", Options{Observer: m})
	if fmt.Sprint(err) != "left out 6 of the entries: permission denied" || len(m.skipped) != 6 {
		t.Errorf("%v: %q", err, m.skipped)
	}
	for _, name := range names[len(names)-lasting:] {
		if text, _, err := alice.ReadFile(ctx, "/d/"+name); string(text) != name {
			t.Fatalf("%s holds %q: %v", name, text, err)
		}
	}
}

func TestGetGoesOnPastEntriesThatTheDiskRefuses(t *testing.T) {
	faketime.Test(t, testGetGoesOnPastEntriesThatTheDiskRefuses)
}

func testGetGoesOnPastEntriesThatTheDiskRefuses(t *testing.T) {
	alice, out := inproc.Start(t, 1, "alice").Client("alice"), t.TempDir()
	const files = 200
	var changes []client.Change
	for i := range files {
		changes = append(changes, client.Write(fmt.Sprint("/", i), nil, client.Attr{}))
	}
	_, err := alice.Apply(t.Context(), changes...)
	must(t, err)
	for _, inTheWay := range []string{"/7/mine", "/77/mine", "/177/mine"} {
		must(t, os.MkdirAll(out+inTheWay, 0o755))
	}
	m := &meddler{act: func() {}}
	err = GetTree(t.Context(), alice, fixture.Must(alice.View(t.Context())), "/", out, Options{Observer: m})
	entries := fixture.Must(os.ReadDir(out))
	if fmt.Sprint(err) != "left out 3 of the entries" || len(m.skipped) != 3 || len(entries) != files || !exists(out+"/77/mine") {
		t.Errorf("%v, with %d entries: %q", err, len(entries), m.skipped)
	}
}
