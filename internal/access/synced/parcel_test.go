package synced

import (
	"os"
	"testing"

	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestANewDirectoryComesByOneRename(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t)
		alice.write("d/e/f", "f")
		alice.write("d/g", "g")
		must(t, os.Symlink("g", alice.path("d/link")))
		alice.sync()
		renames := 0
		bob.reached = func(point string) {
			if point == "placed" {
				renames++
				bob.holds("d/e/f=f", "d/g=g", "d/link=g")
			}
		}
		bob.syncs("local create d", "local create d/e", "local create d/e/f", "local create d/g", "local create d/link")
		if bob.syncs(); renames != 1 {
			t.Errorf("it took %d renames", renames)
		}
	})
}

func TestAKillAroundAParcelsRenameDeletesOnlyWhatTheUserHas(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t)
		alice.write("d/e/f", "f")
		alice.write("d/g", "g")
		alice.sync()
		bob.syncUntilKilled(1) // before the rename
		bob.holds()
		bob.syncUntilKilled(2) // after it
		if left, err := os.ReadDir(bob.path(workDir)); err != nil || len(left) > 0 {
			t.Errorf("the corner holds %v: %v", left, err)
		}
		bob.remove("d/g")
		bob.syncs("saved delete d/g")
		alice.sync()
		alice.holds("d/e/f=f")
	})
}

func TestAParcelWhoseNameIsTakenAtTheLastMomentLosesNothing(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t)
		alice.write("d/f", "alice's")
		alice.write("d/g", "g")
		alice.sync()
		bob.at("place", func() { bob.write("d/f", "bob's") })
		bob.sync()
		alice.sync()
		alice.holds("d/f=alice's", "d/f.conflict=bob's", "d/g=g")
	})
}
