package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

// The home's last audit has gone beyond the backup, into history that the servers have since lost.
func TestASurveyReplaysOnlyWhatTheHomeHasNotAudited(t *testing.T) {
	faketime.Test(t, testASurveyReplaysOnlyWhatTheHomeHasNotAudited)
}

func testASurveyReplaysOnlyWhatTheHomeHasNotAudited(t *testing.T) {
	th := newTheft(t)
	alice, ctx := th.alice, th.alice.ctx
	for range 300 {
		fixture.Must(alice.WriteFile(ctx, "/docs/busy", nil))
	}
	var all uint64
	th.rollBack(func() { all = fixture.Must(alice.Auditor().Advance(ctx, quiet)).Structures })
	first := fixture.Must(alice.Survey(ctx, quiet))
	second := fixture.Must(alice.Survey(ctx, quiet))
	if first.From != 1 || first.Structures > all/2 || second.Structures > 5 {
		t.Errorf("of %d structures, one survey has replayed %d from epoch %d, and the next %d", all, first.Structures, first.From, second.Structures)
	}

	file := fixture.Must(filepath.Glob(th.Home("alice") + "/*/audited"))[0]
	damaged := fixture.Must(os.ReadFile(file))
	damaged[len(damaged)/2] ^= 1
	alice.ok(os.WriteFile(file, damaged, 0o600))
	if again := fixture.Must(alice.Survey(ctx, quiet)); again.Structures < 300 {
		t.Errorf("with a damaged record, it has replayed only %d", again.Structures)
	}
	alice.ok(alice.resume())
}
