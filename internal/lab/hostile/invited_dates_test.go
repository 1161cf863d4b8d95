package hostile_test

import (
	"os/exec"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestANewcomersAuditGoesByItsInvitersDates(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, 3)
	writer, inviter, newcomer := l.user(t), l.unused[0], l.unused[1]
	protect(t, l.admin(t), "/release/keys", writer)
	must(t, writer.write("/release/keys/file", "one"))
	invitation, _ := command(t, "", "--home", l.Home(inviter), "invite")
	must(t, client.Accept(l.Home(newcomer), invitation))
	l.attack(t, "protected-backdate", newcomer)
	audit := exec.CommandContext(t.Context(), clustertest.Build(t), "--home", l.Home(newcomer), "audit")
	said, _ := audit.CombinedOutput()
	if audit.ProcessState.ExitCode() != 4 || !strings.Contains(string(said), "invitation saw made lately") {
		t.Errorf("%v:\n%s", audit.ProcessState, said)
	}
}
