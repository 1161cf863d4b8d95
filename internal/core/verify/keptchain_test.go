package verify_test

import (
	"fmt"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

var teamWithCharter = fx.NewPresentTeam(0, 1, 2)

func underCharter(edits ...format.Edits) lineage {
	l := lineage{teamWithCharter.Policy, []format.Amendment{teamWithCharter.Genesis.Amendment}}
	for _, e := range edits {
		l = l.with(*teamWithCharter.Amendment(l.Policy, alice, e))
	}
	return l
}

// spoilt returns the amendments as servers can get a device to accept them.
func (l lineage) spoilt() []format.Amendment {
	chain := slices.Clone(l.chain)
	for i := 1; i < len(chain)-1; i++ {
		chain[i].Signature = format.Signature{}
	}
	fx.Must(verify.OldPolicy(chain, l.FS, l.Hash))
	return chain
}

func TestSpoiltSignaturesHideNoGrantThatWasWithdrawn(t *testing.T) {
	membership := func(groups ...format.Group) format.Edits {
		return format.Edits{Groups: groups, Users: []format.User{{ID: 1, Name: "user1", Groups: []format.GroupID{0}}}}
	}
	group := format.Edits{Groups: []format.Group{{Name: "release"}}}
	had := underCharter(group, membership(), bobAsUser)
	now := underCharter(group, membership(format.Group{ID: 1, Name: "other-words"}))
	want := compareBranch(had, now).Objections()
	got := fx.Must(verify.CompareBranch(had.Policy, had.spoilt(), now.chain)).Objections()
	if len(want) == 0 || !slices.Equal(got, want) {
		t.Fatalf("the objections are %q, and %q with true signatures", got, want)
	}
}

func TestSpoiltSignaturesCutNoAcceptedAmendmentFromEvidence(t *testing.T) {
	var edits []format.Edits
	for i := range 8 {
		edits = append(edits, format.Edits{Groups: []format.Group{{ID: format.GroupID(i), Name: fmt.Sprint("g", i)}}})
	}
	had := underCharter(edits...)
	forged := format.Amendment{Number: had.Number + 1, Prev: had.Hash}
	if got := verify.GoodChain(append(had.spoilt(), forged), had.FS, len(had.chain)); len(got) != len(had.chain) {
		t.Fatalf("%d amendments are kept, want %d", len(got), len(had.chain))
	}
}
