package ledger_test

import (
	"math/rand/v2"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

func TestScratchFilesCountOnlyFromASizeOn(t *testing.T)      { testScratchFiles(t, false, false) }
func TestScratchFilesOfColdHistoryCountTheSame(t *testing.T) { testScratchFiles(t, true, false) }

func TestALinkedFileKeepsItsHistoryUnderAScratchRule(t *testing.T) {
	testScratchFiles(t, false, true)
	testScratchFiles(t, true, true)
}

func testScratchFiles(t *testing.T, isCold, isLinkedOut bool) {
	team := fixture.NewPresentTeam(0)
	a := &aging{Server: team.Server(), t: t, team: team, client: team.Client(0)}
	defer func() { a.Close() }()
	save := func(s format.Structure) (size uint64) {
		t.Helper()
		if status := a.save(s, 0); status != format.OK {
			t.Fatal(status)
		}
		fixture.Must(0, a.Saver.Checkpoint(unpaced))
		return a.Size()
	}
	update := func(c format.Change) (size uint64) { return save(fixture.Update(a.client.Policy, c)) }
	update(fixture.Do(format.MakeDir, "cache"))
	if isLinkedOut {
		update(a.write("outside"))
		update(fixture.HardLink("outside", "cache/f"))
	}
	rule := format.Rule{ID: 1, Path: fixture.Path("cache"), Writers: format.UserSet{Everyone: true}, Scratch: true}
	before := save(format.Structure{Op: format.OpAmend, Amendment: team.Amendment(a.client.Policy, 0, format.Edits{Rules: []format.Rule{rule}})})
	file := a.write("cache/f")
	file.Content.Scratch = true
	var found bool
	look := func(root format.Hash, _ uint8) error {
		found = found || root == file.Content.Root
		return nil
	}
	isServed := func() bool {
		found = false
		fixture.Must(0, a.Lister.ServedContents(unpaced, look))
		return found
	}

	written := update(file)
	if !isServed() {
		t.Error("a present file is not served")
	}
	if isLinkedOut {
		update(fixture.Do(format.Remove, "outside"))
	}
	removed := update(fixture.Do(format.Remove, "cache/f"))
	if isCold {
		newCooler(&wanderer{aging: a, rand: rand.New(rand.NewPCG(0, 0))}).coolAll()
	}
	if isServed() != isLinkedOut { // a scratch file would count as lost once it is freed
		t.Errorf("the removed file is served: %v", found)
	}
	for from, want := range map[uint64]bool{0: true, before: true, written: true, removed: false} {
		found = false
		fixture.Must(0, a.Lister.Contents(from, unpaced, look))
		if found != (want || isLinkedOut) {
			t.Errorf("written at %d and removed at %d, kept from %d on: %v", written, removed, from, found)
		}
	}
}
