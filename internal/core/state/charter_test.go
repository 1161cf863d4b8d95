package state_test

import (
	"errors"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

var (
	chartered  = fx.NewPresentTeam(0, 1)
	secondRoot = fx.Key("second root")
	addingNode = format.Edits{Nodes: []format.Node{{ID: 1, Key: fx.Key("added").Public()}}}
)

func amendedBy0(p *state.Policy, e format.Edits) (*state.Policy, error) {
	return p.Amend(*chartered.Amendment(p, 0, e))
}

// resigned returns edits whose charter has been changed, and then signed by some keys.
func resigned(p *state.Policy, e format.Edits, change func(*format.Charter), keys ...format.PrivateKey) format.Edits {
	e = chartered.Chartered(p, e)
	e.Charter.Signatures = nil
	change(e.Charter)
	for _, key := range keys {
		e.Charter.Sign(p.FS, key)
	}
	return e
}

func resuming(p *state.Policy) format.Edits {
	settings := p.Settings
	settings.Generation++
	return format.Edits{Settings: &settings}
}

func TestWhatOnlyACharterAllows(t *testing.T) {
	p := chartered.Policy
	for name, e := range map[string]format.Edits{
		"a node":                    addingNode,
		"a generation":              resuming(p),
		"an administrator":          {Users: []format.User{{ID: 1, Name: "user1", Admin: true}}},
		"an administrator's device": {Devices: []format.Device{{ID: 2, Name: "new", Key: fx.Key("new").Public()}}},
	} {
		if _, err := amendedBy0(p, e); !errors.Is(err, state.ErrNeedsCharter) {
			t.Errorf("%s with no charter: %v", name, err)
		}
		if _, err := amendedBy0(p, chartered.Chartered(p, e)); err != nil {
			t.Errorf("%s with one: %v", name, err)
		}
	}
	settings := p.Settings
	settings.Apply = format.ApplyCharter - 1
	if _, err := amendedBy0(p, format.Edits{Settings: &settings}); !errors.Is(err, format.ErrCharter) {
		t.Error("going back to a version with no charter:", err)
	}
}

func TestABadCharterIsRefusedInWords(t *testing.T) {
	root, thief := chartered.Root, fx.Key("thief")
	keep := func(*format.Charter) {}
	bothRoots := func(h *format.Charter) { h.Roots = append(h.Roots, fx.Roots(2, root, secondRoot)) }
	first := resigned(chartered.Policy, addingNode, bothRoots, root, secondRoot)
	p := fx.Must(amendedBy0(chartered.Policy, first))
	signedElsewhere := resigned(p, format.Edits{}, keep)
	signedElsewhere.Charter.Sign(format.Hash{1}, root)
	signedElsewhere.Charter.Sign(format.Hash{1}, secondRoot)
	signedTwice := resigned(p, format.Edits{}, keep, root)
	signedTwice.Charter.Signatures = slices.Repeat(signedTwice.Charter.Signatures, 2)
	altered := resigned(p, format.Edits{}, keep, root, secondRoot)
	altered.Charter.Nodes = append(altered.Charter.Nodes, thief.Public())
	toThief := func(h *format.Charter) { h.Roots = append(h.Roots, fx.Roots(1, thief)) }

	for name, c := range map[string]struct {
		edits format.Edits
		want  error
	}{
		"replayed":                     {format.Edits{Charter: first.Charter}, state.ErrOldCharter},
		"signed by too few":            {resigned(p, format.Edits{}, keep, root), format.ErrFewSignatures},
		"signed twice by one":          {signedTwice, format.ErrFewSignatures},
		"of another file system":       {signedElsewhere, format.ErrCharter},
		"altered":                      {altered, format.ErrCharter},
		"by a thief's own root":        {resigned(p, format.Edits{}, func(h *format.Charter) { h.Roots = []format.RootSet{fx.Roots(1, thief)} }, thief), format.ErrRivalRoots},
		"by replaced roots":            {resigned(p, format.Edits{}, func(h *format.Charter) { h.Roots = h.Roots[:1] }, root), format.ErrReplacedRoots},
		"new roots alone":              {resigned(p, format.Edits{}, toThief, thief), format.ErrFewSignatures},
		"new roots and too few old":    {resigned(p, format.Edits{}, toThief, thief, root), format.ErrFewSignatures},
		"old roots alone":              {resigned(p, format.Edits{}, toThief, root, secondRoot), format.ErrFewSignatures},
		"a threshold of none":          {resigned(p, format.Edits{}, func(h *format.Charter) { h.Roots = append(h.Roots, fx.Roots(0, root)) }, root, secondRoot), format.ErrCharter},
		"a node dropped":               {resigned(p, format.Edits{}, func(h *format.Charter) { h.Nodes = h.Nodes[:1] }, root, secondRoot), format.ErrCharter},
		"a serving node dropped":       {resigned(p, resuming(p), func(h *format.Charter) { h.Nodes = h.Nodes[:1] }, root, secondRoot), state.ErrNeedsCharter},
		"a generation on another base": {resigned(p, resuming(p), func(h *format.Charter) { h.Base = p.FS }, root, secondRoot), state.ErrMovedBase},
		"another start":                {resigned(p, format.Edits{}, func(h *format.Charter) { h.Start.Size++ }, root, secondRoot), state.ErrMovedBase},
	} {
		if _, err := amendedBy0(p, c.edits); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	if _, err := amendedBy0(p, resigned(p, format.Edits{}, toThief, thief, root, secondRoot)); err != nil {
		t.Error("a change that all have signed:", err)
	}
}

func TestAFirstCharterListsEveryNodeThatThePolicyHasHad(t *testing.T) {
	old := fx.NewTeam(0, 1)
	amend := func(p *state.Policy, e format.Edits) (*state.Policy, error) { return p.Amend(*old.Amendment(p, 0, e)) }
	p := fx.Must(amend(old.Policy, format.Edits{Nodes: []format.Node{{ID: 1, Key: fx.Key("gone").Public(), State: format.NodeRemoved}}}))
	short := old.Chartered(p, format.Edits{})
	short.Charter.Nodes = short.Charter.Nodes[:1]
	short.Charter.Signatures = nil
	short.Charter.Sign(p.FS, old.Root)
	if _, err := amend(p, short); !errors.Is(err, format.ErrCharter) {
		t.Error("without the removed node:", err)
	}
	migrated := fx.Must(amend(p, old.Chartered(p, format.Edits{})))
	var stored state.Policy
	if err := codec.Decode(codec.Encode(migrated), &stored); err != nil || stored.Charter.Hash() != migrated.Charter.Hash() {
		t.Error("the charter is not stored with the policy:", err)
	}
}

func TestACharterThatOmitsADeviceEndsItsOffice(t *testing.T) {
	p := chartered.Policy
	promotion := format.Edits{Users: []format.User{{ID: 1, Name: "user1", Admin: true}}}
	p = fx.Must(amendedBy0(p, resigned(p, promotion, func(h *format.Charter) { h.Admins = h.Admins[1:] }, chartered.Root)))
	if _, err := amendedBy0(p, format.Edits{}); !errors.Is(err, state.ErrNotAdmin) || !p.Administers(1) {
		t.Error(err)
	}
}

// bearersStructure enrols a key as the next device, under a charter that a root key signs.
func bearersStructure(p *state.Policy, bearer, root format.PrivateKey) *format.Structure {
	id := format.DeviceID(len(p.Devices))
	enrolment := format.Edits{Devices: []format.Device{{ID: id, Name: "bearer", Key: bearer.Public()}}}
	a := &format.Amendment{Number: p.Number + 1, Prev: p.Hash, Signer: id}
	a.Edits = resigned(p, enrolment, func(h *format.Charter) { h.Bearer = bearer.Public() }, root)
	a.Signature = bearer.Sign(a.Claim(p.FS))
	s := &format.Structure{Device: id, Op: format.OpAmend, Amendment: a}
	s.Counter = 1
	return s
}

func TestOnlyATrueBearerHasAPlaceWithoutBeingEnrolled(t *testing.T) {
	bearer, p := fx.Key("bearer"), chartered.Policy
	taken := fx.Must(amendedBy0(p, format.Edits{Devices: []format.Device{{ID: 2, User: 1, Name: "other", Key: fx.Key("other").Public()}}}))
	unchartered := fx.NewTeam(0, 1).Policy
	for name, c := range map[string]struct {
		policy    *state.Policy
		structure *format.Structure
		isVoid    bool
		want      error
	}{
		"a true one":                   {p, bearersStructure(p, bearer, chartered.Root), false, nil},
		"a void one":                   {p, bearersStructure(p, bearer, chartered.Root), true, state.ErrNotEnrolled},
		"on his own word":              {p, bearersStructure(p, bearer, bearer), false, state.ErrNotEnrolled},
		"whose number has been taken":  {taken, bearersStructure(p, bearer, chartered.Root), false, state.ErrNotEnrolled},
		"with roots that nobody knows": {unchartered, bearersStructure(unchartered, bearer, chartered.Root), false, state.ErrNotEnrolled},
	} {
		header := state.Genesis(c.policy)
		e := (&state.State{Policy: c.policy}).Begin(new(merkle.Walk), &header, func() format.Head { return format.Head{} })
		_, err := e.Apply(c.structure, c.structure.Hash(), c.isVoid)
		isUntouched := e.Policy == c.policy && len(e.Raised) == 0 && e.Registry == nil
		if !errors.Is(err, c.want) || isUntouched != (err != nil) || e.Policy.Administers(2) != (err == nil) {
			t.Errorf("%s: %v; untouched: %v", name, err, isUntouched)
		}
	}
}

func TestAProtectedRuleFromBeforeTheLimitCanKeepItsLengthButNotGrow(t *testing.T) {
	old := fx.NewTeam(0, 1)
	amend := func(p *state.Policy, e format.Edits) (*state.Policy, error) { return p.Amend(*old.Amendment(p, 0, e)) }
	listing := func(n int) format.Edits { return fx.Protect("p", make([]format.UserID, n)...) }
	p := fx.Must(amend(old.Policy, listing(2000)))
	p = fx.Must(amend(p, old.Chartered(p, format.Edits{})))
	for _, step := range []struct {
		length int
		want   error
	}{{2001, state.ErrLongRule}, {2000, nil}, {1500, nil}, {1501, state.ErrLongRule}, {1, nil}, {1025, state.ErrLongRule}, {1024, nil}} {
		next, err := amend(p, listing(step.length))
		if !errors.Is(err, step.want) {
			t.Fatalf("%d writers: %v", step.length, err)
		}
		if err == nil {
			p = next
		}
	}
	readers := listing(1)
	readers.Rules[0].Readers = &format.UserSet{Groups: make([]format.GroupID, 1025)}
	readers.Keys = []format.ZoneKey{{ID: 1, Zone: 1}}
	if _, err := amendedBy0(chartered.Policy, readers); !errors.Is(err, state.ErrLongRule) {
		t.Error("1025 readers:", err)
	}
}
