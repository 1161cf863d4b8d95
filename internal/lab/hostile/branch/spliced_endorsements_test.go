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

// Eve's enrolment as a plain user was signed, but a restore cut it off. Her number then went to Dave, an administrator.
// She puts both amendments before one of her own, and Bob helps her. Carol's servers are honest.
func TestEndorsementsOfTwoHistoriesMakeNoAdministrator(t *testing.T) {
	t.Parallel()
	const number = 3
	w := newUpgradedWorld(t, "bob", "carol")
	w.ShowLatest = true
	eve := fx.Key("eve")
	enrolment := format.Edits{Users: []format.User{{ID: number, Name: "eve"}}, Devices: []format.Device{{ID: number, User: number, Name: "laptop", Key: eve.Public()}}}
	appointment := format.Edits{Users: []format.User{{ID: number, Name: "dave", Admin: true}}}

	madeUp := w.split("bob")
	w.main.amendAsThief(w.keyOf("founder"), func(*Branch) format.Edits { return appointment })
	madeUp.amendAsThief(w.keyOf("founder"), admittingThiefsNode) // only for Bob's program: the note will not show it
	madeUp.signAs(1, thiefsNode)
	note := fx.Must(device.ParseNote(w.noteOf("bob")))
	signed := func(key format.PrivateKey, signer format.DeviceID, edits format.Edits) format.Amendment {
		a := note.Endorsements[0]
		a.Signer = signer
		a.Edits = edits
		a.Signature = key.Sign(a.Claim(note.FS))
		return a
	}
	founder := w.keyOf("founder")
	note.Endorsements = verify.Endorsements{signed(founder, 0, enrolment), signed(founder, 0, appointment), signed(eve, number, admittingThiefsNode(nil))}

	w.noteOf("carol")
	if verdict, err := w.compare("carol", device.FormatNote(note)); verdict != client.Unproven || !errors.Is(err, verify.ErrUnknownNode) || !w.goesOn("carol") {
		t.Errorf("Carol is told %v: %v", verdict, err)
	}
}
