//go:build linux

package vfs

import (
	"errors"
	"fmt"
	"math"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

func TestAFileIsTracedWhereverItIsMoved(t *testing.T) {
	mkdir := func(at string) client.Change { return client.Mkdir(at, client.Attr{}) }
	for name, c := range map[string]struct {
		changes []client.Change
		want    string
	}{
		"moved":    {[]client.Change{client.Rename("/lock", "/far/7/file")}, "/far/7/file"},
		"new dir":  {[]client.Change{mkdir("/far/7/a"), mkdir("/far/7/a/b"), client.Rename("/lock", "/far/7/a/b/c")}, "/far/7/a/b/c"},
		"onto one": {[]client.Change{client.Rename("/lock", "/far/twin")}, "/far/twin"},
		"linked":   {[]client.Change{client.Link("/lock", "/far/7/link"), client.Unlink("/lock")}, "/far/7/link"},
		"removed":  {[]client.Change{client.Unlink("/lock")}, ""},
		"replaced": {[]client.Change{client.Rename("/far/twin", "/lock")}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			b := newLockBench(t)
			tree := []client.Change{mkdir("/far"), client.Write("/far/twin", nil, client.Attr{ModTime: &b.file.info.ModTime})}
			for i := range 100 {
				tree = append(tree, mkdir(fmt.Sprint("/far/", i)))
			}
			b.applyAsBob(tree...)
			b.check(b.fs.locker.showNewest(t.Context(), b.file))
			b.applyAsBob(c.changes...)
			at, err := b.relocate(b.file)
			if at != c.want || err != nil {
				t.Fatalf("the file is at %q, %v; want %q", at, err, c.want)
			}
		})
	}
}

func TestAFileIsTracedToANameThatItHadBefore(t *testing.T) {
	b := newLockBench(t)
	b.applyAsBob(client.Mkdir("/dir", client.Attr{}), client.Link("/lock", "/dir/link"))
	b.check(b.fs.locker.showNewest(t.Context(), b.file))
	b.applyAsBob(client.Unlink("/lock"))
	if at, err := b.relocate(b.file); at != "/dir/link" {
		t.Fatalf("the file is at %q, %v", at, err)
	}
}

func TestAnAppendToAFileThatCannotBeTracedFails(t *testing.T) {
	b := newLockBench(t)
	request := Request{Node: b.file.id}
	handle := b.open()
	b.loseTrail(b.file)
	b.applyAsBob(client.Mkdir("/dir", client.Attr{}), client.Rename("/lock", "/dir/log"))
	_, status := b.fs.Write(&WriteRequest{Request: request, Handle: handle, Flags: syscall.O_APPEND}, []byte("line"))
	if status == 0 {
		status = b.fs.Fsync(&HandleRequest{Request: request, Handle: handle})
	}
	if status != syscall.ESTALE {
		t.Fatalf("the append ended with %v", status)
	}
}

// relocate returns the path that n has now, which is empty if it is proved to be removed.
func (b lockBench) relocate(n *node) (string, error) {
	err := b.fs.reader.relocate(b.Context(), n, b.fs.table.pathOf(n))
	if err == nil {
		return b.fs.table.pathOf(n), nil
	}
	if meta.IsMissing(err) {
		return "", nil
	}
	return "", err
}

// loseTrail has the servers find no trace of n, as if they had dropped that history.
func (b lockBench) loseTrail(n *node) (restore func()) {
	b.fs.mu.Lock()
	defer b.fs.mu.Unlock()
	seen := n.seen
	n.seen.Path = "/nowhere"
	n.seen.Epoch = math.MaxUint64
	return func() {
		b.fs.mu.Lock()
		defer b.fs.mu.Unlock()
		n.seen = seen
	}
}

func (b lockBench) applyAsBob(changes ...client.Change) {
	b.Helper()
	_, err := b.cluster.Client("bob").Apply(b.Context(), changes...)
	b.check(err)
}

// Only an empty directory can become protected, so its files are moved out first.
func TestAFileIsTracedOutOfADirectoryThatWasThenProtected(t *testing.T) {
	b := newLockBench(t)
	b.applyAsBob(client.Mkdir("/dir", client.Attr{}), client.Rename("/lock", "/dir/log"))
	b.check(b.fs.locker.showNewest(t.Context(), b.file))
	b.applyAsBob(client.Rename("/dir/log", "/log"))
	b.check(b.cluster.Client("alice").SetRule(t.Context(), client.Rule{Path: "/dir", Writers: []string{"alice"}, Protected: true}))
	if at, err := b.relocate(b.file); at != "/log" {
		t.Fatalf("the file is at %q, %v", at, err)
	}
}

// newEnclosedBench has the directories /open and /other, and /ruled with a rule. Each holds a file.
func newEnclosedBench(t *testing.T, rule client.Rule) lockBench {
	b := newLockBench(t)
	alice := b.cluster.Client("alice")
	for _, dir := range []string{"/open", "/other", "/ruled"} {
		b.applyAsBob(client.Mkdir(dir, client.Attr{}))
	}
	rule.Path = "/ruled"
	rule.Writers = []string{"alice", "bob"}
	b.check(alice.SetRule(t.Context(), rule))
	for _, dir := range []string{"/open", "/ruled"} {
		_, err := alice.WriteFile(t.Context(), dir+"/file", nil)
		b.check(err)
	}
	return b
}

func (b lockBench) walk(names ...string) *node {
	b.Helper()
	n := b.fs.table.nodes[Root]
	for _, name := range names {
		var err error
		n, err = b.fs.names.lookup(b.Context(), 0, n, name)
		b.check(err)
	}
	return n
}

// The servers and two users can give their own entry any ID, and say that the mount's has moved there.
// impersonate gives the mount's node their entry's ID and trail, which comes to the same.
func (b lockBench) impersonate(n *node, id uint64, at string) {
	b.fs.table.dismiss(n)
	n.info.ID = id
	n.seen.Path = at
	b.fs.table.enrol(n)
}

func TestAPrivateFileIsNotTakenForAPublicOneWithItsID(t *testing.T) {
	twin := func(t *testing.T) (lockBench, *node) {
		b := newEnclosedBench(t, client.Rule{Readers: []string{"alice", "bob"}})
		private := b.walk("ruled", "file")
		public, err := b.cluster.Client("bob").Stat(t.Context(), "/open/file")
		b.check(err)
		private.info.Version = public.Version
		b.impersonate(private, public.ID, "/open/file")
		return b, private
	}
	t.Run("by a search", func(t *testing.T) {
		b, private := twin(t)
		if at, _ := b.relocate(private); at != "" {
			t.Errorf("it would be saved as %s", at)
		}
	})
	t.Run("by a lookup", func(t *testing.T) {
		b, private := twin(t)
		if b.walk("open", "file") == private {
			t.Errorf("it would be saved as %s", private.path())
		}
	})
}

func TestAPrivateFileIsTracedWithinItsZone(t *testing.T) {
	b := newEnclosedBench(t, client.Rule{Readers: []string{"alice", "bob"}})
	private := b.walk("ruled", "file")
	b.applyAsBob(client.Rename("/ruled/file", "/ruled/moved"))
	if at, err := b.relocate(private); at != "/ruled/moved" {
		t.Errorf("the file is at %q, %v", at, err)
	}
}

func TestAFileThatIsMadeAsItsDirectoryGetsReadersKnowsItsZone(t *testing.T) {
	makeFileAsRuleIsSet(t, client.Rule{Readers: []string{"alice", "bob"}})
}

func TestAFileThatIsMadeAsItsDirectoryBecomesProtectedKnowsItsChain(t *testing.T) {
	makeFileAsRuleIsSet(t, client.Rule{Protected: true})
}

func makeFileAsRuleIsSet(t *testing.T, rule client.Rule) {
	b := newEnclosedBench(t, client.Rule{})
	ctx := t.Context()
	dir := b.walk("other")
	info, err := b.fs.names.newInfo(ctx, Caller{}, dir, "new", 0o644)
	b.check(err)
	rule.Path = "/other"
	rule.Writers = []string{"alice", "bob"}
	b.check(b.cluster.Client("alice").SetRule(ctx, rule))
	b.check(b.fs.names.make(ctx, dir, info, new(Entry)))
	n := dir.children["new"]
	b.applyAsBob(client.Rename("/other/new", "/other/moved"))
	if b.walk("other", "moved") != n {
		t.Error("the file has got a second node")
	}
}

func TestANewFileFollowsADirectoryThatHasLostItsReaders(t *testing.T) {
	b := newEnclosedBench(t, client.Rule{Readers: []string{"alice", "bob"}})
	ctx := t.Context()
	b.applyAsBob(client.Remove("/ruled/file"))
	dir := b.walk("ruled")
	info, err := b.fs.names.newInfo(ctx, Caller{}, dir, "new", 0o644)
	b.check(err)
	n := newNode(0, info)
	n.isNew = true
	b.fs.table.register(n, dir, "new")
	b.check(b.cluster.Client("alice").RemoveRule(ctx, "/ruled"))
	b.applyAsBob(client.Rename("/ruled", "/old"), client.Mkdir("/ruled", client.Attr{}))
	if _, err := b.relocate(dir); n.path() != "/old/new" {
		t.Errorf("it would be saved as %s: %v", n.path(), err)
	}
}

func TestARemovedPrivateFileIsNotTakenForAPublicOneOnceItsRuleIsGone(t *testing.T) {
	b := newEnclosedBench(t, client.Rule{Readers: []string{"alice", "bob"}})
	private := b.walk("ruled", "file")
	b.impersonate(private, b.walk("open", "file").info.ID, "/open/file")
	b.applyAsBob(client.Remove("/ruled/file"))
	b.check(b.cluster.Client("alice").RemoveRule(t.Context(), "/ruled"))
	if at, _ := b.relocate(private); at != "" {
		t.Errorf("it would be saved as %s", at)
	}
}

// Lying servers can keep a file with the right ID at the old path, or lead a new file to a directory of theirs.
func TestAPrivateFileIsSavedNowhereOnceItsRuleIsGone(t *testing.T) {
	b := newEnclosedBench(t, client.Rule{Readers: []string{"alice", "bob"}})
	ctx := t.Context()
	private := b.walk("ruled", "file")
	b.applyAsBob(client.Remove("/ruled/file"))
	b.check(b.cluster.Client("alice").RemoveRule(ctx, "/ruled"))
	forged, err := b.cluster.Client("bob").WriteFile(ctx, "/ruled/file", nil)
	b.check(err)
	private.info.ID = forged.Version(0)
	b.fs.reader.learnEnclosure(ctx, private, "/ruled/file") // as if the answer to its first save had been held back
	private.begin(b.fs.versions.newDraft(private))
	private.draft.replaces = &client.Info{Version: forged.Version(0)}
	if _, err := b.fs.saver.commit(ctx, private, nil, client.Attr{}); !errors.Is(err, client.ErrPermission) {
		t.Errorf("its save gave %v", err)
	}
}
