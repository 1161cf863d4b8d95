package state_test

import (
	"reflect"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestOnlyAnUnfinishedBreakLetsEntriesBeEncryptedAgain(t *testing.T) {
	team := fx.NewPresentTeam(0, 1)
	w := &world{&state.State{Policy: team.Policy}, t, state.Genesis(team.Policy)}
	amend := func(r format.Rule, keys ...format.ZoneKey) order {
		edits := format.Edits{Rules: []format.Rule{r}, Keys: keys}
		return order{Structure: format.Structure{Op: format.OpAmend, Amendment: team.Amendment(w.Policy, 0, edits)}}
	}
	entry := func() format.Entry {
		return w.Query(new(merkle.Walk), &format.Query{Kind: format.Stat, Path: fx.Path("/d/f")}).Entry
	}
	write := fx.Write("/d/f", 1)
	write.Content.Secret, write.Attr.Xattrs = []byte("old key"), []byte("old list")
	w.expect(format.OK, w.update(1, fx.Do(format.MakeDir, "/d"), write))
	again := format.Change{Action: format.Reencrypt, Path: write.Path, Name: []byte("new name")}
	again.Content.Secret, again.Attr.Xattrs = []byte("new key"), []byte("new list")
	again.Replaced = format.Replaced{Secret: format.CiphertextMark([]byte("an overtaken key")), Xattrs: format.CiphertextMark(write.Attr.Xattrs)}
	w.expect(format.Denied, w.update(0, again))

	rule := format.Rule{ID: 1, Path: fx.Path("/d"), Writers: format.UserSet{Users: []format.UserID{1}}}
	w.expect(format.OK, amend(rule))
	key := format.ZoneKey{ID: 1, Zone: 1}
	rule.Readers = &rule.Writers
	w.expect(format.Invalid, amend(rule, key)) // its entries would have other tags
	for _, bad := range []format.KeyBreak{{Since: 1}, {Since: 0, Inherited: true}, {Since: 2, Inherited: true}, {Since: 1, Inherited: true, Unfinished: true, Former: 1}} {
		rule.Break = &bad
		w.expect(format.Invalid, amend(rule, key))
	}
	late := w.update(1, write)
	rule.Break = &format.KeyBreak{Since: 1, Inherited: true, Unfinished: true}
	w.expect(format.OK, amend(rule, key))
	w.expect(format.Void, late)

	want := entry()
	want.Name, want.Xattrs = again.Name, again.Attr.Xattrs
	gone := again
	gone.Path = fx.Path("/d/gone/f")
	if result := w.listedEpoch(w.update(0, gone, again))[0]; result.Status != format.OK {
		t.Fatal(result)
	}
	if got := entry(); !reflect.DeepEqual(got, want) {
		t.Errorf("the entry is %+v, want %+v", got, want)
	}
	w.expect(format.Denied, w.update(0, write)) // the administrator is no writer

	for _, bad := range []*format.KeyBreak{nil, {Since: 1}, {Since: 1, Inherited: true, Tags: format.Hash{1}}} {
		rule.Break = bad
		w.expect(format.Invalid, amend(rule))
	}
	version := w.Policy.KeyVersion
	rule.Break = &format.KeyBreak{Since: 1, Inherited: true}
	w.expect(format.OK, amend(rule))
	w.expect(format.Denied, w.update(0, again))
	if w.Policy.KeyVersion == version {
		t.Error("readers of the past would not learn that it needs other keys")
	}
}

func TestOnlyAnAdministratorEncryptsAgain(t *testing.T) {
	team := fx.NewPresentTeam(0, 1)
	w := &world{&state.State{Policy: team.Policy}, t, state.Genesis(team.Policy)}
	root := team.Policy.Rules[0]
	root.Break = &format.KeyBreak{Since: 1, Unfinished: true}
	edits := format.Edits{Rules: []format.Rule{root}, Keys: []format.ZoneKey{{ID: 1}}}
	w.expect(format.OK, order{Structure: format.Structure{Op: format.OpAmend, Amendment: team.Amendment(w.Policy, 0, edits)}})
	w.expect(format.OK, w.update(1, fx.Write("/f", 1)))
	again := format.Change{Action: format.Reencrypt, Path: fx.Path("/f"), Name: []byte("new name")}
	w.expect(format.Denied, w.update(1, again))
	w.expect(format.OK, w.update(0, again))
}

func TestARetagAppliesOnlyToTheTreeThatWasListed(t *testing.T) {
	team := fx.NewPresentTeam(0, 1)
	w := &world{&state.State{Policy: team.Policy}, t, state.Genesis(team.Policy)}
	amend := func(edits format.Edits) order {
		return order{Structure: format.Structure{Op: format.OpAmend, Amendment: team.Amendment(w.Policy, 0, edits)}}
	}
	retag := func(r format.Retag) order { return amend(format.Edits{Retags: format.Retags{r}}) }
	everyone := format.UserSet{Everyone: true}
	w.expect(format.OK, w.update(1, fx.Do(format.MakeDir, "/d")))
	w.expect(format.OK, amend(format.Edits{Rules: []format.Rule{{ID: 1, Path: fx.Path("/d"), Writers: everyone, Readers: &everyone}}, Keys: []format.ZoneKey{{ID: 1, Zone: 1}}}))
	w.expect(format.OK, w.update(1, fx.Write("/d/f", 1)))
	tree := w.Query(new(merkle.Walk), &format.Query{Kind: format.Stat, Path: fx.Path("/d")}).Tree

	w.expect(format.NotEmpty, retag(format.Retag{Key: 1}))
	w.expect(format.Invalid, retag(format.Retag{Key: 0, Tree: w.Files.Hash()}))
	w.expect(format.Invalid, retag(format.Retag{Key: 2, Tree: tree}))
	w.expect(format.Invalid, retag(format.Retag{Key: 1, Tree: tree, Follows: 1}))
	late := w.update(1, fx.Write("/d/g", 1))
	w.expect(format.OK, retag(format.Retag{Key: 1, Tree: tree}))
	w.expect(format.Void, late)
}
