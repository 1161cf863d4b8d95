package apply_test

import (
	"bytes"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

// The keys change after a node has proposed the update, so the log has all of it.
func TestNobodyIsShownTheChangesOfAVoidUpdate(t *testing.T) {
	team := fx.NewTeam(0, 1, 2)
	s := team.Server()
	defer func() { s.Close() }()
	admin, writer, voucher := team.Client(0), team.Client(1), team.Client(2)
	write := fx.Write("f", 1)
	write.Name = []byte("under outdated keys")
	stale := writer.SignCounted(fx.Update(writer.Policy, write))
	rotation := team.Amendment(admin.Policy, 0, format.Edits{Keys: []format.ZoneKey{{ID: 1}}})
	s.OrderOps(admin.SignCounted(format.Structure{Op: format.OpAmend, Amendment: rotation}), stale)

	check := func(when string) {
		twin := fx.Must(s.Replier.Reply(&reply.Cursor{Device: 1, Size: s.Size()}, reply.Plan{Saves: []reply.Save{{Counter: 1}}, Builder: reply.NewProofBuilder()}))
		if twin.Latest == nil {
			t.Fatal("another copy of the device is not shown its latest structure")
		}
		for what, shown := range map[string]codec.Value{
			"a replay":   s.Answer(team.Client(2), nil, s.Size(), nil),
			"records":    fx.Must(s.Past.Records(1, s.Size(), s.Size())),
			"the latest": twin,
		} {
			if bytes.Contains(codec.Encode(shown), write.Name) {
				t.Errorf("%s, %s holds the name", when, what)
			}
		}
	}
	check("in memory")
	if err := s.Saver.Checkpoint(func() error { return nil }); err != nil {
		t.Fatal(err)
	}
	s.Restart()
	check("on disk")

	fx.Must(voucher.Accept(s.Answer(voucher, nil, s.Size(), nil)))
	if saves := fx.Must(writer.Accept(s.Answer(writer, nil, s.Size(), nil))).Saves; saves[0].Result.Status != format.Void {
		t.Errorf("its writer is told %q", saves[0].Result.Status)
	}
}
