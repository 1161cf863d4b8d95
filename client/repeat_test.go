package client_test

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// perform saves each of some steps, such as "write f text; mv f g", in /docs.
func (u user) perform(steps string) {
	u.t.Helper()
	for step := range strings.SplitSeq(steps, ";") {
		u.ok(u.take(step))
	}
}

// take saves one such step.
func (u user) take(step string) error {
	words := append(strings.Fields(step), "", "", "")
	name, other := path.Join("/docs", words[1]), path.Join("/docs", words[2])
	everyone := who(client.Everyone)
	switch words[0] {
	case "unrecorded":
		if err := u.take(strings.Join(words[1:], " ")); err != nil {
			return err
		}
		return u.UnrecordLastSave()
	case "older-record":
		return u.ForgetPositions()
	case "all-at-once":
		return u.GiveSavesOneTime()
	case "write":
		return u.try(u.file(name, words[2]))
	case "large": // which the device does not keep, and which is lost with the servers
		_, err := u.WriteFile(u.ctx, name, largeBytes(words[2]+"*"))
		return err
	case "create":
		return u.try(client.Check("/docs"), u.file(name, words[2]).IfAbsent())
	case "symlink":
		return u.try(client.Symlink(name, words[2], none))
	case "cp":
		info, err := u.Stat(u.ctx, name)
		if err != nil {
			return err
		}
		return u.try(client.Recreate(other, info))
	case "mkdir":
		return u.try(client.Mkdir(name, none))
	case "chmod":
		return u.try(client.SetAttr(name, client.Attr{Mode: new(fs.FileMode(0o700))}))
	case "mv":
		return u.try(client.Rename(name, other))
	case "mv-n":
		return u.try(client.RenameNoReplace(name, other))
	case "ln":
		return u.try(client.Link(name, other))
	case "rm":
		return u.try(client.Remove(name))
	case "rm-r":
		return u.try(client.RemoveAll(name))
	case "lock":
		return u.SetRule(u.ctx, client.Rule{Path: name, Writers: who("alice")})
	case "unlock":
		return u.RemoveRule(u.ctx, name)
	case "zone":
		return u.SetRule(u.ctx, client.Rule{Path: name, Writers: everyone, Readers: everyone})
	case "protect":
		return u.SetRule(u.ctx, client.Rule{Path: name, Writers: who("alice", "carol", "dave"), Protected: true})
	}
	return nil
}

// largeBytes pads a text with zeros, which texts leaves out.
func largeBytes(text string) []byte { return append([]byte(text), make([]byte, 100<<10)...) }

// texts maps the paths below a directory to a file's text or a symlink's target, and to isDir.
func (u user) texts(root string) model {
	u.t.Helper()
	found := model{}
	_, entries, err := u.ReadDir(u.ctx, root)
	u.ok(err)
	for _, entry := range entries {
		name := path.Join(root, entry.Name)
		switch {
		case entry.IsDir():
			found[name] = isDir
			maps.Copy(found, u.texts(name))
		case entry.Target != "":
			found[name] = entry.Target
		default:
			text, _, err := u.ReadFile(u.ctx, name)
			u.ok(err)
			found[name] = strings.TrimRight(string(text), "\x00")
		}
	}
	return found
}

// contents describes all that is below a directory, as in "dir/ dir/f=text".
func (u user) contents(root string) string { return u.texts(root).describe(root) }

func (m model) describe(root string) string {
	var found []string
	for name, text := range m {
		short := strings.TrimPrefix(name, root+"/")
		if text == isDir {
			found = append(found, short+"/")
		} else {
			found = append(found, short+"="+text)
		}
	}
	slices.Sort(found)
	return strings.Join(found, " ")
}

// A cutOffCase is a history that splits. Dave's steps are cut off, and so are those
// that Alice took just before them. She takes others on the history that goes on.
type cutOffCase struct {
	common, aliceCut, daveCut, since string

	want string
	left int // how many of Dave's changes are not made again
}

// recovered returns Dave once he has left the history that was cut off.
func (c cutOffCase) recovered(t *testing.T) user { return c.split(t).dave }

// split plays the case up to Dave's recovery.
func (c cutOffCase) split(t *testing.T) *theft {
	th := newTheft(t)
	th.alice.perform(c.common)
	th.rollBack(func() {
		th.alice.perform(c.aliceCut)
		as(t, th.Cluster, "dave").perform(c.daveCut)
	})
	th.alice.ok(th.alice.resume())
	th.alice.perform(c.since)
	fixture.Must(th.dave.Recover(th.dave.ctx))
	return th
}

func TestSavingAgainLosesNobodysWork(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for name, c := range map[string]cutOffCase{
		"names that others have taken": {
			daveCut: "write x dave; write y one; write y two; write z one; rm z; mkdir w",
			since:   "mkdir x; write y new; write z new; write w new",
			want:    "w.cut-off/ w=new x.cut-off=dave x/ y.cut-off=two y=new z=new",
		},
		"removals": {
			common:  "write gone 0; write both 0; write newer 0; write bare 0; mkdir d; write d/f 0",
			daveCut: "rm newer; chmod bare; rm-r d; rm both; rm gone",
			since:   "write newer new; rm both; rm bare; write d/f new",
			want:    "d/ d/f=new newer=new",
		},
		"a copy that cannot be saved": {
			common:  "write f old; write g other; write h 0; mkdir locked",
			daveCut: "write locked/copy old; write f dave; write g dave; rm h",
			since:   "lock locked",
			want:    "f=old g=other h=0 locked/", left: 4,
		},
		"a move that cannot be made": {
			common:  "mkdir d; write d/f 0; mkdir locked",
			daveCut: "mv d locked/d; mkdir d; write d/f dave",
			since:   "lock locked",
			want:    "d/ d/f=0 locked/", left: 3,
		},
		"a file that cannot be moved": {
			common: "write f 0; mkdir locked", daveCut: "mv f locked/f; write f dave", since: "lock locked",
			want: "f=0 locked/", left: 2,
		},
		"a name that is moved twice": {
			common: "write f 0", daveCut: "mv f g; write f dave; mv f h; write g again", since: "write f new",
			want: "f=new g=again h=dave",
		},
		"a directory that moves": {
			common:  "mkdir d; write d/f 0; write d/g 0; write dd 0",
			daveCut: "mv d e; write e/f dave; rm e/g; mkdir d; write d/f again; write dd dave",
			want:    "d/ d/f=again dd=dave e/ e/f=dave",
		},
		"a directory that would replace a new one": {
			common: "mkdir d", daveCut: "mv d e", since: "mkdir e",
			want: "e/",
		},
		"a directory that has changed": {
			common: "mkdir d; write d/f 0", daveCut: "mv d e", since: "chmod d",
			want: "e/ e/f=0",
		},
		"a source that has changed": {
			common: "write f 0", daveCut: "mv f g", since: "write f new",
			want: "f=new g=0",
		},
		"a source that is now in another zone": {
			common: "write f 0; mkdir z", daveCut: "mv f z/f", since: "zone z; write f new",
			want: "f=new z/ z/f=0",
		},
		"a directory with newer work in it": {
			common: "mkdir d; mkdir d/sub; write d/sub/f 0", daveCut: "mkdir new; write new/f dave; mv d old; mv new d", since: "write d/sub/f new",
			want: "d/ d/f=dave d/sub/ d/sub/f=new old/ old/sub/ old/sub/f=0",
		},
		"a write through a link that is then removed": {
			common: "write keep 0; ln keep f", daveCut: "write f dave; mv f g; rm g", since: "write keep new",
			want: "f=new g.cut-off=dave keep=new",
		},
		"a write through a link whose name is removed and used again": {
			common: "write keep 0; ln keep f", daveCut: "write f dave; rm f; write f two; write f three", since: "write keep new",
			want: "f.cut-off-2=dave f.cut-off=three f=new keep=new",
		},
		"the same, where the write has got the name": {
			common: "write keep 0; ln keep f", daveCut: "write f dave; rm f; write f two; write f three", since: "rm f",
			want: "f.cut-off=dave f=three keep=0",
		},
		"the same, where its directory is removed": {
			common: "write keep 0; mkdir d; ln keep d/f", daveCut: "write d/f dave; rm-r d; mkdir d; write d/f two", since: "rm d/f",
			want: "d/ d/f=two f.cut-off=dave keep=0",
		},
		"renames onto links, of files that have changed": {
			common:  "write keep 0; ln keep f; write g 1; write twin 2; ln twin h; write i 3",
			daveCut: "write keep dave; mv g f; mv i h", since: "write g new; write i new",
			want: "f=1 g=new h=3 i=new keep=dave twin=2",
		},
		"links that are removed after a rename": {
			common:  "write keep 0; ln keep f; write twin 1; ln twin g; mkdir d",
			daveCut: "mv d e; write f dave; rm f; write f two; rm g; write g three", since: "write d/new new",
			want: "d/ d/new=new e/ f=two g=three keep=dave twin=1",
		},
		"a link that is renamed onto another": {
			common:  "write keep 0; ln keep f; write twin 1; ln twin g; mkdir d",
			daveCut: "mv d e; mv f g; write f two; write g three", since: "write d/new new",
			want: "d/ d/new=new e/ f=two g=three keep=three twin=1",
		},
		"a write through a link that is then replaced": {
			common: "write keep 0; ln keep f", daveCut: "write f dave; write g other; mv g f", since: "rm f",
			want: "f.cut-off=dave f=other keep=0",
		},
		"a write through a link that still holds": {
			common: "write keep 0; ln keep f", daveCut: "write f dave; rm f; write f again; rm f",
			want: "keep=dave",
		},
		"a link in a directory that is removed": {
			common: "write keep 0; mkdir d; ln keep d/f", daveCut: "write keep dave; rm-r d; mkdir d; write d/f two",
			want: "d/ d/f=two keep=dave",
		},
		"a link that a colleague has moved to a name that is then written": {
			common: "write keep 0; ln keep f", daveCut: "write keep dave; write g other", since: "mv f g",
			want: "g.cut-off=other g=dave keep=dave",
		},
		"the same, where that name is written twice": {
			common: "write keep 0; ln keep f", daveCut: "write g first; write keep dave; write g other", since: "mv f g",
			want: "g.cut-off=other g=dave keep=dave",
		},
		"a link that a colleague has made": {
			common: "write f 0", daveCut: "write f dave; write g other", since: "ln f g",
			want: "f=dave g.cut-off=other g=0",
		},
		"a write through a link whose other name a colleague has replaced": {
			common: "write keep 0; ln keep f", daveCut: "write f dave; rm f", since: "write new new; mv new keep",
			want: "f.cut-off=dave keep=new",
		},
		"a rename between two names of a file, which changed nothing": {
			common: "write keep 0; ln keep f", daveCut: "mv keep f; rm f", since: "rm f",
			want: "keep=0",
		},
		"a link that was made and written through": {
			common: "write f 0", daveCut: "ln f g; write g dave; rm g; write g two",
			want: "f=dave g=two",
		},
		"the same, where a colleague has taken the link's name": {
			common: "write f 0", daveCut: "ln f g; write g dave; rm g", since: "write g new",
			want: "f=dave g=new",
		},
		"a write through a link that a symlink then replaces": {
			common: "write keep 0; ln keep f", daveCut: "write f dave; symlink f target", since: "rm f",
			want: "f.cut-off=dave f=target keep=0",
		},
		"the same, where the write has gone beside the name": {
			common: "write keep 0; ln keep f", daveCut: "write f dave; symlink f target", since: "write keep new",
			want: "f.cut-off-2=dave f.cut-off=target f=new keep=new",
		},
		"a symlink that replaces a link, and is renamed onto its other name": {
			common: "write keep 0; ln keep f", daveCut: "symlink f one; mv f keep; symlink f two",
			want: "f=two keep=one",
		},
		"the same, where a colleague has saved the file": {
			common: "write keep 0; ln keep f", daveCut: "symlink f one; mv f keep; symlink f two", since: "write keep new",
			want: "f.cut-off=two f=new keep.cut-off=one keep=new",
		},
		"a link whose removal is not recorded": {
			common: "write keep 0; ln keep f", daveCut: "unrecorded rm f; write f one; write keep two",
			want: "f.cut-off=0 f=two keep.cut-off=one keep=two",
		},
		"a link that still holds after a gap": {
			common: "write keep 0; ln keep f", daveCut: "unrecorded mkdir d; write f one; write f two",
			want: "f.cut-off=0 f=two keep=two",
		},
		"a link that is not recorded": {
			common: "write f 0", daveCut: "unrecorded ln f keep; write f one; symlink f target",
			want: "f.cut-off-2=one f.cut-off=0 f=target",
		},
		"a link that a colleague had removed": {
			common: "write keep 0; ln keep f", aliceCut: "rm f", daveCut: "write f one; write keep two",
			want: "f.cut-off=0 f=two keep.cut-off=one keep=two",
		},
		"a rename between two names that a colleague had parted": {
			common: "write keep 0; ln keep f", aliceCut: "rm f", daveCut: "write f one; mv f keep; write f two",
			want: "f=two keep.cut-off-2=one keep.cut-off=0 keep=one",
		},
		"a colleague's link to a file that is written twice and then replaced": {
			common: "write f 0", aliceCut: "ln f g", daveCut: "write f one; write f two; write new three; mv new f",
			want: "f.cut-off-2=two f.cut-off=0 f=three",
		},
		"a colleague who had changed no names": {
			common: "write f 0", aliceCut: "write g 1; mkdir d", daveCut: "write f one; write new two; mv new f; write h three; rm h",
			want: "f=two",
		},
		"a rewrite whose contents are lost": {
			common: "write f 0", daveCut: "write f; large f", want: "f=0", left: 2,
		},
		"the same, after a whole save": {
			common: "write f 0", daveCut: "write f one; write f; large f", want: "f=one", left: 2,
		},
		"the same, before a whole save": {
			common: "write f 0", daveCut: "write f; large f; write f two", want: "f=two",
		},
		"a removal that made way for lost contents": {
			common: "write f 0; write g 1", daveCut: "rm f; rm g; large f; large new; mv new g", want: "f=0 g=1", left: 5,
		},
		"the same, where they come with their directory": {
			common: "mkdir d; write d/f 0; mkdir new", daveCut: "rm d/f; rm d; large new/f; mv new d", want: "d/ d/f=0 new/", left: 4,
		},
		"a file that moves between its truncation and its lost contents": {
			common: "mkdir d; write d/f 0", daveCut: "write d/f; mv d e; large e/f", want: "d/ d/f=0", left: 3,
		},
		"files in place of those that a colleague had moved": {
			common: "write f 0; write g 1; write h 2; write i 3", aliceCut: "mv f f1; mv g g1; mv h h1; write f draft",
			daveCut: "write g dave; mv i h; rm f", want: "f.cut-off=0 g.cut-off=1 g=dave h.cut-off=2 h=3",
		},
		"files that a colleague may have copied": {
			common: "write f 0; write g 1", aliceCut: "large copy", daveCut: "write g dave; rm f", want: "f.cut-off=0 g.cut-off=1 g=dave",
		},
		"names that a colleague had freed": {
			common:   "write a 0; write b 0; write c 0; write s 1; write t 2; write l 0; ln l twin; mkdir d; write d/f 0; mkdir e",
			aliceCut: "rm a; rm b; rm c; rm l; rm-r d; rm e",
			daveCut:  "create a dave; mv-n s b; ln t c; create l dave; mkdir d; write d/f dave; write e dave",
			want:     "a.cut-off=0 a=dave b.cut-off=0 b=1 c.cut-off=0 c=2 d.cut-off/ d.cut-off/f=0 d/ d/f=dave e=dave l=dave t=2 twin=0",
		},
	} {
		faketime.Run(t, name, c.check)
	}
}

func (c cutOffCase) check(t *testing.T) {
	dave := c.recovered(t)
	left := dave.saveAgain()
	if got := dave.contents("/docs"); got != c.want || left != c.left {
		t.Errorf("got  %s, with %d left\nwant %s, with %d", got, left, c.want, c.left)
	}
}

func TestSavingAgainASecondTimeRemovesNothingThatWasSavedAfterTheRemoval(t *testing.T) {
	faketime.Test(t, testSavingAgainASecondTimeRemovesNothingThatWasSavedAfterTheRemoval)
}

func testSavingAgainASecondTimeRemovesNothingThatWasSavedAfterTheRemoval(t *testing.T) {
	dave := cutOffCase{common: "write keep 0; ln keep f", daveCut: "write f dave; rm f; write f two", since: "rm f"}.recovered(t)
	for range 2 {
		if left, got := dave.saveAgain(), dave.contents("/docs"); got != "f.cut-off=dave f=two keep=0" || left != 0 {
			t.Errorf("got %s, with %d left", got, left)
		}
	}
}

// The first run stops before the link or the rename.
func TestSavingAgainASecondTimeBringsAWriteToItsOtherNames(t *testing.T) {
	t.Parallel()
	for _, naming := range []string{"ln keep g", "mv f g"} {
		faketime.Run(t, naming, func(t *testing.T) {
			th := cutOffCase{
				common: "mkdir d; write keep 0; ln keep f", daveCut: "write d/f 1; " + naming + "; write g dave; rm g", since: "lock d",
			}.split(t)
			th.dave.saveAgain()
			th.alice.perform("unlock d")
			if left, got := th.dave.saveAgain(), th.dave.contents("/docs"); !strings.Contains(got, "keep=dave") || left != 0 {
				t.Errorf("got %s, with %d left", got, left)
			}
		})
	}
}

func TestSavingAgainRemovesATreeWhoseDirectoryThenMoved(t *testing.T) {
	faketime.Test(t, cutOffCase{common: "mkdir p; mkdir p/d; write p/d/f 0", daveCut: "rm-r p/d; mv p q; mv q r", want: "r/"}.check)
}

// Dave's device has not heard of the rule's removal when it begins, nor of its return.
func TestSavingAgainShowsNothingPrivateOnceItsRuleIsRemoved(t *testing.T) {
	t.Parallel()
	for _, c := range []cutOffCase{
		{daveCut: "write p/f secret", want: "p/ p/f=secret"},
		{common: "mkdir p/secret", daveCut: "write p/secret/f 1", since: "rm p/secret", want: "p/ p/secret/ p/secret/f=1"},
	} {
		faketime.Run(t, c.daveCut, func(t *testing.T) {
			th := newTheft(t)
			alice := th.alice
			private := client.Rule{Path: "/docs/p", Writers: who("alice", "dave"), Readers: who("alice", "dave")}
			alice.perform("mkdir p")
			alice.ok(alice.SetRule(alice.ctx, private))
			alice.perform(c.common)
			th.rollBack(func() { as(t, th.Cluster, "dave").perform(c.daveCut) })
			alice.ok(alice.resume())
			fixture.Must(th.dave.Recover(th.dave.ctx))
			alice.perform(c.since + "; unlock p")

			left := th.dave.saveAgain()
			if got := as(t, th.Cluster, "carol").contents("/docs"); got != "p/" || left != 1 {
				t.Fatalf("Carol reads %s, and %d are left", got, left)
			}
			alice.ok(alice.SetRule(alice.ctx, private))
			if left, got := th.dave.saveAgain(), th.dave.contents("/docs"); got != c.want || left != 0 {
				t.Errorf("with the rule set again, got %s, with %d left", got, left)
			}
		})
	}
}

// Dave hears of the rule only with his last read, and may be none of its readers.
func TestSavingAgainShowsNothingThatWasLaterMadePrivate(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ daveCut, reader, want string }{
		{"write p/f secret", "dave", "open=1 p/ p/f=secret"},
		{"write p/f secret", "alice", "open=1 p/"},
		{"write p/new secret; mv p/new p/f", "dave", "open=1 p/ p/f=secret"},
		{"write f secret; mv f p/f", "dave", "open=1 p/ p/f=secret"},
		{"mkdir d; write d/f secret; mv d e; mv e/f p/f; rm e", "dave", "open=1 p/ p/f=secret"},
	} {
		faketime.Run(t, c.daveCut+" for "+c.reader, func(t *testing.T) {
			th := newTheft(t)
			alice := th.alice
			th.rollBack(func() {
				as(t, th.Cluster, "dave").perform("write open 1; mkdir p; " + c.daveCut)
				alice.makePrivate("/docs/p", "alice", c.reader)
			})
			survey := fixture.Must(alice.Survey(alice.ctx, quiet))
			fixture.Must(alice.Resume(client.AcceptLostRules(alice.ctx), survey.Head, quiet))
			fixture.Must(th.dave.Recover(th.dave.ctx))
			left := th.dave.saveAgain()
			if got := as(t, th.Cluster, "carol").contents("/docs"); got != "open=1 p/" || left == 0 {
				t.Fatalf("Carol reads %s, and %d are left", got, left)
			}
			alice.makePrivate("/docs/p", "alice", c.reader)
			if _, got := th.dave.saveAgain(), alice.contents("/docs"); got != c.want {
				t.Errorf("with the rule set again, got %s", got)
			}
		})
	}
}

// Dave last saw g with his text. Nothing tells him that f had that other name.
func TestSavingAgainKeepsAWriteThroughALinkThatAColleagueMadeOnTheCutOffSide(t *testing.T) {
	faketime.Test(t, testSavingAgainKeepsAWriteThroughALinkThatAColleagueMadeOnTheCutOffSide)
}

func testSavingAgainKeepsAWriteThroughALinkThatAColleagueMadeOnTheCutOffSide(t *testing.T) {
	cutOffCase{common: "write f 0", aliceCut: "ln f g", daveCut: "write f dave; rm f"}.mustKeep(t, "dave")
}

// Dave last saw keep with its old text. Nothing tells him that his f was a new file.
func TestSavingAgainKeepsAFileWhoseLinkAColleagueRemovedOnTheCutOffSide(t *testing.T) {
	faketime.Test(t, testSavingAgainKeepsAFileWhoseLinkAColleagueRemovedOnTheCutOffSide)
}

func testSavingAgainKeepsAFileWhoseLinkAColleagueRemovedOnTheCutOffSide(t *testing.T) {
	cutOffCase{common: "write keep 0; ln keep f", aliceCut: "rm f", daveCut: "write f dave"}.mustKeep(t, "0")
}

func TestSavingAgainKeepsAWriteThroughAColleaguesLinkThatAnOlderForkguardRecorded(t *testing.T) {
	faketime.Test(t, testSavingAgainKeepsAWriteThroughAColleaguesLinkThatAnOlderForkguardRecorded)
}

func testSavingAgainKeepsAWriteThroughAColleaguesLinkThatAnOlderForkguardRecorded(t *testing.T) {
	cutOffCase{common: "write f 0", aliceCut: "ln f g", daveCut: "write f dave; rm f; older-record"}.mustKeep(t, "dave")
}

func TestSavingAgainKeepsASaveThatACopyOfTheHomeMovedBeforeTheNext(t *testing.T) {
	skip.Slow(t)
	th := newTheft(t)
	as(t, th.Cluster, "dave").perform("mkdir d")
	copyHome(t, th.Cluster, "dave", "copy")
	th.rollBack(func() {
		dave := as(t, th.Cluster, "dave")
		dave.perform("write f one")
		as(t, th.Cluster, "copy").perform("mv f g")
		th.CloseClient("copy")
		dave.perform("write f two")
	})
	th.alice.ok(th.alice.resume())
	fixture.Must(th.dave.Recover(th.dave.ctx))
	if left, got := th.dave.saveAgain(), th.dave.contents("/docs"); got != "d/ f.cut-off=one f=two" || left != 0 {
		t.Errorf("got %s, with %d left", got, left)
	}
}

// By the clocks, Dave's symlink is older than Alice's link.
func TestSavingAgainKeepsWhatAColleagueLinkedWhateverTheClocksSay(t *testing.T) {
	faketime.Test(t, testSavingAgainKeepsWhatAColleagueLinkedWhateverTheClocksSay)
}

func testSavingAgainKeepsWhatAColleagueLinkedWhateverTheClocksSay(t *testing.T) {
	th := newTheft(t)
	th.alice.perform("write f 0")
	th.rollBack(func() {
		dave := as(t, th.Cluster, "dave")
		dave.perform("mkdir d")
		th.alice.perform("ln f g")
		dave.perform("symlink f dave; all-at-once")
	})
	th.alice.ok(th.alice.resume())
	fixture.Must(th.dave.Recover(th.dave.ctx))
	th.dave.saveAgain()
	th.alice.saveAgain()
	if final := th.dave.texts("/docs"); final.count("0") == 0 {
		t.Errorf("what she linked is only in the log, and /docs has %s", final.describe("/docs"))
	}
}

// Each of Dave's steps is a run of its own, as commands are, and only a read sees Alice's.
func TestSavingAgainKeepsASaveThatAColleagueMovedBeforeTheNext(t *testing.T) {
	skip.Slow(t)
	th := newTheft(t)
	th.rollBack(func() {
		run := func(work func(user)) {
			work(as(t, th.Cluster, "dave"))
			th.CloseClient("dave")
		}
		run(func(dave user) { dave.perform("write f one") })
		th.alice.perform("mv f g")
		run(func(dave user) { dave.reads("/docs/g", "one") })
		run(func(dave user) { dave.perform("write f two") })
	})
	th.alice.ok(th.alice.resume())
	fixture.Must(th.dave.Recover(th.dave.ctx))
	if left, got := th.dave.saveAgain(), th.dave.contents("/docs"); got != "f.cut-off=one f=two" || left != 0 {
		t.Errorf("got %s, with %d left", got, left)
	}
}

// mustKeep fails if a text is nowhere once Dave and Alice have saved everything again.
func (c cutOffCase) mustKeep(t *testing.T, text string) {
	th := c.split(t)
	th.dave.saveAgain()
	th.alice.saveAgain()
	if final := th.dave.texts("/docs"); final.count(text) == 0 {
		t.Errorf("%q is only in the log, and /docs has %s", text, final.describe("/docs"))
	}
}

// The changes of one update have one time, as do those of one millisecond.
func TestSavingAgainDoesNotTakeOneChangeForAnotherOfTheSameTime(t *testing.T) {
	faketime.Test(t, testSavingAgainDoesNotTakeOneChangeForAnotherOfTheSameTime)
}

func testSavingAgainDoesNotTakeOneChangeForAnotherOfTheSameTime(t *testing.T) {
	th := newTheft(t)
	th.alice.perform("mkdir d")
	th.rollBack(func() {
		dave := as(t, th.Cluster, "dave")
		dave.apply(dave.file("/docs/d/f", "one"), client.Rename("/docs/d/f", "/docs/d/g"), dave.file("/docs/d/g", "two"))
	})
	th.alice.ok(th.alice.resume())
	th.alice.perform("lock d")
	dave := th.dave
	fixture.Must(dave.Recover(dave.ctx))
	if left := dave.saveAgain(); left != 3 {
		t.Fatalf("%d changes are left in a directory that he may not write", left)
	}
	th.alice.perform("unlock d")
	if left, got := dave.saveAgain(), dave.contents("/docs"); got != "d/ d/g=two" || left != 0 {
		t.Errorf("got %s, with %d left", got, left)
	}
}

func TestSavingAgainStopsWhenItIsInterruptedAndForgetsNothing(t *testing.T) {
	faketime.Test(t, testSavingAgainStopsWhenItIsInterruptedAndForgetsNothing)
}

func testSavingAgainStopsWhenItIsInterruptedAndForgetsNothing(t *testing.T) {
	dave := cutOffCase{daveCut: "write a 1; write b 2; write c 3"}.recovered(t)
	ctx, interrupt := context.WithCancel(dave.ctx)
	defer interrupt()
	reports := 0
	err := dave.SaveAgainWith(ctx, client.InBatchesOf(1), func(client.CutOff, string, error) {
		reports++
		interrupt()
	})
	if left := fixture.Must(dave.CutOff()); err == nil || reports != 1 || len(left) != 2 {
		t.Fatalf("after %d reports, %d are left: %v", reports, len(left), err)
	}
	dave.ok(dave.SaveAgain(dave.ctx, func(client.CutOff, string, error) {}))
	if got := dave.contents("/docs"); got != "a=1 b=2 c=3" {
		t.Error(got)
	}
}

func (u user) saveAgain() (left int) {
	u.t.Helper()
	u.ok(u.SaveAgain(u.ctx, func(client.CutOff, string, error) {}))
	return len(fixture.Must(u.CutOff()))
}

func TestSavingAgainGoesOnWhereverItWasStopped(t *testing.T) {
	t.Parallel()
	history := cutOffCase{
		common: "write index old; write taken 0; write gone 0",
		daveCut: "mkdir new; write new/f 1; write new/f 2; mv new www; write tmp new; mv tmp index; chmod index; " +
			"write taken dave; rm taken; ln index twin; rm gone; write end 1",
		since: "write taken alice",
	}
	const want = "end=1 index=new taken=alice twin=new www/ www/f=2"
	for name, killed := range map[string]bool{"after each change": false, "in each change": true} {
		faketime.Run(t, name, func(t *testing.T) {
			dave := history.recovered(t)
			for stopAt := 1; stopAt < 12; stopAt++ {
				ctx, interrupt := context.WithCancel(dave.ctx)
				reports := 0
				dave.SaveAgainWith(ctx, client.InBatchesOf(1), func(client.CutOff, string, error) {
					reports++
					if !killed || reports == min(stopAt, 2) { // the change that was lost is reported again
						interrupt()
					}
				})
				interrupt()
				if killed && fixture.Must(dave.LoggedSteps()) > 0 {
					dave.ok(dave.LoseLastStep())
				}
			}
			if left, got := dave.saveAgain(), dave.contents("/docs"); got != want || left != 0 {
				t.Errorf("got  %s, with %d left\nwant %s", got, left, want)
			}
		})
	}
	faketime.Run(t, "at any moment", func(t *testing.T) { // also with an update on its way
		dave := history.recovered(t)
		for patience := 100 * time.Microsecond; len(fixture.Must(dave.CutOff())) > 0 && patience < 10*time.Second; patience += patience / 20 {
			ctx, cancel := context.WithTimeout(dave.ctx, patience)
			dave.SaveAgainWith(ctx, client.InBatchesOf(1), func(client.CutOff, string, error) {})
			cancel()
		}
		if left, got := dave.saveAgain(), dave.contents("/docs"); got != want || left != 0 {
			t.Errorf("got  %s, with %d left\nwant %s", got, left, want)
		}
	})
}

func TestSavingAgainDestroysNothingAfterAGapInTheRecord(t *testing.T) {
	t.Parallel()
	for name, copyUnrecorded := range map[string]func(*theft) user{
		"the record overflows": func(th *theft) user {
			dave := as(th.t, th.Cluster, "dave")
			dave.ShrinkDiary(2000)
			dave.perform("write copy report" + strings.Repeat("; chmod pad", 60))
			return dave
		},
		"a crash takes the end of the record": func(th *theft) user {
			dave := as(th.t, th.Cluster, "dave")
			dave.perform("write copy report")
			state := home.Dir(th.Home("dave")).State()
			marker := fixture.Must(os.ReadFile(filepath.Join(state, "saving")))
			dave.ok(dave.Close(dave.ctx))
			dave.ok(os.Remove(filepath.Join(state, "saves")))
			dave.ok(os.WriteFile(filepath.Join(state, "saving"), marker, 0o600))
			return user{fixture.Must(client.Open(dave.ctx, client.Options{Home: th.Home("dave")})), th.t, dave.ctx}
		},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			th := newTheft(t)
			th.alice.perform("write removed report; write replaced report; write pad 0")
			var dave user
			th.rollBackBefore(func() {
				dave = copyUnrecorded(th)
				dave.perform("rm removed; write replaced dave")
			})
			defer dave.Close(dave.ctx)
			th.alice.ok(th.alice.resume())
			if !fixture.Must(dave.Recover(dave.ctx)).Forgotten {
				t.Error("the recovery does not say that its list may be short")
			}
			if left := dave.saveAgain(); name == "the record overflows" && (left == 0 || dave.contents("/docs") != "pad=0 removed=report replaced=report") {
				t.Errorf("with the beginning of the record missing, it has left %d, and %s", left, dave.contents("/docs"))
			}
			dave.ok(dave.SaveAgainWith(dave.ctx, client.SaveAgainOptions{SkipStuck: true}, func(client.CutOff, string, error) {}))
			if got, want := dave.contents("/docs"), "pad=0 removed.cut-off=report replaced.cut-off=report replaced=dave"; got != want {
				t.Errorf("got  %s\nwant %s", got, want)
			}
		})
	}
}

// rollBackBefore restores the servers to what they held before some work.
func (th *theft) rollBackBefore(work func()) {
	backup := filepath.Join(th.t.TempDir(), "backup")
	th.whileStopped(func(data string) error { return os.CopyFS(backup, os.DirFS(data)) })
	work()
	th.whileStopped(func(data string) error { return errors.Join(os.RemoveAll(data), os.Rename(backup, data)) })
}

func TestSavingAgainRemovesNoVersionThatAnEarlierRecoveryHadCutOff(t *testing.T) {
	faketime.Test(t, testSavingAgainRemovesNoVersionThatAnEarlierRecoveryHadCutOff)
}

func testSavingAgainRemovesNoVersionThatAnEarlierRecoveryHadCutOff(t *testing.T) {
	th := newTheft(t)
	dave := as(t, th.Cluster, "dave")
	dave.perform("write f monday")
	for _, steps := range []string{"write f tuesday", "rm f"} {
		th.rollBackBefore(func() { dave.perform(steps) })
		th.alice.ok(th.alice.resume())
		fixture.Must(dave.Recover(dave.ctx))
	}
	dave.saveAgain()
	if got := dave.contents("/docs"); !strings.Contains(got, "tuesday") {
		t.Errorf("the removal of Monday's version took Tuesday's: %q", got)
	}
}

// The head that is chosen no longer shows that d/f was a link.
func TestSavingAgainKeepsAWriteThroughALinkThatTheOtherSideRemoved(t *testing.T) {
	faketime.Test(t, testSavingAgainKeepsAWriteThroughALinkThatTheOtherSideRemoved)
}

func testSavingAgainKeepsAWriteThroughALinkThatTheOtherSideRemoved(t *testing.T) {
	th := newTheft(t)
	th.alice.perform("write keep 0; mkdir d; ln keep d/f")
	dave := as(t, th.Cluster, "dave")
	dave.reads("/docs/keep", "0")
	th.rollBackBefore(func() { dave.perform("write d/f dave; rm d/f") })
	as(t, th.Cluster, "carol").perform("rm d/f")
	th.alice.ok(th.alice.resume())
	fixture.Must(dave.Recover(dave.ctx))
	if left, got := dave.saveAgain(), dave.contents("/docs"); got != "d/ d/f.cut-off=dave keep=0" || left != 0 {
		t.Errorf("got %s, with %d left", got, left)
	}
}

// Only the head from before the first restore shows that f was a link.
func TestSavingAgainAfterTwoRestoresKeepsAWriteThroughALinkThatWasRemovedInBetween(t *testing.T) {
	faketime.Test(t, testSavingAgainAfterTwoRestoresKeepsAWriteThroughALinkThatWasRemovedInBetween)
}

func testSavingAgainAfterTwoRestoresKeepsAWriteThroughALinkThatWasRemovedInBetween(t *testing.T) {
	th := cutOffCase{common: "write keep 0; ln keep f", daveCut: "write f dave; rm f", since: "rm f"}.split(t)
	dave := th.dave
	th.rollBackBefore(func() {
		th.alice.perform("write pad 0")
		dave.reads("/docs/pad", "0")
	})
	th.alice.ok(th.alice.resume())
	fixture.Must(dave.Recover(dave.ctx))
	if left, got := dave.saveAgain(), dave.contents("/docs"); got != "f.cut-off=dave keep=0" || left != 0 {
		t.Errorf("got %s, with %d left", got, left)
	}
}

// Dave's first steps are cut off, and he recovers. Alice and he go on, and his further steps are cut off too.
func TestSavingAgainAfterTwoRestoresReplacesOnlyWhatAllHistoriesHad(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct{ first, alice, second, want string }{
		"nobody has worked":       {first: "write f dave; rm g", want: "f=dave"},
		"a colleague has saved":   {first: "write f dave; rm g", alice: "write f new; write g new", want: "f.cut-off=dave f=new g=new"},
		"he never saw his link":   {first: "write e dave; ln e h", second: "write e one; write h two", want: "e.cut-off=dave e=one f=0 g=1 h.cut-off=dave h=two"},
		"he has moved them since": {first: "write f dave; rm g", second: "mv f h; mv g i", want: "f=dave h=0 i=1"},
	} {
		t.Run(name, func(t *testing.T) {
			th := cutOffCase{common: "write f 0; write g 1", daveCut: c.first, since: c.alice}.split(t)
			dave := th.dave
			th.rollBackBefore(func() {
				th.alice.perform("write pad 0")
				dave.reads("/docs/pad", "0")
				dave.perform(c.second)
			})
			th.alice.ok(th.alice.resume())
			fixture.Must(dave.Recover(dave.ctx))
			dave.saveAgain()
			if got := dave.contents("/docs"); got != c.want {
				t.Errorf("got  %s\nwant %s", got, c.want)
			}
		})
	}
}

// Carol's two copies use the same counters, so Dave's vector seems to count her file on the other side.
func TestSavingAgainKeepsWhatACopyOfAHomeSavedOnTheOtherSide(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for steps, want := range map[string]string{
		"write d/f dave":             "d/ d/f.cut-off=carol d/f=dave d/g=old pad=0",
		"mv d/g d/f":                 "d/ d/f.cut-off=carol d/f=old pad=0",
		"mv d/f h":                   "d/ d/g=old h=carol pad=0",
		"mv d e":                     "e/ e/f=carol e/g=old pad=0",
		"rm d/f; write d/g replaced": "d/ d/f.cut-off=carol d/g=replaced pad=0",
	} {
		t.Run(steps, func(t *testing.T) {
			th := newTheft(t)
			th.alice.perform("mkdir d; write d/f original; write d/g old")
			as(t, th.Cluster, "carol").perform("write pad 0")
			as(t, th.Cluster, "dave").reads("/docs/d/g", "old")
			th.CloseClient("dave")
			copyHome(t, th.Cluster, "carol", "twin")
			chosen := filepath.Join(t.TempDir(), "chosen")
			th.rollBackBefore(func() {
				as(t, th.Cluster, "twin").perform("write d/f carol")
				th.CloseClient("twin")
				th.whileStopped(func(data string) error { return os.CopyFS(chosen, os.DirFS(data)) })
			})
			as(t, th.Cluster, "carol").perform(strings.Repeat("chmod pad; ", 10))
			as(t, th.Cluster, "dave").perform(steps)
			th.CloseClient("dave") // what he knows of his history must be on disk
			th.whileStopped(func(data string) error { return errors.Join(os.RemoveAll(data), os.Rename(chosen, data)) })
			th.alice.ok(th.alice.resume())
			th.alice.reads("/docs/d/f", "carol")
			dave := as(t, th.Cluster, "dave")
			fixture.Must(dave.Recover(dave.ctx))
			dave.saveAgain()
			if got := dave.contents("/docs"); got != want {
				t.Errorf("got  %s\nwant %s", got, want)
			}
		})
	}
}

func TestSavingAgainReportsProgressWhileItLooksThroughADirectory(t *testing.T) {
	faketime.Test(t, testSavingAgainReportsProgressWhileItLooksThroughADirectory)
}

func testSavingAgainReportsProgressWhileItLooksThroughADirectory(t *testing.T) {
	dave := cutOffCase{common: "mkdir d; mkdir d/a; mkdir d/b", daveCut: "mv d e", since: "write d/b/f new"}.recovered(t)
	directories := 0
	dave.ok(dave.SaveAgainWithProgress(dave.ctx, func(client.CutOff, string, error) {}, func() { directories++ }))
	if got := dave.contents("/docs"); got != "d/ d/b/ d/b/f=new e/ e/a/ e/b/" || directories < 3 {
		t.Errorf("got %s, after %d reports of progress", got, directories)
	}
}
