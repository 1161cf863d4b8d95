package branch

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// Servers that keep Bob from a removal can serve him from that node, and his true note is then just what its thief would write.
// See journal/bugs/a-removed-nodes-key-raises-alarms.md.
func TestARemovedNodesKeyRaisesAlarmsOnlyUntilAResume(t *testing.T) {
	t.Parallel()
	for name, isResumed := range map[string]bool{"before": false, "after": true} {
		faketime.Run(t, name, func(t *testing.T) {
			faketime.Parallel(t)
			w := newWorld(t, "laptop", "bob", "carol")
			w.addSecondNode("laptop")
			w.main.amendWith(w.keyOf("founder"), removingSecondNode)
			if isResumed {
				w.resume("laptop", w.main)
			}
			w.noteOf("bob")
			source := fx.Must(device.ParseNote(w.noteOf("bob")))
			thief := verify.Client{Key: w.keyOf("carol")}
			thief.Head = source.Head
			thief.Head.Header.Tickets[0]++
			thief.Head.Signature = fx.Key("second").Sign(thief.Head.Head().Claim(source.FS, thief.Head.Generation))
			note := thief.HeadNote(source.FS)
			note.Charter = source.Charter
			verdict, err := w.compare("bob", device.FormatNote(note))
			if isResumed && (!errors.Is(err, verify.ErrBadNote) || !w.goesOn("bob")) || !isResumed && !w.hasAlarm("bob") {
				t.Errorf("Bob is told %v: %v", verdict, err)
			}
		})
	}
}
