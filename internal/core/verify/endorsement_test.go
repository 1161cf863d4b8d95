package verify_test

import (
	"errors"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
)

// hearOfNode admits a node, and has Bob jump over that in a reply which answers nothing.
func (s scene) hearOfNode(signedByIt bool) *verify.Client {
	s.amend(team.Client(alice), format.Edits{Nodes: []format.Node{{ID: 1, Key: newNodeKey.Public()}}})
	b := team.Client(bob)
	reply := s.jump(b)
	if signedByIt {
		head := s.Signed(s.Size())
		reply.Node = 1
		reply.Signature = newNodeKey.Sign(head.Head().Claim(fs, 0))
	}
	s.accept(b, reply)
	return b
}

func TestAnHonestNodeEndorsesEachNewOne(t *testing.T) {
	b := newScene(t).hearOfNode(false)
	if len(b.Endorsements) != 1 || b.Endorsements[0].Signer != team.Node.Public() {
		t.Fatalf("the endorsements are %+v", b.Endorsements)
	}
	if n := b.Note(fs); len(n.Endorsements) != 0 {
		t.Error("a note that the founding node has signed carries an endorsement")
	}
	b.Head.Node = 1
	if n := b.Note(fs); len(n.Endorsements) != 1 || n.Endorsements[0].Header.Policy != b.Policy.Hash {
		t.Errorf("a note that the new node has signed carries %+v", n.Endorsements)
	}
	if nodes, kept := b.Heritage(); len(nodes) != 2 || len(kept) != 1 {
		t.Errorf("a successor gets %d nodes and %d endorsements", len(nodes), len(kept))
	}
}

func TestOnlyADeviceThatLacksAnEndorsementJudgesStaleNotes(t *testing.T) {
	for _, lacks := range []bool{false, true} {
		s := newScene(t)
		elsewhere := team.Client(oscar)
		s.fork(s.Size()).work(elsewhere, 1)
		b := s.hearOfNode(lacks)
		b.Head.Generation = 1
		verdict, err := b.Compare(fs, elsewhere.Note(fs))
		if lacks != (verdict == verify.Forked) || lacks == errors.Is(err, verify.ErrStaleNote) {
			t.Errorf("with the endorsement lacking (%v), the verdict is %v: %v", lacks, verdict, err)
		}
		if nodes, _ := b.Heritage(); lacks && len(nodes) != 1 {
			t.Error("a successor takes a node for introduced that nobody has endorsed")
		}
	}
}

// The floor of such an endorsement would be dropped as stale.
func TestAnEndorsementOfAnEarlierGenerationShowsAForkOnlyUnderAnotherPolicy(t *testing.T) {
	s := newScene(t)
	s.Order(nil)
	twoAdmins := founded().withOffice(alice, mallory, true)
	revoked := twoAdmins.without(alice, mallory)
	usurped := twoAdmins.withNode(mallory, newNodeKey)
	reader := team.Client(bob)
	reader.Policy = revoked.policy
	reader.Amendments = func() []format.Amendment { return revoked.chain }
	reader.Head = s.Signed(s.Size())
	reader.Head.Generation = 1

	s.Order(nil)
	author := team.Client(oscar)
	author.Head = usurped.note(s, oscar).Head
	author.Head.Generation = 2
	author.Head.Signature = newNodeKey.Sign(author.Head.Head().Claim(fs, 2))
	note := author.Note(fs)
	note.Admissions = usurped.note(s, oscar).Admissions
	note.Lineage = slices.Concat(usurped.chain[1:], revoked.chain[1:])
	for want, signed := range map[verify.Verdict]line{verify.Forked: usurped, verify.Unproven: revoked} {
		note.Endorsements = []verify.VectorCheckpoint{signed.endorsement(s)}
		if verdict, err := reader.Compare(fs, note); verdict != want {
			t.Errorf("the verdict is %v, not %v: %v", verdict, want, err)
		}
	}
}

func TestOnlyADeviceThatLacksAnEndorsementUsesANoteThatRestsOnARevokedKey(t *testing.T) {
	twoAdmins := founded().withOffice(alice, mallory, true)
	revoked := twoAdmins.without(alice, mallory)
	for _, lacks := range []bool{false, true} {
		s := newScene(t)
		s.Order(nil)
		note := twoAdmins.withNode(mallory, newNodeKey).note(s, oscar)
		note.Endorsements = nil
		reader := team.Client(bob)
		reader.Policy = revoked.policy
		reader.Endorsements = newScene(t).hearOfNode(lacks).Endorsements
		_, err := reader.Compare(fs, note)
		if lacks != (len(reader.PendingNotes) == 1) {
			t.Errorf("with the endorsement lacking (%v), there are %d floors: %v", lacks, len(reader.PendingNotes), err)
		}
	}
}

// No node signs the genesis, so a colleague can give it any policy.
func TestALineageThatNoNodeSignedRaisesNoAlarm(t *testing.T) {
	s, b := newScene(t), team.Client(bob)
	s.work(b, 1)
	madeUp := format.Amendment{Number: 1}
	author := team.Client(mallory)
	author.Unvouched = &format.Checkpoint{Header: format.Header{Policy: madeUp.Hash()}}
	note := author.Note(fs)
	note.Lineage = []format.Amendment{madeUp}
	if verdict, err := b.Compare(fs, note); verdict == verify.Forked {
		t.Errorf("the servers are honest, and Bob is told: %v", err)
	}
}
