package transfer

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// An interloper acts once, when a transfer has taken its view and meets its first file.
type interloper struct {
	unobserved
	act func()
}

func (i interloper) Found(int64) { i.act() }

func (tree savedTree) putBeside(local string, s Sync, act func()) error {
	return PutTree(tree.t.Context(), tree.client, local, tree.name, Options{Sync: s, Observer: interloper{act: sync.OnceFunc(act)}})
}

func (tree savedTree) expectFiles(want string) {
	tree.t.Helper()
	top := tree.fetch()
	var found []string
	must(tree.t, filepath.WalkDir(top, func(local string, e os.DirEntry, err error) error {
		if text, err := os.ReadFile(local); err == nil {
			found = append(found, local[len(top)+1:]+"="+string(text))
		}
		return err
	}))
	if got := strings.Join(found, " "); got != want {
		tree.t.Errorf("the tree holds %q, and should hold %q", got, want)
	}
}

func TestAPutLeavesAloneWhatAColleagueSavesMeanwhile(t *testing.T) {
	faketime.Test(t, testAPutLeavesAloneWhatAColleagueSavesMeanwhile)
}

func testAPutLeavesAloneWhatAColleagueSavesMeanwhile(t *testing.T) {
	lab, tree, src := newSavedTree(t, "extra", "old", "same", "old", "stale", "old", "updated", "old")
	must(t, os.Remove(filepath.Join(src, "extra")))
	must(t, os.Chmod(filepath.Join(src, "same"), 0o777))
	writeFiles(t, src, "new", "mine", "stale", "mine", "updated", "mine")
	bob := lab.Client("bob")
	save := func(names ...string) {
		for _, name := range names {
			if _, err := bob.WriteFile(t.Context(), "/t/"+name, []byte("bob")); err != nil {
				t.Error(err)
			}
		}
	}

	err := tree.putBeside(src, Sync{Update: true}, func() {
		save("new", "same", "updated")
		if _, err := bob.Apply(t.Context(), client.Write("/t/stale", nil, client.Attr{ModTime: new(time.Unix(1, 0))})); err != nil {
			t.Error(err)
		}
	})
	if err == nil || !strings.Contains(err.Error(), "left out 1 ") {
		t.Errorf("a put that could not set one mode ends with %v", err)
	}
	tree.expectFiles("extra=old new=bob same=bob stale=mine updated=bob")
	if info, err := bob.Stat(t.Context(), "/t/same"); err != nil || info.Mode.Perm() == 0o777 {
		t.Errorf("bob's file has mode %v: %v", info.Mode, err)
	}

	writeFiles(t, src, "further", "mine")
	if err := tree.putBeside(src, Sync{Update: true, Delete: true}, func() { save("extra") }); err == nil {
		t.Error("a put that could not delete a file succeeds")
	}
	tree.expectFiles("extra=bob further=mine new=bob same=bob stale=mine updated=bob")
}

func TestAPutDeletesEveryNameOfALinkedFile(t *testing.T) {
	faketime.Test(t, testAPutDeletesEveryNameOfALinkedFile)
}

func testAPutDeletesEveryNameOfALinkedFile(t *testing.T) {
	_, tree, src := newSavedTree(t, "a", "old", "kept", "old")
	_, err := tree.client.Apply(t.Context(), client.Link("/t/a", "/t/b"), client.Link("/t/a", "/t/c"))
	must(t, err)
	must(t, os.Remove(filepath.Join(src, "a")))
	must(t, tree.put(src, Sync{Delete: true}).err)
	tree.expectFiles("kept=old")
}

func TestAPutDeletesNothingIfADirectorysSuccessorIsRefused(t *testing.T) {
	faketime.Test(t, testAPutDeletesNothingIfADirectorysSuccessorIsRefused)
}

func testAPutDeletesNothingIfADirectorysSuccessorIsRefused(t *testing.T) {
	_, tree, _ := newSavedTree(t, "extra", "old", "large/f", "old", "small/f", "old")
	must(t, tree.client.SetQuotas(t.Context(), client.Usage{Bytes: 100}, "/t"))
	src := t.TempDir()
	writeFiles(t, src, "large", strings.Repeat("x", 200), "small", "new")
	if tree.put(src, Sync{Delete: true}).err == nil {
		t.Error("a put beyond the quota succeeds")
	}
	tree.expectFiles("extra=old large/f=old small/f=old")
}

func TestAGetDeletesNoFileThatIsSavedMeanwhile(t *testing.T) {
	faketime.Test(t, testAGetDeletesNoFileThatIsSavedMeanwhile)
}

func testAGetDeletesNoFileThatIsSavedMeanwhile(t *testing.T) {
	_, tree, _ := newSavedTree(t, "fetched", "old")
	out := t.TempDir()
	writeFiles(t, out, "edited", "old", "extra/edited", "old", "extra/idle", "old")
	must(t, os.Link(filepath.Join(out, "extra/idle"), filepath.Join(out, "extra/link")))
	saved := []string{"edited", "extra/edited", "extra/new"}
	edit := interloper{act: sync.OnceFunc(func() {
		for _, name := range saved {
			if err := os.WriteFile(filepath.Join(out, name), []byte("new"), 0o644); err != nil {
				t.Error(err)
			}
		}
	})}
	view, err := tree.client.View(t.Context())
	must(t, err)
	got := tree.run(Sync{Delete: true}, func(o Options) error {
		o.Observer = edit
		return GetTree(t.Context(), tree.client, view, tree.name, out, o)
	})
	got.expectChanges("create fetched", "delete extra/idle", "delete extra/link")
	if got.err == nil {
		t.Error("a get that could not delete a file succeeds")
	}
	for _, name := range saved {
		if text, err := os.ReadFile(filepath.Join(out, name)); string(text) != "new" {
			t.Errorf("%s holds %q: %v", name, text, err)
		}
	}
}

func TestAPutSetsADirectorysAttributesOnNothingElse(t *testing.T) {
	faketime.Test(t, testAPutSetsADirectorysAttributesOnNothingElse)
}

func testAPutSetsADirectorysAttributesOnNothingElse(t *testing.T) {
	lab, tree, src := newSavedTree(t, "closed/f", "old", "swapped/f", "old")
	writeFiles(t, src, "closed/f", "new", "new/f", "new", "swapped/f", "new")
	bob := lab.Client("bob")
	private := client.Attr{Mode: new(os.FileMode(0o700))}
	after := map[string][]client.Change{
		"closed/f":  {client.SetAttr("/t", private), client.SetAttr("/t/closed", private)},
		"new/f":     {client.RemoveAll("/t/new"), client.Write("/t/new", nil, private)},
		"swapped/f": {client.RemoveAll("/t/swapped"), client.Mkdir("/t/swapped", private)},
	}
	interfere := func(saved Change) {
		if changes := after[saved.Path]; changes != nil {
			if _, err := bob.Apply(t.Context(), changes...); err != nil {
				t.Error(err)
			}
		}
	}
	err := PutTree(t.Context(), tree.client, src, tree.name, Options{Sync: Sync{Report: interfere}})
	if err == nil || !strings.Contains(err.Error(), "left out 2 ") {
		t.Errorf("a put that lost two directories ends with %v", err)
	}
	for name, mayGetTime := range map[string]bool{"/t": true, "/t/closed": true, "/t/new": false, "/t/swapped": false} {
		info, err := bob.Stat(t.Context(), name)
		if err != nil || info.Mode.Perm() != 0o700 || !mayGetTime && info.ModTime.Unix() == 1e9 {
			t.Errorf("%s has mode %v and time %v: %v", name, info.Mode, info.ModTime, err)
		}
	}
}

func TestAPutDeletesNothingThatIsSavedInAnExtraDirectoryMeanwhile(t *testing.T) {
	faketime.Test(t, testAPutDeletesNothingThatIsSavedInAnExtraDirectoryMeanwhile)
}

func testAPutDeletesNothingThatIsSavedInAnExtraDirectoryMeanwhile(t *testing.T) {
	lab, tree, src := newSavedTree(t, "f", "old")
	bob := savedTree{t, lab.Client("bob"), tree.name}
	drafts := t.TempDir()
	writeFiles(t, drafts, "drafts/edited", "old", "drafts/idle", "old")
	must(t, bob.put(drafts, Sync{}).err)
	writeFiles(t, drafts, "drafts/edited", "bob", "drafts/new", "bob")
	var bobs error
	err := tree.putBeside(src, Sync{Delete: true}, func() { bobs = bob.put(drafts, Sync{}).err })
	if must(t, bobs); err == nil {
		t.Error("a put that could not delete a directory succeeds")
	}
	tree.expectFiles("drafts/edited=bob drafts/new=bob f=old")
}

func TestAnUpdateGivesNoOtherKindOfEntryTheNameOfAFileSavedMeanwhile(t *testing.T) {
	faketime.Test(t, testAnUpdateGivesNoOtherKindOfEntryTheNameOfAFileSavedMeanwhile)
}

func testAnUpdateGivesNoOtherKindOfEntryTheNameOfAFileSavedMeanwhile(t *testing.T) {
	lab, tree, _ := newSavedTree(t, "dir", "old")
	src := t.TempDir()
	writeFiles(t, src, "a", "mine", "dir/f", "mine")
	must(t, os.Symlink("a", filepath.Join(src, "link")))
	bob := lab.Client("bob")
	err := tree.putBeside(src, Sync{Update: true}, func() {
		for _, name := range []string{"/t/dir", "/t/link"} {
			if _, err := bob.WriteFile(t.Context(), name, []byte("bob")); err != nil {
				t.Error(err)
			}
		}
	})
	if err == nil {
		t.Error("a put that could not make two entries succeeds")
	}
	tree.expectFiles("a=mine dir=bob link=bob")
}

func TestAGetDeletesNothingThatIsSavedAheadOfItsWalk(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		_, tree, _ := newSavedTree(t, "a", "old", "z/kept", "old", "z/kind/inside", "old")
		out := t.TempDir()
		writeFiles(t, out, "z/kept", "old", "z/edited", "old", "z/kind", "old")
		saved := []string{"z/edited", "z/new", "z/kind"}
		must(t, os.Chtimes(out, time.Time{}, time.Unix(1, 0)))
		var once sync.Once
		view, err := tree.client.View(t.Context())
		must(t, err)
		options := Options{Sync: Sync{Delete: true, Report: func(Change) { // The first is of the top, which has another time.
			once.Do(func() {
				for _, name := range saved {
					if err := os.WriteFile(filepath.Join(out, name), []byte("newer"), 0o644); err != nil {
						t.Error(err)
					}
				}
			})
		}}}
		if GetTree(t.Context(), tree.client, view, tree.name, out, options) == nil {
			t.Error("a get that could not delete a file succeeds")
		}
		for _, name := range saved {
			if text, err := os.ReadFile(filepath.Join(out, name)); string(text) != "newer" {
				t.Errorf("%s holds %q: %v", name, text, err)
			}
		}
	})
}
