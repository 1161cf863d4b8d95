package client_test

import (
	"fmt"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestSavingAgainGivesARewriteItsName(t *testing.T) {
	cutOffCase{common: "write f old", daveCut: "write f; write f new", want: "f=new"}.check(t)
}

func TestSavingAgainRenamesADirectoryWithItsOwnCopies(t *testing.T) {
	cutOffCase{
		common: "mkdir d; write d/f old; write x 0", aliceCut: "mv x y", daveCut: "write d/f new; mv d e",
		want: "e/ e/f.cut-off=old e/f=new x=0",
	}.check(t)
}

func TestSavingAgainClearsNoNameInVain(t *testing.T) {
	t.Parallel()
	t.Run("a directory", cutOffCase{
		common: "mkdir www; mkdir www/sub; write www/sub/f old; mkdir new; write new/f 1", daveCut: "mv www aside; mv new www", since: "write new/f 2",
		want: "aside/ aside/sub/ aside/sub/f=old new/ new/f=2 www/ www/f=1",
	}.check)
	t.Run("nothing that a colleague has removed", cutOffCase{
		common: "write f old; write g new", daveCut: "rm f; large big; mv g f", since: "rm f",
		want: "g=new", left: 3,
	}.check)
	t.Run("a file, until its successor can follow", func(t *testing.T) {
		th := cutOffCase{common: "write f old; mkdir d; write d/g new", daveCut: "rm f; mv d/g f", since: "lock d"}.split(t)
		for _, want := range []string{"d/ d/g=new f=old", "d/ f=new"} {
			left := th.dave.saveAgain()
			if got := th.dave.contents("/docs"); got != want {
				t.Fatalf("got %s, not %s", got, want)
			}
			if left > 0 {
				th.alice.perform("unlock d")
			}
		}
	})
}

func TestSavingAgainLeavesNoNameEmptyUnderAFullQuota(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cutOffCase
		quota client.Usage
	}{
		"a copy wants the room":      {cutOffCase{daveCut: "rm d/f; write g dave; write d/f new", since: "write g alice"}, client.Usage{Files: 3}},
		"another file has grown":     {cutOffCase{daveCut: "rm d/f; rm g; write g large; write d/f new"}, client.Usage{Bytes: 6}},
		"its directory is removed":   {cutOffCase{daveCut: "rm d/f; rm d; write h 1; mkdir d; write d/f new"}, client.Usage{Files: 3}},
		"the quota is passed anyway": {cutOffCase{daveCut: "rm d/f; write d/f new"}, client.Usage{Files: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			test.common = "mkdir d; write d/f old; write g old"
			th := test.split(t)
			saveUnder := func(quota client.Usage) string {
				th.alice.ok(th.alice.SetQuotas(th.alice.ctx, quota, "/docs"))
				th.dave.saveAgain()
				return th.dave.texts("/docs")["/docs/d/f"]
			}
			if saveUnder(test.quota) == "" {
				t.Fatalf("both histories had d/f, and now there is only %s", th.dave.contents("/docs"))
			}
			if saveUnder(client.Usage{Files: 100}); !strings.Contains(th.dave.contents("/docs"), "=new") {
				t.Errorf("with room there is %s", th.dave.contents("/docs"))
			}
		})
	}
}

// The old version is safe under its new name, but a copy of it has no more room than its successor.
func TestSavingAgainLeavesNoRenamedFilesNameEmptyUnderAFullQuota(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for _, test := range []struct {
		common, cut, want string
		tooSmall, enough  client.Usage
	}{
		{"write f old", "mv f aside; write f new", "aside=old f=new", client.Usage{Files: 1}, client.Usage{Files: 2}},
		{"write f older", "mv f aside; create f; write f new", "aside=older f=new", client.Usage{Bytes: 7}, client.Usage{Bytes: 8}},
		{"write f old", "mv f aside; write tmp new; mv tmp f", "aside=old f=new", client.Usage{Files: 1}, client.Usage{Files: 2}},
		{"write f 1; write f.1 0", "mv f.1 f.2; mv f f.1; write f 2", "f.1=1 f.2=0 f=2", client.Usage{Files: 2}, client.Usage{Files: 3}},
		{"write f 1; write f.1 0", "mv f f.1; write f 22", "f.1=1 f=22", client.Usage{Bytes: 2}, client.Usage{Bytes: 3, Files: 2}},
		{"write f old; write junk 12", "mv f aside; rm junk; write f new", "aside=old f=new", client.Usage{Bytes: 5}, client.Usage{Bytes: 6}},
		{"write a 0; write b 1", "mv a a.1; mv b b.1; write b 2; write a 3", "a.1=0 a=3 b.1=1 b=2", client.Usage{Files: 3}, client.Usage{Files: 4}},
		{"mkdir d; write d/f old", "mv d e; mkdir d; write d/f new", "d/ d/f=new e/ e/f=old", client.Usage{Files: 3}, client.Usage{Files: 4}},
		{"mkdir d; write d/f old", "mv d e; rm e/f; rm e; mkdir d; write d/f newer", "d/ d/f=newer", client.Usage{Bytes: 4}, client.Usage{Bytes: 5, Files: 2}},
		{"mkdir d; write d/f old", "rm d/f; mv d e; mkdir d; write d/f new", "d/ d/f=new e/", client.Usage{Files: 2}, client.Usage{Files: 3}},
	} {
		for _, isFull := range []bool{true, false} {
			t.Run(fmt.Sprint(test.cut, ", full: ", isFull), func(t *testing.T) {
				th := cutOffCase{common: test.common, daveCut: test.cut}.split(t)
				if before := th.dave.contents("/docs"); isFull {
					th.alice.ok(th.alice.SetQuotas(th.alice.ctx, test.tooSmall, "/docs"))
					if left, got := th.dave.saveAgain(), th.dave.contents("/docs"); left == 0 || got != before {
						t.Fatalf("%d changes were left, and %s has become %s", left, before, got)
					}
				}
				th.alice.ok(th.alice.SetQuotas(th.alice.ctx, test.enough, "/docs"))
				if left, got := th.dave.saveAgain(), th.dave.contents("/docs"); left > 0 || got != test.want {
					t.Errorf("with just enough room, %d changes were left, and there is %s", left, got)
				}
			})
		}
	}
}

// Like any other update, one that adds nothing passes a quota that is exceeded already.
func TestSavingAgainMakesASpanThatNeedsNoRoom(t *testing.T) {
	t.Parallel()
	for _, test := range []cutOffCase{
		{common: "write f 1; write f.1 0", daveCut: "mv f f.1; write f 2", want: "f.1=1 f=2"},
		{common: "mkdir d; write d/f old", daveCut: "mv d e; rm e/f; rm e; mkdir d; write d/f new", want: "d/ d/f=new"},
	} {
		t.Run(test.daveCut, func(t *testing.T) {
			th := test.split(t)
			th.alice.ok(th.alice.SetQuotas(th.alice.ctx, client.Usage{Files: 1}, "/docs"))
			if left, got := th.dave.saveAgain(), th.dave.contents("/docs"); left > 0 || got != test.want {
				t.Errorf("%d changes were left, and there is %s", left, got)
			}
		})
	}
}

// It is a rule that refuses the successor, and the quota that refuses a copy.
func TestSavingAgainKeepsARenamedFilesNameUnderAFullQuota(t *testing.T) {
	th := cutOffCase{common: "write f old; mkdir d; write d/g new", daveCut: "mv f aside; mv d/g f", since: "lock d"}.split(t)
	th.alice.ok(th.alice.SetQuotas(th.alice.ctx, client.Usage{Files: 3}, "/docs"))
	th.dave.saveAgain()
	if th.dave.texts("/docs")["/docs/f"] == "" {
		t.Errorf("both histories had f, and now there is only %s", th.dave.contents("/docs"))
	}
	th.alice.perform("unlock d")
	if left, got := th.dave.saveAgain(), th.dave.contents("/docs"); left > 0 || got != "aside=old d/ f=new" {
		t.Errorf("once the successor can follow, %d changes are left, and there is %s", left, got)
	}
}

func TestSavingAgainGoesOnWhereverASpanWasStopped(t *testing.T) {
	t.Parallel()
	for _, stop := range []string{"before 1", "after 1"} {
		t.Run(stop, func(t *testing.T) {
			th := cutOffCase{
				common:  "write f 1; write f.1 0; write g old",
				daveCut: "mv f.1 f.2; mv f f.1; rm g; write g new; write tmp 2; mv tmp f; write f 3; rm f.2",
			}.split(t)
			th.alice.ok(th.alice.SetQuotas(th.alice.ctx, client.Usage{Files: 4}, "/docs"))
			th.dave.stopSavingAgain(stop, 1)
			if left, got := th.dave.saveAgain(), th.dave.contents("/docs"); left > 0 || got != "f.1=1 f=3 g=new" {
				t.Errorf("%d changes were left, and there is %s", left, got)
			}
		})
	}
}

func TestSavingAgainDemandsRoomForASpanThatFitsNoUpdate(t *testing.T) {
	skip.Slow(t)
	th := newTheft(t)
	th.alice.perform("mkdir site; write site/f old")
	const files = client.MaxChanges/2 + 1 // each takes two changes
	th.rollBack(func() {
		dave := as(t, th.Cluster, "dave")
		dave.perform("mv site old; mkdir site")
		var changes []client.Change
		for i := range files {
			changes = append(changes, client.Write(fmt.Sprint("/docs/site/", i), nil, none))
		}
		dave.apply(changes...)
		dave.perform("write site/f new")
	})
	th.alice.ok(th.alice.resume())
	must(th.dave.Recover(th.dave.ctx))
	th.alice.ok(th.alice.SetQuotas(th.alice.ctx, client.Usage{Files: files}, "/docs"))
	if left, got := th.dave.saveAgain(), th.dave.contents("/docs"); left == 0 || got != "site/ site/f=old" {
		t.Fatalf("%d changes were left, and there is %.100s", left, got)
	}
	th.alice.ok(th.alice.SetQuotas(th.alice.ctx, client.Usage{Files: files + 10}, "/docs"))
	if left := th.dave.saveAgain(); left > 0 {
		t.Errorf("with room, %d changes were left", left)
	}
	th.dave.reads("/docs/site/f", "new")
	th.dave.reads("/docs/old/f", "old")
}

func TestSavingAgainCallsNoWriteOfItsOwnAnothers(t *testing.T) {
	th := cutOffCase{common: "write f old", daveCut: "write g 1; rm f; write f new"}.split(t)
	th.alice.ok(th.alice.SetQuotas(th.alice.ctx, client.Usage{Files: 1}, "/docs"))
	th.dave.saveAgain()
	th.alice.ok(th.alice.SetQuotas(th.alice.ctx, client.Usage{Files: 100}, "/docs"))
	th.dave.ok(th.dave.SaveAgain(th.dave.ctx, func(x client.CutOff, _ string, left error) {
		if left != nil && !strings.Contains(left.Error(), "a later change of yours") {
			t.Errorf("%s %s: %v", x.Op, x.Path, left)
		}
	}))
	if got := th.dave.contents("/docs"); got != "f=new g=1" {
		t.Errorf("there is %s", got)
	}
}

func TestSavingAgainReplacesFilesUnderAFullQuota(t *testing.T) {
	th := cutOffCase{common: "write f old; write g old", daveCut: "rm f; rm g; write f new; write g new"}.split(t)
	th.alice.ok(th.alice.SetQuotas(th.alice.ctx, client.Usage{Bytes: 6, Files: 2}, "/docs"))
	if left, got := th.dave.saveAgain(), th.dave.contents("/docs"); left > 0 || got != "f=new g=new" {
		t.Errorf("%d changes were left, and there is %s", left, got)
	}
}

func TestSavingAgainKeepsTheModeOfARewrittenFile(t *testing.T) {
	th := cutOffCase{common: "write f old; chmod f", daveCut: "write f one; write f two", since: "write f alice"}.split(t)
	th.dave.saveAgain()
	if info, err := th.dave.Stat(th.dave.ctx, "/docs/f.cut-off"); err != nil || info.Mode != 0o700 {
		t.Errorf("the copy has mode %v: %v", info.Mode, err)
	}
}
