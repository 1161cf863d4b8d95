package state_test

import (
	"errors"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func rules(r ...format.Rule) format.Edits { return format.Edits{Rules: r} }

func mkdir(path string) format.Change { return fx.Do(format.MakeDir, path) }

var everyone = format.UserSet{Everyone: true}

// ruled returns a world in which only user 1 writes in the protected top/keys,
// only group 0 (user 2) writes in group, and zone has keys of its own.
func ruled(t *testing.T) *world {
	w := newWorld(t)
	w.expect(format.OK, w.update(0, mkdir("top"), mkdir("top/keys"), mkdir("group"), mkdir("zone"), mkdir("free"), fx.Write("file", 1)))
	e := fx.Protect("top/keys", 1)
	e.Groups, e.Users = []format.Group{{Name: "g"}}, []format.User{{ID: 2, Name: "user2", Groups: []format.GroupID{0}}}
	e.Keys = []format.ZoneKey{{ID: 1, Zone: 3}}
	e.Rules = append(e.Rules,
		format.Rule{ID: 2, Path: fx.Path("group"), Writers: format.UserSet{Groups: []format.GroupID{0}}},
		format.Rule{ID: 3, Path: fx.Path("zone"), Writers: everyone, Readers: &everyone})
	w.expect(format.OK, w.amendment(0, e))
	return w
}

func TestRules(t *testing.T) {
	w := ruled(t)
	w.expect(format.Denied, w.update(1, fx.Write("group/f", 1)))
	w.expect(format.Denied, w.update(0, fx.Write("top/keys/f", 1)))
	w.expect(format.Denied, w.update(1, fx.Move("file", "group/f")))
	w.expect(format.OK, w.update(2, fx.Write("group/f", 1), fx.Write("zone/f", 1), mkdir("group/d")))
	w.expect(format.Denied, w.update(1, fx.Write("group/d/f", 1)))
	w.expect(format.Denied, w.update(1, fx.Move("group/f", "f")))
	w.expect(format.Denied, w.update(1, fx.Do(format.Remove, "group/f")))
	w.expect(format.OK, w.update(1, fx.Do(format.Check, "group/f"), fx.Do(format.EnsureDir, "group/d")))
	w.expect(format.OK, w.update(2, fx.Move("group/f", "free/f")))
	w.expect(format.CrossZone, w.update(2, fx.Move("zone/f", "f")))
	w.expect(format.CrossZone, w.update(1, fx.Write("f", 1), fx.Write("top/keys/f", 1)))
	w.expect(format.CrossZone, w.update(1, fx.Write("top/keys/f", 1), fx.Write("f", 1)))
	w.expect(format.Pinned, w.update(1, fx.Move("top", "moved")))
	w.expect(format.Pinned, w.update(1, fx.Move("free", "top/keys")))
	w.expect(format.Pinned, w.update(1, fx.Do(format.RemoveTree, "top")))
	w.expect(format.Pinned, w.update(1, fx.Do(format.RemoveDir, "top/keys")))
	w.expect(format.Invalid, w.update(1, fx.Do(format.RemoveTree, "")))
}

func (w *world) announcement(by format.DeviceID, lease uint16) order {
	o := order{Structure: fx.Announce(w.Policy, w.Vector.At(0)+1, lease)}
	o.Device = by
	return o
}

// linked takes a turn that lasts for the next epoch, and makes an update for it.
func (w *world) linked(by format.DeviceID, changes ...format.Change) order {
	w.t.Helper()
	w.expect(format.OK, w.announcement(by, 2))
	return w.rehearsed(by, changes...)
}

// rehearsed gives an update to top/keys its link.
func (w *world) rehearsed(by format.DeviceID, changes ...format.Change) order {
	o := w.update(by, changes...)
	stamp := format.NewStamp(by, w.Vector.At(by.Slot())+1, 0)
	f := w.look(format.Query{Kind: format.DryRun, Path: fx.Path("top/keys"), Update: o.Update, Stamp: stamp})
	o.View.Size = w.header.Number + 1
	o.Update.Link = team.Link(by, 1, f.Tip, f.DryRunHash, o.View)
	return o
}

func TestAnnouncements(t *testing.T) {
	w := ruled(t)
	for _, c := range []struct {
		want  format.Status
		spoil func(*order)
	}{
		{format.Invalid, func(o *order) { o.Update.Changes = []format.Change{fx.Write("f", 1)} }},
		{format.Invalid, func(o *order) { o.Update.Link = new(format.ChainLink) }},
		{format.Invalid, func(o *order) { o.Update.Reserve.Rule = 2 }},
		{format.Invalid, func(o *order) { o.Update.Reserve.Rule = 9 }},
		{format.Denied, func(o *order) { o.Device = 2 }},
		{format.StaleLink, func(o *order) { o.Update.Reserve.Length++ }},
	} {
		o := w.announcement(1, 9)
		c.spoil(&o)
		w.expect(c.want, o)
	}
	w.expect(format.OK, w.announcement(1, 9))
}

func TestAnAdministratorsHoldKeepsLinksOut(t *testing.T) {
	w, write := ruled(t), fx.Write("top/keys/f", 1)
	w.expect(format.OK, w.amendment(0, fx.Protect("top/keys", 0, 1)))
	hold := func(by format.DeviceID) order {
		o := w.announcement(by, 4)
		o.Update.Reserve.Length = 0
		return o
	}
	w.expect(format.StaleLink, hold(1))
	w.expect(format.OK, w.announcement(1, 99))
	w.expect(format.StaleLink, w.announcement(0, 99))
	w.expect(format.OK, hold(0))
	w.expect(format.StaleLink, w.rehearsed(1, write))
	w.expect(format.StaleLink, w.rehearsed(0, write))
	w.expect(format.StaleLink, w.announcement(1, 99))
	w.expect(format.OK, w.linked(1, write))
}

func TestALinkNeedsItsWritersTurn(t *testing.T) {
	w, write := ruled(t), fx.Write("top/keys/f", 1)
	w.expect(format.OK, w.amendment(0, fx.Protect("top/keys", 1, 2)))
	w.expect(format.StaleLink, w.rehearsed(1, write))

	w.expect(format.OK, w.announcement(1, 4))
	w.expect(format.StaleLink, w.announcement(2, 4))
	w.expect(format.StaleLink, w.rehearsed(2, write))
	w.epoch()
	w.expect(format.StaleLink, w.rehearsed(1, write)) // the turn has just lapsed

	w.expect(format.OK, w.announcement(2, 9))
	blind := w.rehearsed(2, write)
	blind.View.Size-- // so readers that began after this view may have finished
	blind.Update.Link = team.Link(2, 1, nil, blind.Update.Link.Root, blind.View)
	w.expect(format.StaleLink, blind)
	w.expect(format.OK, w.rehearsed(2, write))
	w.expect(format.OK, w.linked(1, write)) // the link has ended the turn
}

func TestLinks(t *testing.T) {
	w := ruled(t)
	write := fx.Write("top/keys/f", 1)
	w.expect(format.StaleLink, w.update(1, write))
	w.expect(format.OK, w.linked(1, write, mkdir("top/keys/d"), fx.Move("top/keys/f", "top/keys/d/f")))
	w.expect(format.StaleLink, w.linked(1, fx.Write("elsewhere", 1)))
	w.expect(format.NotFound, w.linked(1, fx.Do(format.Remove, "top/keys/absent")))
	for _, c := range []struct {
		want   format.Status
		signer format.DeviceID
		spoil  func(*format.ChainLink)
	}{
		{format.StaleLink, 1, func(l *format.ChainLink) { l.Rule++ }},
		{format.StaleLink, 1, func(l *format.ChainLink) { l.Length++ }},
		{format.StaleLink, 1, func(l *format.ChainLink) { l.Prev[0]++ }},
		{format.Invalid, 1, func(l *format.ChainLink) { l.Root[0]++ }},
		{format.Invalid, 1, func(l *format.ChainLink) { l.View.Root[0]++ }},
		{format.Invalid, 1, func(l *format.ChainLink) { l.Device++ }},
		{format.Invalid, 2, func(*format.ChainLink) {}},
		{format.OK, 1, func(*format.ChainLink) {}},
	} {
		o := w.linked(1, write)
		c.spoil(o.Update.Link)
		o.Update.Link.Signature = team.Keys[c.signer].Sign(o.Update.Link.Claim(w.Policy.FS))
		w.expect(c.want, o)
	}
	w.expect(format.OK, w.linked(1, fx.Do(format.RemoveTree, "top/keys/d")))
	f := w.look(format.Query{Kind: format.ChainLinks, Path: fx.Path("top/keys"), Since: 1, Limit: 1})
	if f.Tip.Length != 3 || w.Vector.At(0) != 3 || f.Tip.Root != f.Tree || f.Tip.Epoch != w.header.Number ||
		len(f.Links) != 1 || f.Links[0].Hash() != f.Tip.Prev || !f.More {
		t.Errorf("got %+v", f)
	}
}

func TestLastWriterLeavesOnlyWithAnAnchor(t *testing.T) {
	w := ruled(t)
	rule := w.Policy.Rules[1]
	rule.Writers.Users, rule.Anchor = []format.UserID{2}, format.Hash{1}
	w.expect(format.StaleLink, w.amendment(0, rules(rule)))
	w.expect(format.OK, w.linked(1, fx.Write("top/keys/f", 1)))
	w.expect(format.StaleLink, w.amendment(0, rules(rule)))
	tip := w.look(format.Query{Path: rule.Path}).Tip
	rule.Anchor = tip.Hash()
	w.expect(format.OK, w.amendment(0, rules(rule)))
	w.expect(format.OK, w.linked(2, fx.Write("top/keys/f", 2)))

	forged := format.PlacedLink{ChainLink: *team.Link(2, 1, tip, format.Hash{}, tip.View)}
	forged.Root[0]++
	if w.Policy.AcceptsTip(&rule, &forged) || w.Policy.AcceptsTip(&rule, &format.PlacedLink{ChainLink: *team.Link(2, 2, tip, format.Hash{}, tip.View)}) {
		t.Error("a forged link, or another directory's, is backed")
	}
	rule.Writers.Users, rule.Removed = nil, true
	w.expect(format.OK, w.amendment(0, rules(rule)))
	w.expect(format.OK, w.update(0, fx.Do(format.RemoveTree, "top")))
}

func TestAmendmentsMeetTheTree(t *testing.T) {
	w := ruled(t)
	zone := format.Edits{Rules: []format.Rule{{ID: 4, Path: fx.Path("free"), Readers: &everyone}}, Keys: []format.ZoneKey{{ID: 2, Zone: 4}}}
	w.expect(format.OK, w.update(0, fx.Write("free/f", 1), fx.Write("zone/f", 1)))
	w.expect(format.NotFound, w.amendment(0, rules(format.Rule{ID: 4, Path: fx.Path("absent")})))
	w.expect(format.NotDir, w.amendment(0, rules(format.Rule{ID: 4, Path: fx.Path("file")})))
	w.expect(format.NotEmpty, w.amendment(0, rules(format.Rule{ID: 4, Path: fx.Path("free"), Chain: 2})))
	w.expect(format.NotEmpty, w.amendment(0, zone))
	w.expect(format.OK, w.amendment(0, rules(format.Rule{ID: 4, Path: fx.Path("free"), Anchor: format.Hash{1}})))

	ended, group := w.Policy.Rules[3], w.Policy.Rules[2]
	w.expect(format.OK, w.amendment(0, rules(ended)))
	stale := w.update(0, fx.Do(format.Remove, "zone/f"))
	ended.Removed, group.Removed = true, true
	w.expect(format.NotEmpty, w.amendment(0, rules(ended)))
	w.expect(format.OK, w.amendment(0, rules(group)))
	w.expect(format.OK, stale)
	w.expect(format.OK, w.amendment(0, rules(ended)))
	w.expect(format.Void, stale)
}

func TestAmendmentResults(t *testing.T) {
	w := newWorld(t)
	edits := format.Edits{Groups: []format.Group{{}}}
	w.expect(format.Denied, w.amendment(1, edits))
	w.expect(format.Invalid, w.amendment(0, format.Edits{Groups: []format.Group{{ID: 1}}}))
	o := w.amendment(0, edits)
	o.void = true
	w.expect(format.Void, o)
	o.void, o.Device = false, 1 // its author was told that it failed, and nobody else may bring it back
	w.expect(format.Denied, o)
	o.Device = 0
	w.expect(format.OK, o)
	w.expect(format.Conflict, o)
}

func TestAmendmentChain(t *testing.T) {
	p := team.Policy
	for i, c := range []struct {
		want   error
		signer format.DeviceID
		spoil  func(*format.Amendment)
	}{
		{nil, 0, func(*format.Amendment) {}},
		{state.ErrStaleAmendment, 0, func(a *format.Amendment) { a.Number++ }},
		{state.ErrStaleAmendment, 0, func(a *format.Amendment) { a.Prev[0]++ }},
		{state.ErrNotAdmin, 1, func(*format.Amendment) {}},
		{state.ErrNotAdmin, 1, func(a *format.Amendment) { a.Signer = 1 }},
		{state.ErrNotAdmin, 0, func(a *format.Amendment) { a.Signer = 9 }},
	} {
		a := team.Amendment(p, 0, format.Edits{})
		c.spoil(a)
		a.Signature = team.Keys[c.signer].Sign(a.Claim(p.FS))
		if _, err := p.Amend(*a); !errors.Is(err, c.want) {
			t.Errorf("case %d: %v", i, err)
		}
	}
	if same, _ := p.Amend(); same != p {
		t.Error("callers tell by its address that a policy has not changed")
	}
}

func TestBadGenesis(t *testing.T) {
	for name, spoil := range map[string]func(*format.Amendment){
		"number 1":         func(a *format.Amendment) { a.Number = 1 },
		"not by an admin":  func(a *format.Amendment) { a.Signer = 1 },
		"a stray key":      func(a *format.Amendment) { a.Keys = append(a.Keys, format.ZoneKey{ID: 5}) },
		"no settings":      func(a *format.Amendment) { a.Settings = nil },
		"no root rule":     func(a *format.Amendment) { a.Rules[0].Path = fx.Path("a") },
		"no readers":       func(a *format.Amendment) { a.Rules[0].Readers = nil },
		"a protected root": func(a *format.Amendment) { a.Rules[0].Chain = 1 },
		"the root as rule 1": func(a *format.Amendment) {
			a.Rules, a.Keys[0].Zone = []format.Rule{{Removed: true}, {ID: 1, Readers: &everyone}}, 1
		},
	} {
		a := fx.NewTeam(0, 1).Genesis.Amendment
		spoil(&a)
		a.Signature = team.Keys[0].Sign(a.Claim(a.Hash()))
		if _, err := state.GenesisPolicy(&a); err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

func TestBadEdits(t *testing.T) {
	key := fx.Key("new").Public()
	settings := func(apply, vouchers, generation uint32) format.Edits {
		return format.Edits{Settings: &format.Settings{Apply: apply, Vouchers: vouchers, Generation: generation}}
	}
	nodes := func(n ...format.Node) format.Edits { return format.Edits{Nodes: n} }
	devices := func(d ...format.Device) format.Edits { return format.Edits{Devices: d} }
	amend := func(p *state.Policy, e format.Edits) (*state.Policy, error) { return p.Amend(*team.Amendment(p, 0, e)) }
	node, own := team.Policy.Nodes[0], team.Policy.Devices
	p := ruled(t).Policy
	for _, e := range []format.Edits{
		settings(1, format.MaxVouchers, 1), nodes(node, format.Node{ID: 1, Key: key, State: format.NodeRemoved}),
		devices(format.Device{ID: 2, User: 2, Name: own[2].Name, Key: own[2].Key, Revoked: true}),
		rules(format.Rule{ID: 4, Path: fx.Path("gone"), Readers: &everyone, Removed: true}),
	} {
		p = fx.Must(amend(p, e))
	}
	snapshots := make([]format.Snapshot, format.MaxSnapshots+1)
	for id := range snapshots {
		snapshots[id].ID = uint32(id)
	}
	var crowd format.Edits
	for id := 2; id <= format.MaxNodes; id++ {
		crowd.Nodes = append(crowd.Nodes, format.Node{ID: format.NodeID(id), Key: format.PublicKey{byte(id), byte(id >> 8)}})
	}
	for name, e := range map[string]format.Edits{
		"another apply":            settings(format.ApplyVersion+1, 2, 1),
		"no vouchers":              settings(1, 0, 1),
		"too many vouchers":        settings(1, format.MaxVouchers+1, 1),
		"an earlier generation":    settings(1, 2, 0),
		"too many nodes":           crowd,
		"a node's unknown state":   nodes(format.Node{ID: 2, State: 3}),
		"a node's new key":         nodes(format.Node{}),
		"a removed node's return":  nodes(format.Node{ID: 1, Key: key}),
		"a gap in the numbers":     nodes(format.Node{ID: 3}),
		"two nodes with one key":   nodes(format.Node{ID: 2, Key: key}),
		"no active node":           nodes(format.Node{Key: node.Key, State: format.NodeDraining}),
		"no administrator":         {Users: []format.User{{Name: "user0"}}},
		"two users with one name":  {Users: []format.User{{ID: 3, Name: "user0"}}},
		"two groups with one name": {Groups: []format.Group{{ID: 1, Name: "g"}}},
		"a revoked administrator":  devices(format.Device{Name: own[0].Name, Key: own[0].Key, Revoked: true}),
		"a device of nobody":       devices(format.Device{ID: 3, User: 3}),
		"a device's new key":       devices(format.Device{ID: 1, User: 1, Name: own[1].Name}),
		"a device's new owner":     devices(format.Device{ID: 1, Name: own[1].Name, Key: own[1].Key}),
		"a device's new name":      devices(format.Device{ID: 1, User: 1, Name: "x", Key: own[1].Key}),
		"a device's new wrap key":  devices(format.Device{ID: 1, User: 1, Name: own[1].Name, Key: own[1].Key, WrapKey: [32]byte{1}}),
		"a device's namesake":      devices(format.Device{ID: 3, User: 1, Name: own[1].Name, Key: key}),
		"a name that is a flag":    devices(format.Device{ID: 3, User: 1, Name: "-x", Key: key}),
		"a user's new name":        {Users: []format.User{{ID: 1, Name: "x"}}},
		"a group's new name":       {Groups: []format.Group{{Name: "x"}}},
		"a revoked device back":    devices(own[2]),
		"two devices with one key": devices(format.Device{ID: 3, Key: own[1].Key}),
		"a chain out of range":     rules(format.Rule{ID: 5, Path: fx.Path("x"), Chain: format.MaxProtected + 1}),
		"a chain in use":           rules(format.Rule{ID: 5, Path: fx.Path("x"), Chain: 1}),
		"a removed rule's return":  rules(format.Rule{ID: 4, Path: fx.Path("gone"), Readers: &everyone, Removed: true}),
		"a rule that moves":        rules(format.Rule{ID: 2, Path: fx.Path("x")}),
		"a rule's new chain":       rules(format.Rule{ID: 2, Path: fx.Path("group"), Chain: 2}),
		"a zone without readers":   rules(format.Rule{ID: 3, Path: fx.Path("zone")}),
		"a zone without a key":     rules(format.Rule{ID: 5, Path: fx.Path("x"), Readers: &everyone}),
		"two rules in one place":   rules(format.Rule{ID: 5, Path: fx.Path("group")}),
		"a rule under protection":  rules(format.Rule{ID: 5, Path: fx.Path("top/keys/x")}),
		"a snapshot of nothing":    {Snapshots: []format.Snapshot{{Name: "s"}}},
		"too many snapshots":       {Snapshots: snapshots},
		"a key replaced":           {Keys: []format.ZoneKey{{}}},
		"a key of no zone":         {Keys: []format.ZoneKey{{ID: 2, Zone: 5}}},
	} {
		before := string(codec.Encode(p))
		if _, err := amend(p, e); err == nil || string(codec.Encode(p)) != before {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestStoredPolicy(t *testing.T) {
	var p state.Policy
	if err := codec.Decode(codec.Encode(ruled(t).Policy), &p); err != nil || p.Rule(fx.Path("group/d")).ID != 2 {
		t.Fatal(err)
	}
	if p.Rules = nil; codec.Decode(codec.Encode(&p), new(state.Policy)) == nil {
		t.Error("a policy without rules decodes")
	}
	if p.DeviceName(1) != "user1/device1" || p.DeviceName(7) != "device 7" || p.MayWrite(7, &format.Rule{Writers: everyone}) {
		t.Error("an unknown device is taken for a known one")
	}
}

// A stamp has 20 bits for the device.
func TestTooManyDevices(t *testing.T) {
	p := *team.Policy
	p.Devices = make([]format.Device, format.MaxDevices)
	p.Devices[0] = team.Policy.Devices[0]
	_, err := p.Amend(*team.Amendment(&p, 0, format.Edits{Devices: []format.Device{{ID: format.MaxDevices}}}))
	if err == nil || !strings.Contains(err.Error(), "cannot be set") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyANewChainOutdatesUpdatesInFlight(t *testing.T) {
	team := fx.NewTeam(0)
	p, protect := team.Policy, fx.Protect("keys", 0)
	for i, step := range []struct {
		edits format.Edits
		rise  uint32
	}{{protect, 1}, {protect, 0}, {format.Edits{Rules: []format.Rule{{ID: 2, Path: fx.Path("plain")}}}, 0}} {
		next := fx.Must(p.Amend(*team.Amendment(p, 0, step.edits)))
		if next.KeyVersion != p.KeyVersion+step.rise {
			t.Errorf("amendment %d took the secrecy from %d to %d", i, p.KeyVersion, next.KeyVersion)
		}
		p = next
	}
}

func TestLinksSignTheirPathOnceApplySaysSo(t *testing.T) {
	w := ruled(t)
	w.expect(format.OK, w.linked(1, fx.Write("top/keys/f", 1)))
	rule, settings := w.Policy.Rules[1], w.Policy.Settings
	settings.Apply = format.ApplySignedPaths
	w.expect(format.StaleLink, w.amendment(0, format.Edits{Settings: &settings}))
	rule.Anchor = w.look(format.Query{Path: rule.Path}).Tip.Hash()
	w.expect(format.OK, w.amendment(0, format.Edits{Settings: &settings, Rules: []format.Rule{rule}}))

	signed := func(claim func(*format.ChainLink) format.Claim) order {
		o := w.linked(1, fx.Write("top/keys/f", 2))
		o.Update.Link.Signature = team.Keys[1].Sign(claim(o.Update.Link))
		return o
	}
	fs := w.Policy.FS
	w.expect(format.StaleLink, signed(func(l *format.ChainLink) format.Claim { return l.Claim(fs) }))
	w.expect(format.Invalid, signed(func(l *format.ChainLink) format.Claim { return l.ClaimAt(fs, fx.Path("top")) }))
	w.expect(format.OK, signed(func(l *format.ChainLink) format.Claim { return l.ClaimAt(fs, rule.Path) }))
}
