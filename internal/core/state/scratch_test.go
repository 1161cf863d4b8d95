package state_test

import (
	"fmt"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestOnlyARuleMakesContentsScratch(t *testing.T) {
	scratch := func(path string) format.Change {
		c := fx.Write(path, 1)
		c.Content.Scratch = true
		return c
	}
	team := fx.NewPresentTeam(0, 1)
	w := &world{&state.State{Policy: team.Policy}, t, state.Genesis(team.Policy)}
	setRule := func(r format.Rule) order {
		edits := format.Edits{Rules: []format.Rule{r}}
		return order{Structure: format.Structure{Op: format.OpAmend, Amendment: team.Amendment(w.Policy, 0, edits)}}
	}
	w.expect(format.OK, w.update(1, fx.Do(format.MakeDir, "/cache"), fx.Do(format.MakeDir, "/cache/dir")))
	w.expect(format.Denied, w.update(1, scratch("/cache/dir/f")))
	w.expect(format.OK, w.update(1, fx.Write("/linked", 1), fx.HardLink("/linked", "/cache/linked")))

	rule := format.Rule{ID: 1, Path: fx.Path("/cache"), Writers: format.UserSet{Everyone: true}, Scratch: true}
	w.expect(format.OK, setRule(rule))
	w.expect(format.OK, w.update(1, scratch("/cache/dir/f")))
	w.expect(format.Denied, w.update(1, scratch("/f")))
	w.expect(format.CrossZone, w.update(1, fx.Move("/cache/dir", "/dir")))
	w.expect(format.CrossZone, w.update(1, fx.HardLink("/cache/dir/f", "/f")))

	// A name from before the rule must not take the history from those outside.
	w.expect(format.Denied, w.update(1, scratch("/linked")))
	w.expect(format.OK, w.update(1, scratch("/cache/linked")))
	for _, name := range []string{"/linked", "/cache/linked"} {
		if found := w.Query(new(merkle.Walk), &format.Query{Kind: format.Stat, Path: fx.Path(name)}); found.Entry.Content.Scratch {
			t.Fatalf("%s has become scratch", name)
		}
	}

	// An update that was made under the old rule is made again, and not refused.
	late := w.update(1, scratch("/cache/g"))
	rule.Scratch = false
	w.expect(format.Invalid, setRule(rule)) // the collector would forget that some files are scratch
	rule.Scratch = true
	rule.Removed = true
	w.expect(format.NotEmpty, setRule(rule))
	w.expect(format.NotEmpty, setRule(format.Rule{ID: 2, Path: fx.Path("/cache/dir"), Writers: rule.Writers}))
	w.expect(format.OK, w.update(1, fx.Write("/cache/dir/f", 2))) // other files may stay
	w.expect(format.OK, setRule(rule))
	w.expect(format.Void, late)
}

func TestALargeTreeCeasesToBeScratchInParts(t *testing.T) {
	skip.Slow(t)
	team := fx.NewPresentTeam(0, 1)
	w := &world{&state.State{Policy: team.Policy}, t, state.Genesis(team.Policy)}
	setRule := func(r format.Rule) order {
		r.Writers.Everyone = true
		edits := format.Edits{Rules: []format.Rule{r}}
		return order{Structure: format.Structure{Op: format.OpAmend, Amendment: team.Amendment(w.Policy, 0, edits)}}
	}
	w.expect(format.OK, w.update(1, fx.Do(format.MakeDir, "/src")))
	for _, dir := range []string{"/src/a", "/src/b"} {
		w.expect(format.OK, w.update(1, fx.Do(format.MakeDir, dir)))
		for batch := range 40 {
			var writes []format.Change
			for i := range 1000 {
				writes = append(writes, fx.Write(fmt.Sprintf("%s/%d-%d", dir, batch, i), 1))
			}
			w.expect(format.OK, w.update(1, writes...))
		}
	}
	rule := format.Rule{ID: 1, Path: fx.Path("/src"), Scratch: true}
	w.expect(format.OK, setRule(rule))
	rule.Removed = true
	w.expect(format.TooLarge, setRule(rule))
	w.expect(format.OK, setRule(format.Rule{ID: 2, Path: fx.Path("/src/a")}))
	w.expect(format.OK, setRule(rule))
}

func TestCollectionOutlastsTheLastScratchRule(t *testing.T) {
	forEver := state.Policy{Rules: []format.Rule{{}, {ID: 1, Scratch: true, Removed: true}}}
	if !forEver.Collects() {
		t.Fatal("the files that were removed just before the rule are never freed")
	}
}
