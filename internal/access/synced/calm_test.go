package synced

import (
	"os"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// calmDown syncs until a run needs no plan. Files that have just been written are read again at first.
func (m *machine) calmDown() {
	m.t.Helper()
	isCalm := false
	m.at("nothing to plan", func() { isCalm = true })
	for range 100 {
		if m.syncs(); isCalm {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	m.t.Fatal("every run makes a plan")
}

func TestARunThatNeedsNoPlanMissesNoChange(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t, "a/one", "a/b/two", "skipped")
		then := func(err error, want ...string) {
			t.Helper()
			must(t, err)
			bob.syncs(want...)
			bob.calmDown()
		}
		then(nil)
		then(os.Symlink("one", bob.path("a/link")), "saved create a/link")
		bob.remove("a/link")
		then(os.Symlink("two", bob.path("a/link")), "saved replace a/link")
		then(os.Chmod(bob.path("a/one"), 0o600), "saved attributes a/one")
		then(os.Mkdir(bob.path("a/b/c"), 0o755), "saved create a/b/c")
		then(os.Rename(bob.path("a/b/c"), bob.path("a/c")), "saved create a/c", "saved delete a/b/c")
		then(os.WriteFile(bob.path("a/b/two"), []byte("a/b/2wo"), 0o644), "saved replace a/b/two")
		then(os.Remove(bob.path("a/b/two")), "saved delete a/b/two")
		_, err := alice.client.Apply(t.Context(), client.Mkdir("/team/a/b/hers", client.Attr{}))
		then(err, "local create a/b/hers")

		bob.Exclude, err = transfer.ParsePatterns([]string{"*.o"})
		bob.write("a/x.o", "object")
		then(err)
		bob.Exclude = nil
		then(nil, "saved create a/x.o")
	})
}
