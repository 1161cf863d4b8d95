package branch

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// With the certificate, Bob takes Alice's note for stale. So she must believe his.
func TestACertificateOfTheThiefsNodeShowsTheFork(t *testing.T) {
	t.Parallel()
	w, bobs := newWorldWithAnOldHome(t)
	bobs.certifies.Store(true)
	w.noteOf("laptop")
	ofBob := w.noteOf("bob")
	if verdict, err := w.compare("laptop", ofBob); verdict != client.Forked {
		t.Errorf("Alice is told %v: %v", verdict, err)
	}
}

// The servers give Bob the certificate only once he has written the note that Alice refuses.
func TestACertificateThatComesDuringAnExchangeHidesNoFork(t *testing.T) {
	t.Parallel()
	w, bobs := newWorldWithAnOldHome(t)
	ofBob := w.noteOf("bob")
	ofAlice := w.noteOf("laptop")
	bobs.certifies.Store(true)
	if len(fx.Must(device.ParseNote(w.noteOf("bob"))).Certificates) == 0 {
		t.Fatal("the attack was not set up")
	}
	toAlice, errAlice := w.compare("laptop", ofBob)
	toBob, errBob := w.compare("bob", ofAlice)
	if toAlice != client.Forked && toBob != client.Forked {
		t.Errorf("Alice is told %v (%v), and Bob %v (%v)", toAlice, errAlice, toBob, errBob)
	}
}

func TestAMadeUpCertificateRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	w := newHonestWorld(t, "laptop", "bob", "mallory")
	w.revokeFounder()
	fs := w.genesis.Amendment.Hash()
	hers := fx.Key("Mallory's node").Public()
	byTheRevokedKey := format.Certify(fs, w.keyOf("founder"), hers)
	misnamed := byTheRevokedKey
	misnamed.Signer = fx.Key("node").Public()
	ofAnotherNode := format.Certify(fs, fx.Key("node"), fx.Key("second").Public())
	altered := ofAnotherNode
	altered.Node = hers
	ofAnotherFileSystem := format.Certify(Random(), fx.Key("node"), hers)

	note := fx.Must(device.ParseNote(w.makeUpNote(1)))
	for i, certificate := range []format.Certificate{byTheRevokedKey, misnamed, ofAnotherNode, altered, ofAnotherFileSystem} {
		note.Certificates = []format.Certificate{certificate}
		if verdict, err := w.compare("bob", device.FormatNote(note)); !errors.Is(err, verify.ErrUnknownNode) {
			t.Fatalf("with certificate %d, Bob is told %v: %v", i, verdict, err)
		}
	}
}

// Nobody gives Carol a certificate, as if the founding node were gone.
func TestANewcomerInheritsCertificates(t *testing.T) {
	t.Parallel()
	w := newHonestWorld(t, "bob")
	w.addSecondNode("founder")
	w.invite("carol", "bob", "founder")
	w.main.certifies.Store(false)
	w.main.signAs(1, "second")
	if len(fx.Must(device.ParseNote(w.noteOf("carol"))).Certificates) != 1 {
		t.Error("her note has no certificate of the node that signed it")
	}
}
