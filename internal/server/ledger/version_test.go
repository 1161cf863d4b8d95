package ledger_test

import (
	"errors"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A node that is upgraded applies its log again, and must make the epochs that it had shown.
func TestAnEarlierVersionsEntryThatCameTooEarlyIsStillVoid(t *testing.T) {
	s := newStory(t)
	s.save(fx.Do(format.MakeDir, "leased"))
	holder := team.Client(1)
	s.catchUp(holder)
	take := &format.Acquire{Serial: 1, Kind: format.SharedLease, Path: fx.Path("leased")}
	s.OrderOps(holder.SignCounted(format.Structure{Op: format.OpSeal, Incarnation: 1, Renewal: &format.Renewal{Acquire: take}}))
	s.catchUp(s.writer)
	update := fx.Update(s.writer.Policy, fx.Write("leased/f", 1))
	s.writer.Aged = s.Size()
	entry := epoch.Entry{Structure: s.writer.SignCounted(update).Structure, UnagedFrom: s.Size()}
	order := func(encoded []byte) []format.Counted {
		var decoded epoch.Entry
		if err := codec.Decode(encoded, &decoded); err != nil {
			t.Fatal(err)
		}
		return s.Order([]epoch.Entry{decoded}).Counted
	}

	encoded := codec.Encode(&entry)
	if counted := order(encoded); len(counted) != 0 {
		t.Fatalf("a new entry was not left out: %v", counted[0].Result)
	}
	encoded[len(codec.Encode(&entry.Structure))] = 0 // its flags were one boolean
	if counted := order(encoded); len(counted) != 1 || counted[0].Result.Status != format.Void {
		t.Errorf("an old entry gave %v", counted)
	}
}

func TestOnlyANodeUpgradesAnOldLedger(t *testing.T) {
	for _, old := range []uint8{2, 3, 4, 5, 6, 7, 8} {
		s := newStory(t)
		s.SetVersion(old)
		s.Restart()
		if version := s.Version(); version != old {
			t.Errorf("reading version %d made it version %d", old, version)
		}
		s.Options.Upgrade = true
		s.Restart()
		if version := s.Version(); version != store.Version {
			t.Errorf("it is still of version %d", version)
		}
	}
}

func TestAnOldHistoryWithARenamingIsNotTakenForDamage(t *testing.T) {
	server := team.Server()
	renaming := format.Edits{Users: []format.User{{ID: 1, Name: "another"}}}
	server.PutAmendment(team.Amendment(server.History.Tip().State.Policy, 0, renaming))
	server.SetVersion(2)
	server.Close()
	_, err := ledger.Open(server.Options, &team.Genesis)
	if err == nil || errors.Is(err, store.ErrDamaged) || !strings.Contains(err.Error(), "earlier version") {
		t.Errorf("got %v", err)
	}
}

func TestALedgerOfVersion1IsRefusedInWords(t *testing.T) {
	server := team.Server()
	server.SetVersion(1)
	server.Close()
	_, err := ledger.Open(server.Options, &team.Genesis)
	if err == nil || errors.Is(err, store.ErrDamaged) || !strings.Contains(err.Error(), "version 1 of the format") {
		t.Errorf("got %v", err)
	}
}
