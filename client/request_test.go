package client

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

// Someone on the way could otherwise invite a newcomer to a file system of his
// own, and then pass the request on as if it were for the true one.
func TestTheSignatureAndTheFingerprintCoverAllOfARequest(t *testing.T) {
	key := format.NewPrivateKey([32]byte{1})
	sent := Request{User: "dave", Device: "pc", key: key.Public(), fs: format.Hash{1}}
	sent.signature = key.Sign(sent.claim())
	if got, err := ParseRequest(sent.String()); got != sent {
		t.Fatalf("it arrives as %+v, %v", got, err)
	}
	for part, alter := range map[string]func(*Request){
		"user":         func(r *Request) { r.User = "alice" },
		"device":       func(r *Request) { r.Device = "phone" },
		"signing key":  func(r *Request) { r.key = format.NewPrivateKey([32]byte{2}).Public() },
		"wrapping key": func(r *Request) { r.wrapKey[0]++ },
		"file system":  func(r *Request) { r.fs = format.Hash{} },
	} {
		altered := sent
		alter(&altered)
		if _, err := ParseRequest(altered.String()); !errors.Is(err, ErrInvalid) {
			t.Errorf("with another %s: %v", part, err)
		}
		if altered.Fingerprint() == sent.Fingerprint() {
			t.Errorf("the fingerprint does not cover the %s", part)
		}
	}
	sent.invited.Number++
	if sent.check() == nil {
		t.Error("the signature does not cover the invitation")
	}
}

func TestARequestWithAForgedInvitationIsNotApproved(t *testing.T) {
	team := fixture.NewTeam(0)
	forged := Request{fs: team.Policy.FS}
	forged.invited.Policy = format.Hash{1}
	if err := new(Client).checkInvitations(t.Context(), team.Policy, []Request{forged}); !errors.Is(err, ErrInvalid) {
		t.Error(err)
	}
}
