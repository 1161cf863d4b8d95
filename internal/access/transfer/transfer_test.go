package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// When time runs out, every step under way fails at once.
func TestTheGravestErrorStands(t *testing.T) {
	for _, grave := range []error{client.ErrTampering, client.ErrMayApply} {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWalk(ctx, unobserved{})
		cancel()
		for _, err := range []error{client.ErrNoAnswer, grave, client.ErrNoAnswer} {
			w.fail(err)
		}
		if err := w.result(); !errors.Is(err, grave) {
			t.Errorf("%q hides %q", err, grave)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTreesUnderRules(t *testing.T) { faketime.Test(t, testTreesUnderRules) }

func testTreesUnderRules(t *testing.T) {
	lab := inproc.Start(t, 1, "alice", "bob")
	alice, bob, ctx := lab.Client("alice"), lab.Client("bob"), t.Context()
	src, out := t.TempDir(), t.TempDir()
	for _, dir := range []string{"open", "protected", "secret"} {
		must(t, os.Mkdir(filepath.Join(src, dir), 0o755))
	}
	must(t, PutTree(ctx, alice, src, "/", Options{}))
	only := []string{"alice"}
	must(t, alice.SetRule(ctx, client.Rule{Path: "/protected", Writers: only, Protected: true}))
	must(t, alice.SetRule(ctx, client.Rule{Path: "/secret", Writers: only, Readers: only}))

	// No one update may write both inside and outside a protected directory.
	for i := range 150 {
		dir := []string{"open", "protected", "secret"}[i%3]
		must(t, os.WriteFile(filepath.Join(src, dir, fmt.Sprint(i)), []byte(dir), 0o644))
	}
	must(t, PutTree(ctx, alice, src, "/", Options{}))

	view, err := bob.View(ctx)
	must(t, err)
	if err := GetTree(ctx, bob, view, "/", out, Options{}); !errors.Is(err, client.ErrPermission) {
		t.Fatalf("a tree with a part left out gave %v", err)
	}
	for dir, want := range map[string]int{"open": 50, "protected": 50, "secret": 0} {
		if entries, _ := os.ReadDir(filepath.Join(out, dir)); len(entries) != want {
			t.Errorf("%s has %d entries, not %d", dir, len(entries), want)
		}
	}
}

func TestAnUnchangedTreeIsNotSent(t *testing.T) { faketime.Test(t, testAnUnchangedTreeIsNotSent) }

func testAnUnchangedTreeIsNotSent(t *testing.T) {
	alice, src := inproc.Start(t, 1, "alice").Client("alice"), t.TempDir()
	for i := range 500 {
		must(t, os.WriteFile(filepath.Join(src, fmt.Sprint(i)), fmt.Appendf(nil, "%2000d", i), 0o644))
	}
	must(t, PutTree(t.Context(), alice, src, "/tree", Options{}))
	first, _, firstUpdates := alice.Traffic()
	must(t, PutTree(t.Context(), alice, src, "/tree", Options{}))
	both, _, bothUpdates := alice.Traffic()
	if bothUpdates != firstUpdates { // files this small travel with their updates
		t.Errorf("updates took %d bytes the second time", bothUpdates-firstUpdates)
	}
	const question = 62 // about the bytes of asking whether the servers still have one file's block
	if both-first > first/100+500*question {
		t.Errorf("it sent %d bytes the first time, and %d the second", first, both-first)
	}
}

func TestGettingATreeOpensNoFolderThatWasThere(t *testing.T) {
	alice := inproc.Start(t, 1, "alice").Client("alice")
	open := client.Attr{Mode: new(fs.ModePerm | fs.ModeSetgid)}
	_, err := alice.Apply(t.Context(), client.Mkdir("/d", open), client.Mkdir("/d/shared", open), client.Mkdir("/d/new", open),
		client.Mkdir("/d/closed", client.Attr{Mode: new(fs.FileMode(0o700))}))
	must(t, err)
	view, err := alice.View(t.Context())
	must(t, err)
	t.Chdir(t.TempDir())
	for dir, mode := range map[string]fs.FileMode{"old/shared": 0o770 | fs.ModeSticky, "old/closed": 0o755, "old": 0o700} {
		must(t, os.MkdirAll(dir, 0o700))
		must(t, os.Chmod(dir, mode))
	}
	must(t, GetTree(t.Context(), alice, view, "/d", "old", Options{}))
	must(t, GetTree(t.Context(), alice, view, "/d", "fresh", Options{}))
	for dir, want := range map[string]fs.FileMode{
		"old": 0o700, "old/shared": 0o770 | fs.ModeSticky, "old/closed": 0o700, "old/new": *open.Mode, "fresh": *open.Mode,
	} {
		info, err := os.Stat(dir)
		must(t, err)
		if got := info.Mode() & modeBits; got != want {
			t.Errorf("%s is %v, not %v", dir, got, want)
		}
	}
}
