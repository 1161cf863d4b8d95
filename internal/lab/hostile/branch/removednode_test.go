package branch

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// See journal/bugs/a-removed-nodes-key-raises-alarms.md.
func TestARemovedNodesKeyRaisesNoAlarm(t *testing.T) {
	openbug.Expect(t)
	w := newWorld(t, "laptop", "bob", "carol")
	w.addSecondNode("laptop")
	w.main.amendWith(w.keyOf("founder"), removingSecondNode)
	w.noteOf("bob")
	source := fx.Must(device.ParseNote(w.noteOf("bob")))
	thief := verify.Client{Key: w.keyOf("carol")}
	thief.Head = source.Head
	thief.Head.Header.Tickets[0]++
	thief.Head.Signature = fx.Key("second").Sign(thief.Head.Head().Claim(source.FS, thief.Head.Generation))
	note := thief.HeadNote(source.FS)
	note.Charter = source.Charter
	if verdict, _ := w.compare("bob", device.FormatNote(note)); verdict == verify.Forked {
		openbug.Shown(t, "a head that only a removed node has signed raised an alarm")
	}
}
