package client_test

import (
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/openbug"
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

func TestSavingAgainPutsBackWhatMadeWayInVain(t *testing.T) {
	t.Parallel()
	t.Run("a directory", cutOffCase{
		common: "mkdir www; mkdir www/sub; write www/sub/f old; mkdir new; write new/f 1", daveCut: "mv www aside; mv new www", since: "write new/f 2",
		want: "aside/ aside/sub/ aside/sub/f=old new/ new/f=2 www/ www/sub/ www/sub/f=old", left: 1,
	}.check)
	t.Run("nothing that a colleague has removed", cutOffCase{
		common: "write f old; write g new", daveCut: "rm f; large big; mv g f", since: "rm f",
		want: "g=new", left: 2,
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

// The copy of g takes the room that the removal of f has made.
func TestSavingAgainLeavesNoNameEmptyUnderAFullQuota(t *testing.T) {
	openbug.Expect(t)
	th := cutOffCase{common: "write f old; write g old", daveCut: "rm f; write g dave; write f new", since: "write g alice"}.split(t)
	th.alice.ok(th.alice.SetQuotas(th.alice.ctx, client.Usage{Files: 2}, "/docs"))
	th.dave.saveAgain()
	if th.dave.texts("/docs")["/docs/f"] == "" {
		openbug.Shown(t, "both histories had f, and now there is only %s", th.dave.contents("/docs"))
	}
}
