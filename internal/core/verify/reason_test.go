package verify_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func wantReason(t *testing.T, err error, words string) {
	t.Helper()
	if !errors.As(err, new(*verify.Alarm)) || !strings.Contains(err.Error(), words) {
		t.Errorf("the alarm says %q, and not %q", err, words)
	}
}

// The probe's epoch and later ones can bring the shorter history up to the size that it had lacked.
func TestARollbackAlarmGivesTheSizeThatItsEvidenceProves(t *testing.T) {
	for later := range 3 {
		left, a := newScene(t), team.Client(alice)
		left.pad(3)
		left.read(a, stat("f"))
		had := a.Head.Size()
		right := left.fork(had - 2)
		d := right.Divergence(a.Head.Head())
		right.pad(later)
		d.Head = right.Signed(right.Size())
		d.Probed = new(fx.Must(right.Past.HeaderProof(d.Probed.Header.Number, right.Size())))
		wantReason(t, a.CheckDivergence(&a.Head, d), fmt.Sprintf("a history of %d epochs, and later had only %d:", had, had-2))
	}
}

func TestAnAlarmSaysWhoseBranchAResumeHasLeft(t *testing.T) {
	_, right, a, b := forked(t)
	right.Order(nil)
	d := right.Divergence(a.Head.Head())
	d.Head.Generation = 1
	d.Head.Signature = signHead(d.Head.Head(), 1)
	wantReason(t, a.CheckDivergence(&a.Head, d), "another branch of the history than this device's")
	wantReason(t, b.CheckDivergence(&a.Head, d), "another branch of the history than a colleague's")

	conflict := verify.Evidence{HeadConflict: &verify.HeadConflict{{Checkpoint: a.Head}, {Checkpoint: d.Head}}}
	wantReason(t, a.ForkAlarm(conflict), "an administrator has gone on from another branch")
	b.Head = d.Head
	wantReason(t, b.ForkAlarm(conflict), "they have forked the file system")
}
