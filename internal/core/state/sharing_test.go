package state_test

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func newPeople(p *state.Policy, count int) (e format.Edits) {
	for i := range count {
		user := format.User{ID: format.UserID(len(p.Users) + i), Name: fmt.Sprint("extra", len(p.Users)+i)}
		e.Users = append(e.Users, user)
		key := format.PublicKey(format.BlockHash([]byte(user.Name)))
		e.Devices = append(e.Devices, format.Device{ID: format.DeviceID(len(p.Devices) + i), User: user.ID, Name: "pc", Key: key})
	}
	return e
}

func largeTeam() (*fx.Team, *state.Policy) {
	team := fx.NewPresentTeam(0, 1)
	return team, fx.Must(team.Policy.Amend(*team.Amendment(team.Policy, 0, newPeople(team.Policy, 25_000))))
}

func TestAnEnrolmentCopiesNoPolicy(t *testing.T) {
	team, p := largeTeam()
	first := p
	for range 100 {
		a := team.Amendment(p, 0, newPeople(p, 1))
		fx.Must(p.Preview(a))
		p = fx.Must(p.Amend(*a))
	}
	if &p.Devices[0] != &first.Devices[0] || &p.Users[0] != &first.Users[0] || &p.Rules[0] != &first.Rules[0] {
		t.Fatal("a list was copied")
	}
}

func BenchmarkEnrolmentInALargeTeam(b *testing.B) {
	team, p := largeTeam()
	runtime.GC()
	for b.ReportAllocs(); b.Loop(); {
		p = fx.Must(p.Amend(*team.Amendment(p, 0, newPeople(p, 1))))
	}
}

func repeatsSomebody(users []format.User, devices []format.Device) bool {
	seen, count := map[any]bool{}, 0
	see := func(key any) {
		seen[key] = true
		count++
	}
	for _, u := range users {
		see(u.Name)
	}
	for _, d := range devices {
		see(d.Key)
		if !d.Revoked {
			see([2]any{d.User, d.Name})
		}
	}
	return len(seen) < count
}

func TestPoliciesThatShareMemoryDoNotAffectEachOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		team := fx.NewPresentTeam(0, 1)
		first := fx.Must(team.Policy.Amend(*team.Amendment(team.Policy, 0, newPeople(team.Policy, 60))))
		policies, encoded := []*state.Policy{first}, [][]byte{codec.Encode(first)}
		few := func(label string) int { return rapid.IntRange(0, 5).Draw(t, label) }
		for range 30 {
			p := policies[max(len(policies)-1-few("back"), 0)]
			users, devices := slices.Clone(p.Users), slices.Clone(p.Devices)
			var e format.Edits
			switch few("kind") {
			case 0:
				users = append(users, format.User{ID: format.UserID(len(users)), Name: fmt.Sprint("u", few("name"))})
				e.Users = users[len(users)-1:]
			case 1:
				if devices[len(devices)-1].Revoked {
					continue
				}
				devices[len(devices)-1].Revoked = true
				e.Devices = devices[len(devices)-1:]
			default:
				devices = append(devices, format.Device{ID: format.DeviceID(len(devices)), User: 1, Name: fmt.Sprint("d", few("name")), Key: format.PublicKey{byte(few("key"))}})
				e.Devices = devices[len(devices)-1:]
			}
			next, err := p.Amend(*team.Amendment(p, 0, e))
			if repeatsSomebody(users, devices) != (err != nil) {
				t.Fatalf("%+v: %v", e, err)
			}
			if err == nil {
				want := *next
				want.Users = users
				want.Devices = devices
				policies = append(policies, next)
				encoded = append(encoded, codec.Encode(&want))
			}
		}
		for i, p := range policies {
			if !bytes.Equal(codec.Encode(p), encoded[i]) {
				t.Fatalf("policy %d has changed", i)
			}
			for first := range byte(6) {
				key := format.PublicKey{first}
				want := slices.IndexFunc(p.Devices, func(d format.Device) bool { return d.Key == key && !d.Revoked })
				if id, ok := p.Enrolled(key); ok != (want >= 0) || ok && int(id) != want {
					t.Fatalf("policy %d has key %d at %d, %v, not at %d", i, first, id, ok, want)
				}
			}
		}
	})
}

// Device 1 is a thief's. It must not be able to put words into device 0's mouth by signing on top of them.
func TestOnlyItsOwnSignersLaterAmendmentStandsInForASignature(t *testing.T) {
	chain := func(team *fx.Team, forged int, signers ...format.DeviceID) (all []format.Amendment) {
		p := team.Policy
		for _, signer := range signers {
			all = append(all, *team.Amendment(p, signer, newPeople(p, 1)))
			p = fx.Must(p.Amend(all[len(all)-1]))
		}
		all[forged].Signature[0]++
		return all
	}
	team, unchartered := fx.NewPresentTeam(0, 0, 1), fx.NewTeam(0, 0, 1)
	for name, forged := range map[string][]format.Amendment{
		"under another's":        chain(team, 0, 0, 1),
		"its signer's last":      chain(team, 1, 0, 0, 1, 1),
		"the very last":          chain(team, 1, 0, 0),
		"between two of another": chain(team, 1, 0, 1, 0),
	} {
		if _, err := team.Policy.Amend(forged...); !errors.Is(err, state.ErrNotAdmin) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := unchartered.Policy.Amend(chain(unchartered, 0, 0, 0)...); !errors.Is(err, state.ErrNotAdmin) {
		t.Errorf("one that a note may have to carry: %v", err)
	}
	altered := chain(team, 0, 0, 0)
	altered[0].Users[0].Name = "other"
	altered[1].Prev = altered[0].Hash()
	if _, err := team.Policy.Amend(altered...); !errors.Is(err, state.ErrNotAdmin) {
		t.Errorf("an altered body: %v", err)
	}

	// Servers that spoil a signature which is not checked must gain nothing by it.
	spoiled := chain(team, 0, 0, 0)
	p := fx.Must(team.Policy.Amend(spoiled...))
	all := append([]format.Amendment{team.Genesis.Amendment}, spoiled...)
	if old, err := p.Earlier(spoiled[0].Hash(), all); err != nil || old.Number != 1 {
		t.Errorf("the earlier policy: %v", err)
	}
	all[1] = altered[0]
	if _, err := p.Earlier(spoiled[0].Hash(), all); err == nil {
		t.Error("an altered amendment led to an earlier policy")
	}
}
