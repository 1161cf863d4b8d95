package verify_test

import (
	"errors"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// A vault is a scene in which only Alice may write in "keys". The servers,
// Mallory and Oscar together can make up any state, and try to fool Bob.
type vault struct {
	scene
	alice, bob *verify.Client
	links      []format.PlacedLink
	states     []state.State // before the first link, and after each
}

func newVault(t testing.TB, links int) *vault {
	v := &vault{scene: newScene(t), alice: team.Client(alice), bob: team.Client(bob)}
	v.save(v.alice, fx.Do(format.MakeDir, "keys"))
	v.amend(v.alice, fx.Protect("keys", 0))
	v.states = append(v.states, v.state(v.Size()))
	for range links {
		v.write()
	}
	v.sync(v.bob)
	return v
}

func (v *vault) write() {
	s := v.announce(9)
	v.link(s)
}

// announce rehearses Alice's next update, and gets her the turn for it.
func (v *vault) announce(lease uint16) format.Structure {
	s := fx.Update(v.alice.Policy, fx.Write("keys/f", uint64(len(v.links)+1)))
	f := v.read(v.alice, format.Query{Kind: format.DryRun, Path: fx.Path("keys"), Update: s.Update, Stamp: format.NewStamp(alice, v.alice.NextCounter()+1, 0)}).Answers[0]
	s.Update.Link = team.Link(alice, 1, f.Tip, f.DryRunHash, format.Head{})
	v.do(v.alice, fx.Announce(v.alice.Policy, s.Update.Link.Length, lease))
	return s
}

// link signs the update at once, on whatever view Alice has.
func (v *vault) link(s format.Structure) {
	op := v.alice.SignCounted(s)
	if e := v.OrderOps(op); e.Counted[0].Result.Status != format.OK {
		v.t.Fatal(e.Counted[0].Result.Status)
	}
	v.sync(v.alice)
	v.links = append(v.links, format.PlacedLink{ChainLink: *op.Update.Link, Epoch: v.Size() - 1})
	v.states = append(v.states, v.state(v.Size()))
}

// signed returns a link on a view that dates it after all of Bob's reads.
func (v *vault) signed(by format.DeviceID, tip *format.PlacedLink, root format.Hash) *format.ChainLink {
	return team.Link(by, 1, tip, root, v.bob.Head.Head())
}

// show has Bob read a path in a made-up state, of whose vector he is not told.
func (v *vault) show(made state.State, path string) (verify.Accepted, error) {
	return v.bob.Accept(v.unvectored(made, stat(path)))
}

func (v *vault) unvectored(made state.State, q format.Query) *proof.Reply {
	made.Vector = format.VectorOf(0, 1)
	r := forge(v.bob, made, ask(v.bob, q))
	r.Vector = nil
	return r
}

func (v *vault) alarms(made state.State, path string) {
	v.t.Helper()
	_, err := v.show(made, path)
	wantAlarm(v.t, err)
}

func withLinks(made state.State, links ...format.PlacedLink) state.State {
	for _, l := range links {
		made = record(record(made, 'l', 1, byte(l.Length), &l), 'l', 1, 0, &l)
	}
	return made
}

func TestProtectedDirectoryWithHonestServers(t *testing.T) {
	v := newVault(t, 0)
	v.read(v.bob, stat("keys/f"), stat("other"))
	v.write()
	v.write()
	r := v.read(v.bob, stat("keys/f"), stat("keys"), format.Query{Kind: format.ChainLinks, Path: fx.Path("keys"), Limit: 9})
	if r.Again || r.Answers[0].Entry.Content.Size != 2 || len(r.Answers) != 4 || len(v.bob.Chains) != 1 {
		t.Fatalf("got %+v", r)
	}
	// A read that was signed before the chain was known brings no links.
	c := team.Client(oscar)
	early := ask(c, stat("keys/f"), format.Query{Kind: format.ChainLinks, Path: fx.Path("keys"), Since: 2, Limit: 9}, stat("keys"))
	v.read(c, stat("keys/f"))
	v.write()
	v.OrderOps(early)
	if !v.accept(c, v.replay(c, early)).Reads[0].Again || v.read(c, stat("keys/f")).Again {
		t.Error("a read is answered though links are lacking, or not though they came")
	}
}

func TestOutsidersCannotAlterAProtectedDirectory(t *testing.T) {
	v := newVault(t, 2)
	var w merkle.Walk
	keys, now := fx.Path("keys")[0], v.states[2]
	altered, gone, file := now, now, v.states[0]
	altered.Files = v.states[1].Files
	gone.Files = w.Set(now.Files, keys, nil)
	file.Files = merkle.Leaf(keys, codec.Encode(&format.Entry{}))
	root := v.links[0].Root
	outsider, forged := format.PlacedLink{ChainLink: *v.signed(mallory, &v.links[1], root)}, v.links[1]
	forged.Root = root
	for _, path := range []string{"keys", "keys/f"} {
		v.alarms(altered, path)
		v.alarms(gone, path)
		v.alarms(withLinks(altered, outsider), path)
		v.alarms(withLinks(altered, forged), path)
	}

	v = newVault(t, 0)
	planted, empty := v.states[0], v.states[0]
	planted.Files, empty.Files = now.Files, nil
	for _, path := range []string{"keys", "keys/f"} {
		v.alarms(planted, path)
		v.alarms(empty, path)
		v.alarms(file, path)
	}
}

// A name has two places. With the true directory in a file's, a writer would be
// shown its hash, and then rehearse on a false one in the other place and sign that.
func TestAProtectedDirectoryCannotHaveATwin(t *testing.T) {
	planted := newVault(t, 3).states[3]
	for links := range 3 {
		v := newVault(t, links)
		var w merkle.Walk
		keys, twin := fx.Path("keys")[0], v.states[links]
		dir := w.Get(twin.Files, keys)
		decoys := []*merkle.Node{merkle.Dir(keys.File(), w.Value(dir), dir.Children())}
		if links == 0 { // what is no directory has the hash of an empty one
			decoys = append(decoys, merkle.Leaf(keys.File(), w.Value(dir)))
		}
		for _, decoy := range decoys {
			twin.Files = w.Set(planted.Files, keys.File(), decoy)
			rehearsal := format.Query{Kind: format.DryRun, Path: fx.Path("keys"), Stamp: format.NewStamp(alice, 99, 0)}
			rehearsal.Update.Changes = []format.Change{fx.Write("keys/g", 1)}
			wantAlarm(t, v.refused(v.bob, v.unvectored(twin, rehearsal)))
			v.alarms(twin, "keys")
			twin.Files = w.Set(twin.Files, keys, nil)
			v.alarms(twin, "keys/f")
		}
	}
}

func TestOutsidersCannotRollBackOrRewrite(t *testing.T) {
	v := newVault(t, 0)
	v.write()
	v.write()
	v.write()
	for range 9 {
		fx.Must(v.show(v.states[0], "other"))
	}
	fx.Must(v.show(v.states[2], "keys/f"))
	v.alarms(v.states[1], "keys/f")

	// Alice signs a link that is ordered as void, and the chain goes on from it.
	fork := format.PlacedLink{ChainLink: *v.signed(alice, &v.links[0], v.links[0].Root)}
	onward := format.PlacedLink{ChainLink: *v.signed(alice, &fork, v.links[0].Root), Epoch: v.bob.Size()}
	v.alarms(withLinks(v.states[1], fork), "keys/f")
	v.alarms(withLinks(v.states[1], fork, onward), "keys/f")
}

// The vector is what notes compare, so it must agree with the chain.
func TestChainIsTiedToTheVector(t *testing.T) {
	v := newVault(t, 2)
	v.alarms(v.states[1], "keys/f")

	v = newVault(t, 0)
	v.write()
	for range 5 {
		fx.Must(v.show(v.states[0], "other"))
	}
	fx.Must(v.show(v.states[1], "keys/f"))
	wantAlarm(t, v.refused(v.bob, forge(v.bob, v.states[0], nil)))
	v.accept(v.bob, forge(v.bob, v.states[1], nil))
}

func TestLinksCannotBeLeftOut(t *testing.T) {
	v := newVault(t, 1)
	v.read(v.bob, stat("keys/f"))
	v.write()
	v.sync(v.bob)
	v.alarms(record(v.states[2], 'l', 1, 2, nil), "keys/f")
	v.alarms(record(v.states[2], 'l', 1, 2, &v.links[0]), "keys/f")
}

// The root's hash covers the protected directory, and caches rely on it.
func TestAReadAboveAProtectedDirectoryFollowsItsChain(t *testing.T) {
	v := newVault(t, 0)
	v.read(v.bob, stat("keys"))
	v.write()
	for range 5 {
		fx.Must(v.bob.Accept(v.unvectored(v.states[0], format.Query{})))
	}
	v.alarms(v.states[1], "keys/f")
}

func TestTheWayToARuleCannotBeDiverted(t *testing.T) {
	v := &vault{scene: newScene(t), alice: team.Client(alice), bob: team.Client(bob)}
	v.save(v.alice, fx.Do(format.MakeDir, "top"), fx.Do(format.MakeDir, "top/keys"), fx.Write("a", 1), fx.Write("b", 1), fx.Write("c", 1))
	v.amend(v.alice, fx.Protect("top/keys", 0))
	top, list := fx.Path("top")[0], format.Query{Kind: format.List, Limit: 1}
	for more := true; more; { // on the pages before and after its own, too
		page := v.read(v.bob, list).Answers[0]
		list.After, more = &page.Children[0].Tag, page.More
	}
	var w merkle.Walk
	gone, link, twin := v.state(v.Size()), v.state(v.Size()), v.state(v.Size())
	gone.Files = w.Set(gone.Files, top, nil)
	link.Files = w.Set(link.Files, top, merkle.Leaf(top, codec.Encode(&format.Entry{Kind: format.Symlink})))
	twin.Files = w.Set(twin.Files, top.File(), merkle.Leaf(top.File(), codec.Encode(&format.Entry{Kind: format.Symlink})))
	for _, made := range []state.State{gone, link, twin} {
		for _, q := range []format.Query{stat("top"), {Kind: format.List, Limit: 9}} {
			wantAlarm(t, v.refused(v.bob, v.unvectored(made, q)))

			r, before := v.unvectored(made, q), v.bob.Head.Frontier()
			old := &proof.OldState{HeaderProof: proof.HeaderProof{Before: before, Header: r.Steps[0].Header}, Witness: r.Witness}
			head := (&format.Checkpoint{Before: before, Header: old.Header}).Head()
			_, err := verify.OldState(old, head, head.Size, v.bob.Policy, []format.Query{q})
			wantProofError(t, err)
		}
	}
}

func found(links ...format.PlacedLink) *state.Answer {
	return &state.Answer{Tip: &links[len(links)-1], Links: links}
}

func TestOnChain(t *testing.T) {
	v := newVault(t, 3)
	rule, l := &v.bob.Policy.Rules[1], v.links
	q := stat("keys/f")
	then, size := v.states[1].Query(new(merkle.Walk), &q), l[0].Epoch+1
	check := func(size uint64, then state.Answer, links *state.Answer) error {
		return v.bob.CheckOldChainState(v.bob.Policy, rule, size, &then, links)
	}
	if err := check(size, then, found(l...)); err != nil {
		t.Fatal(err)
	}
	altered, short := then, found(l...)
	altered.AncestorHashes, short.Links = []format.Hash{{}, {1}}, l[:2]
	wantAlarm(t, check(size, altered, found(l...)))
	wantAlarm(t, check(size-1, then, found(l...)))
	wantAlarm(t, check(l[1].Epoch+1, then, found(l...)))
	wantAlarm(t, check(size, then, found(l[0], l[2])))
	wantAlarm(t, check(size, then, short))
}

func TestLinked(t *testing.T) {
	v := newVault(t, 3)
	l := v.links
	own, lost, unplaced := &l[1].ChainLink, v.signed(alice, &l[0], format.Hash{}), v.signed(alice, &l[2], format.Hash{})
	for _, err := range []error{
		v.alice.CheckLinkResult(own, format.OK, found(l[1:]...)),
		v.alice.CheckLinkResult(lost, format.StaleLink, found(l[1:]...)),
		v.alice.CheckLinkResult(unplaced, format.Void, &state.Answer{Tip: &l[2]}),
	} {
		if err != nil {
			t.Error(err)
		}
	}
	swapped, short := slices.Clone(l[1:]), found(l[1:]...)
	swapped[0].ChainLink, short.Links = *lost, l[1:2]
	wantAlarm(t, v.alice.CheckLinkResult(own, format.Void, found(l[1:]...)))
	wantAlarm(t, v.alice.CheckLinkResult(lost, format.OK, found(l[1:]...)))
	wantAlarm(t, v.alice.CheckLinkResult(lost, format.OK, found(swapped...)))
	wantAlarm(t, v.alice.CheckLinkResult(own, format.Void, found(l[2])))
	wantAlarm(t, v.alice.CheckLinkResult(own, format.OK, short))
	wantAlarm(t, v.alice.CheckLinkResult(own, format.OK, found(l[0], l[1], l[2])))
	unchained := format.PlacedLink{ChainLink: *lost}
	wantAlarm(t, v.alice.CheckLinkResult(own, format.OK, found(l[1], unchained)))
	first := l[0]
	first.Length = 5 // it has no predecessor, like the first that is asked for
	wantAlarm(t, v.alice.CheckLinkResult(own, format.Void, found(first)))
}

func TestEachProtectedDirectoryHasItsOwnChain(t *testing.T) {
	v := newVault(t, 1)
	v.save(v.alice, fx.Do(format.MakeDir, "top"), fx.Do(format.MakeDir, "top/more"))
	v.amend(v.alice, format.Edits{Rules: []format.Rule{{ID: 2, Path: fx.Path("top/more"), Chain: 2}}})
	if v.read(v.bob, stat("keys/f"), stat("top/more/f")); len(v.bob.Chains) != 2 {
		t.Errorf("got %v", v.bob.Chains)
	}
}

func TestLinksAreAskedForOnlyWhereTheyMatter(t *testing.T) {
	v := newVault(t, 2)
	if f := v.read(v.bob, format.Query{Kind: format.ChainLinks, Path: fx.Path("keys"), Limit: 1}).Answers[0]; len(f.Links) != 1 || !f.More {
		t.Errorf("a page of links: %+v", f)
	}
	if len(ask(v.bob, stat("other")).Queries) != 1 {
		t.Error("a read elsewhere asks for links")
	}
	ended := v.bob.Policy.Rules[1]
	ended.Removed = true
	v.amend(v.alice, format.Edits{Rules: []format.Rule{ended}})
	if v.sync(v.bob); len(ask(v.bob, stat("keys/f")).Queries) != 1 {
		t.Error("a read asks for the links of a rule that has ended")
	}
}

func TestListingCannotLeaveOutTheWayToARule(t *testing.T) {
	v := newVault(t, 0)
	first, last := format.Tag{}, format.Tag{0: 0xff, 1: 0xff}
	list := func(made state.State, after *format.Tag, limit uint16) error {
		_, err := v.bob.Accept(forge(v.bob, made, ask(v.bob, format.Query{Kind: format.List, After: after, Limit: limit})))
		return err
	}
	dir := func(tag format.Tag) *merkle.Node {
		return merkle.Dir(tag, codec.Encode(&format.Entry{Kind: format.Dir}), nil)
	}
	before, around := v.states[0], v.states[0]
	before.Files = dir(first)
	around.Files = (*merkle.Arena)(nil).Build([]*merkle.Node{dir(first), dir(last), dir(format.Tag{0: 0xff, 1: 0xff, 2: 1})}, 0)
	wantAlarm(t, list(before, nil, 9))
	wantAlarm(t, list(around, nil, 2))
	wantAlarm(t, list(around, &first, 9))
	if err := errors.Join(list(around, nil, 1), list(around, &last, 9)); err != nil {
		t.Errorf("on pages before and after it: %v", err)
	}
}
