package campaign

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// -planted shows that the campaign can find bugs: of six in leases, its first faults caught only four. It is off
// because it takes minutes, and root. Give it after a change to the faults, the checker, or code that a bug below
// edits. See journal/testing-leases.md and journal/bugs/a-planted-bug-was-no-longer-planted.md.
var planted = flag.Bool("planted", false, "plant bugs in the program, and see that the campaign finds them")

// Each bug is some replacements in one file of the real program.
var bugs = []struct {
	name, file string
	edits      []string
	campaign   string
	shows      string
}{
	{"the log is not synced", "server/raftlog/wal/sync_linux.go",
		[]string{"return syscall.Fdatasync(int(f.Fd()))", "_ = syscall.Fdatasync; return nil"},
		"--faults 6 --only power-loss-all --mount", "false alarm|lost save|no progress"},
	{"blocks are not synced", "server/blocks/pack/file.go",
		[]string{"err := f.disk.SyncData()", "var err error"},
		"--faults 12 --only power-loss-all --mount", "no server has the block"},
	{"a restarted node soon votes without hearing from enough others", "server/raftlog/rejoin.go",
		[]string{"	switch {\n	case why != \"\":", "	if l.ticks-j.leaderless > graceTicks/3 { why = \"\" }\n	switch {\n	case why != \"\":"},
		"--faults 4 --only bare-majority", "false alarm"},
	{"a read's ticket is not checked", "core/verify/reads.go",
		[]string{"op == nil || read.Epoch >= k.Receipt.Size()", "op == nil", "h == nil || read.Ticket.Root(format.Ticket(k.Device, op.Hash)) != h.Tickets", "h == nil && false"},
		"--attacks 4 --only stale-read", "forks merged"},
	{"vouches are not checked", "core/verify/reply.go",
		[]string{"!k.vouched()", "false"},
		"--attacks 8 --only forge-vouch", "contradiction served"},
	{"acknowledgements are not checked", "core/verify/reply.go",
		[]string{
			"h == nil || save.Inclusion.Root(format.CountedLeaf(op.Hash, op.Signature, save.Result)) != h.Counted", "h == nil && false",
			"k.VectorCheckpoint.Vector.At(k.Device.Slot()) < op.Counter", "false",
			"save.Epoch >= k.Shown()", "false",
		},
		"--attacks 8 --only fake-ack", "contradiction served|forks merged|not reported"},
	{"a link is dated by the servers alone", "core/verify/chain.go",
		[]string{"l.View.Size < known.MinViewSize", "l.Epoch < known.MinViewSize", "p.Head() != view", "false"},
		"--attacks 150 --only protected-re(date|announce)", "shown late"},
	{"notes never clash", "core/verify/note.go",
		[]string{"c.findEvidence(mine, theirs)", "(*Evidence)(nil), false", "(bySeals || byPins)", "(bySeals || byPins || true)"},
		"--attacks 16 --only ^fork$", "fork called consistent"},
	{"a lease answers after its term", "device/lease.go",
		[]string{"time.Duration(h.until.Load()) > now", "h.until.Load() > 0"},
		"--faults 4 --only idle-holder", "not linearizable"},
	{"a term starts when the renewal is acknowledged", "device/hold.go",
		[]string{"int64(signed+format.LeaseTerm)", "int64(max(signed, elapsed.Now())+format.LeaseTerm)"},
		"--faults 8 --only holder-answered-late", "not linearizable|two holders"},
	{"a lock is relied on after its term", "device/hold.go",
		[]string{"time.Duration(h.until.Load())-elapsed.Now(), 0)", "time.Duration(h.until.Load())-elapsed.Now()+time.Minute, 0)"},
		"--faults 4 --only holder-cut-off$", "two holders"},
	{"updates are not fenced", "device/save.go",
		[]string{"Fences: t.Fences, ", ""},
		"--faults 4 --only holder-cut-off$", "not linearizable|lost hold"},
	{"a holder's own updates leave its cache as it was", "device/leasecache.go",
		[]string{"case h.current && f.saved.Size > h.size:", "case false:"},
		"--faults 2 --only ^kill$", "not linearizable"},
	{"one user's word on the time is believed", "core/verify/elapsed.go",
		[]string{"!p.TermElapsed(forced)", "false"},
		"--attacks 6 --only break-early", "not linearizable|two holders"},
}

func TestPlantedBugs(t *testing.T) {
	skip.Slow(t)
	if !*planted {
		t.Skip("it takes minutes, and root: ask with -planted")
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			program := plant(t, dir, bug.file, bug.edits)
			args := strings.Fields("dev campaign --faults 0 --attacks 0 --crowd 0 --rollbacks 0 --clusters 2 " + bug.campaign)
			out, err := exec.Command(program, append(args, "--dir", dir)...).Output()
			if err == nil || !regexp.MustCompile(bug.shows).Match(out) {
				t.Errorf("the campaign did not say %q:\n%s", bug.shows, out)
			}
		})
	}
}

// plant builds the program with one file changed.
func plant(t *testing.T, dir, file string, edits []string) (program string) {
	original, _ := filepath.Abs(filepath.Join("../..", file))
	source, err := os.ReadFile(original)
	if err != nil {
		t.Fatal(err)
	}
	for i := 0; i < len(edits); i += 2 {
		if strings.Count(string(source), edits[i]) != 1 {
			t.Fatalf("%s has changed: %q is not in it once", file, edits[i])
		}
	}
	changed, overlay, program := filepath.Join(dir, "changed.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "forkguard")
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	text := strings.NewReplacer(edits...).Replace(string(source))
	if err := errors.Join(os.WriteFile(changed, []byte(text), 0o600), os.WriteFile(overlay, replace, 0o600)); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", program, "forkguard.dev/forkguard/cmd/forkguard").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}
