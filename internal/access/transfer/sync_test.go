package transfer

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

type savedTree struct {
	t      *testing.T
	client *client.Client
	name   string
}

type outcome struct {
	t       *testing.T
	changes []string
	err     error
}

func (tree savedTree) run(s Sync, transfer func(Options) error) outcome {
	var mu sync.Mutex
	o := outcome{t: tree.t}
	s.Report = func(c Change) {
		mu.Lock()
		defer mu.Unlock()
		o.changes = append(o.changes, fmt.Sprint(c.Action, " ", c.Path))
	}
	o.err = transfer(Options{Sync: s})
	slices.Sort(o.changes)
	return o
}

func (tree savedTree) put(local string, s Sync) outcome {
	return tree.run(s, func(o Options) error { return PutTree(tree.t.Context(), tree.client, local, tree.name, o) })
}

func (tree savedTree) get(local string, s Sync) outcome {
	view, err := tree.client.View(tree.t.Context())
	must(tree.t, err)
	return tree.run(s, func(o Options) error { return GetTree(tree.t.Context(), tree.client, view, tree.name, local, o) })
}

func (tree savedTree) fetch() string {
	local := tree.t.TempDir()
	must(tree.t, tree.get(local, Sync{}).err)
	return local
}

func (o outcome) expectChanges(want ...string) {
	o.t.Helper()
	if !slices.Equal(o.changes, want) {
		o.t.Errorf("the changes are %q, and should be %q; the error is %v", o.changes, want, o.err)
	}
}

func (o outcome) expectAsPlanned(planned outcome) {
	o.t.Helper()
	o.expectChanges(planned.changes...)
	if (o.err == nil) != (planned.err == nil) {
		o.t.Errorf("it ended with %v, and its dry run with %v", o.err, planned.err)
	}
}

// writeFiles takes names and contents in turn, and gives all files and their folders one time.
func writeFiles(t testing.TB, top string, pairs ...string) {
	for pair := range slices.Chunk(pairs, 2) {
		local := filepath.Join(top, pair[0])
		must(t, os.MkdirAll(filepath.Dir(local), 0o755))
		must(t, os.WriteFile(local, []byte(pair[1]), 0o644))
		for ; len(local) >= len(top); local = filepath.Dir(local) {
			must(t, os.Chtimes(local, time.Time{}, time.Unix(1e9, 0)))
		}
	}
}

func newSavedTree(t *testing.T, pairs ...string) (_ *inproc.Cluster, _ savedTree, src string) {
	faketime.Parallel(t)
	lab := inproc.Start(t, 1, "alice", "bob")
	tree := savedTree{t, lab.Client("alice"), "/t"}
	src = t.TempDir()
	writeFiles(t, src, pairs...)
	must(t, tree.put(src, Sync{}).err)
	return lab, tree, src
}

func TestAnUnchangedTreeIsNotListedAndNoChangeIsMissed(t *testing.T) {
	faketime.Test(t, testAnUnchangedTreeIsNotListedAndNoChangeIsMissed)
}

func testAnUnchangedTreeIsNotListedAndNoChangeIsMissed(t *testing.T) {
	var pairs []string
	for i := range 200 {
		pairs = append(pairs, fmt.Sprintf("%d/%d/f", i/10, i%10), "old")
	}
	lab, tree, src := newSavedTree(t, pairs...)
	out, mirror := tree.fetch(), Sync{Delete: true}
	before, trips := tree.client.Status(), tree.client.Stats().RoundTrips.Load()
	tree.put(src, mirror).expectChanges()
	tree.get(out, mirror).expectChanges()
	after := tree.client.Status()
	trips = tree.client.Stats().RoundTrips.Load() - trips
	if after.ListingBytes != before.ListingBytes || after.ContentBytes != before.ContentBytes || trips > 50 {
		t.Errorf("221 directories took %d round trips, and the status went from %+v to %+v", trips, before, after)
	}

	// Neither a size nor a time shows these.
	writeFiles(t, out, "1/1/f", "bad")
	writeFiles(t, src, "2/2/f", "new")
	bob := lab.Client("bob")
	content, err := bob.Upload(t.Context(), "/t/3/3/f", strings.NewReader("bob"))
	must(t, err)
	_, err = bob.Apply(t.Context(), client.Write("/t/3/3/f", content, client.Attr{ModTime: new(time.Unix(1e9, 0))}))
	must(t, err)
	tree.get(out, mirror).expectChanges("replace 1/1/f", "replace 3/3/f")
	tree.put(src, mirror).expectChanges("replace 2/2/f", "replace 3/3/f")

	// Each kept listing is given the bytes of another.
	memos, _ := filepath.Glob(filepath.Join(lab.Home("alice"), "cache", "memos", "*"))
	for i := range memos[1:] {
		must(t, os.Rename(memos[i+1], memos[i]))
	}
	tree.get(out, mirror).expectChanges("replace 2/2/f", "replace 3/3/f")
}

func TestNothingIsDeletedAfterAnErrorInTheSource(t *testing.T) {
	faketime.Test(t, testNothingIsDeletedAfterAnErrorInTheSource)
}

func testNothingIsDeletedAfterAnErrorInTheSource(t *testing.T) {
	lab, tree, src := newSavedTree(t, "kept", "1", "old", "2")
	out := tree.fetch()
	must(t, os.Remove(src+"/old"))
	writeFiles(t, src, "home/key", "forkguard-private-key-")
	if o := tree.put(src, Sync{Delete: true}); o.err == nil || len(o.changes) > 0 {
		t.Errorf("a put that left out a folder gave %v, %v", o.changes, o.err)
	}
	exclude, _ := ParsePatterns([]string{"home/", "secret/"})
	tree.put(src, Sync{Delete: true, Exclude: exclude}).expectChanges("delete old")

	_, err := tree.client.Apply(t.Context(), client.Mkdir("/t/secret", client.Attr{}))
	must(t, err)
	must(t, tree.client.SetRule(t.Context(), client.Rule{Path: "/t/secret", Writers: []string{"alice"}, Readers: []string{"alice"}}))
	tree.client = lab.Client("bob")
	if o := tree.get(out, Sync{Delete: true}); o.err == nil || !exists(out+"/old") {
		t.Errorf("a get that left out a directory gave %v, %v", o.changes, o.err)
	}
	if o := tree.get(out, Sync{Delete: true, Exclude: exclude}); o.err != nil || exists(out+"/old") {
		t.Errorf("a get that excluded it gave %v, %v", o.changes, o.err)
	}
}

func TestAGetChangesNothingOutsideItsTargetAndDeletesNoKey(t *testing.T) {
	faketime.Test(t, testAGetChangesNothingOutsideItsTargetAndDeletesNoKey)
}

func testAGetChangesNothingOutsideItsTargetAndDeletesNoKey(t *testing.T) {
	_, tree, _ := newSavedTree(t, "dir/f", "saved", "file", "mine", "linked", "mine")
	out, outside := t.TempDir(), t.TempDir()
	writeFiles(t, outside, "f", "mine", "other", "mine")
	must(t, os.Chmod(outside+"/f", 0o600))
	key := "forkguard-private-key-1:" + strings.Repeat("0", 64)
	writeFiles(t, out, "extra/home/key", key, "extra/home/journal", "", "extra/backup", key, "closed/f", "")
	must(t, os.Chmod(out+"/closed", 0o555))
	for link, target := range map[string]string{"dir": outside, "extra/link": outside, "link": outside, "file": outside + "/f"} {
		must(t, os.Symlink(target, filepath.Join(out, link)))
	}
	must(t, os.Link(outside+"/f", out+"/linked"))
	before := describeTree(t, outside)
	planned := tree.get(out, Sync{Delete: true, DryRun: true})
	tree.get(out, Sync{Delete: true}).expectAsPlanned(planned)
	planned.expectChanges("attributes .", "create dir/f", "delete closed", "delete closed/f", "delete extra/link", "delete link",
		"replace dir", "replace file", "replace linked")
	expectTree(t, "outside", outside, before)
	if planned.err == nil || !exists(out+"/extra/home/journal") || !exists(out+"/extra/backup") {
		t.Errorf("keys were deleted, or kept in silence: %v", planned.err)
	}
}

func TestADryRunMakesNoTarget(t *testing.T) { faketime.Test(t, testADryRunMakesNoTarget) }

func testADryRunMakesNoTarget(t *testing.T) {
	_, tree, src := newSavedTree(t, "d/f", "1")
	out := t.TempDir() + "/new"
	tree.get(out+"/deep", Sync{DryRun: true, Delete: true}).expectChanges("create .", "create d", "create d/f")
	tree.name = "/new/deep"
	tree.put(src, Sync{DryRun: true, Delete: true}).expectChanges("create .", "create d", "create d/f")
	if _, err := tree.client.Stat(t.Context(), "/new"); err == nil || exists(out) {
		t.Error("a target was made")
	}
}
