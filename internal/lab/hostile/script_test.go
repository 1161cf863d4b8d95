package hostile_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
	"forkguard.dev/forkguard/internal/lab/hostile"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// command runs the program, and returns its output and its exit code.
func command(t *testing.T, input string, args ...string) (string, int) {
	cmd := exec.CommandContext(t.Context(), clustertest.Build(t), args...)
	cmd.Stdin = strings.NewReader(input)
	output, _ := cmd.Output()
	return string(output), cmd.ProcessState.ExitCode()
}

// Whoever tries an attack by its name alone, on a few files, must see it caught.
func TestEveryAttackShowsOnTheCommandLine(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	list, _ := command(t, "", "dev", "attack", "--list")
	names := strings.Fields(list)
	if len(names) != len(hostile.Attacks) {
		t.Fatalf("the list is %q", list)
	}
	if testing.Short() {
		names = names[:4]
	}
	for i, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Up(t, cluster.Options{Nodes: 1, Hostile: true})
			timeout := patience.String()
			as := func(user, input, line string) (string, int) {
				return command(t, input, append([]string{"--home", c.Home(user), "--timeout", timeout}, strings.Fields(line)...)...)
			}
			as("alice", "one", "put - /f")
			as("alice", "two", "put - /f")
			as("bob", "", "cat /f")
			if _, code := command(t, "", "dev", "attack", c.Dir(), name); code != 0 {
				t.Fatalf("dev attack exits %d", code)
			}
			if hostile.Attacks[i].OnHolds() { // a command that runs once holds nothing
				as("alice", "three", "put - /f")
				if output, code := as("bob", "", "cat /f"); output != "three" {
					t.Errorf("bob was served %q, and exits %d", output, code)
				}
				return
			}
			want := 4
			if hostile.Attacks[i].Shows == hostile.SpotChecked { // a command that runs once makes no spot checks
				if _, code := as("bob", "", "audit"); code != want {
					t.Errorf("an audit exits %d", code)
				}
				return
			}
			if hostile.Attacks[i].Shows == hostile.Stalled {
				want, timeout = 3, "1s"
				as("bob", "", "settings seal always") // or nothing would wait for a seal
			}
			for _, step := range [][3]string{{"alice", "three", "put - /f"}, {"bob", "", "cat /f"}, {"bob", "", "cat /f"}, {"bob", "mine", "put - /g"}, {"alice", "", "cat /f"}} {
				output, code := as(step[0], step[1], step[2])
				if !slices.Contains([]string{"", "two", "three"}, output) {
					t.Fatalf("%s was served %q", step[0], output)
				}
				if code == want {
					return
				}
			}
			note, _ := as("alice", "", "note")
			if verdict, code := as("bob", note, "compare -"); code != want {
				t.Errorf("nothing exits %d, and compare says %q", want, verdict)
			}
		})
	}
}

// The victim is fooled as long as it stays out of the protected directory, but an
// audit finds the false epoch, and says who vouched for it.
func TestAnAuditNamesTheAccomplices(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, 2)
	writer, victim := l.user(t), l.unused[0]
	protect(t, l.admin(t), "/release/keys", writer)
	must(t, writer.write("/release/keys/file", "one"))
	l.attack(t, "protected-alter", victim)
	said, _ := exec.CommandContext(t.Context(), clustertest.Build(t), "--home", l.Home(victim), "audit").CombinedOutput()
	accomplice := l.Users()[len(l.Users())-1]
	if !strings.Contains(string(said), "ALARM") || !strings.Contains(string(said), accomplice) {
		t.Errorf("the audit does not name %s:\n%s", accomplice, said)
	}
}

// A device that worked before the false epoch knows that it is young. One that
// did not can only say on whose word its audit starts.
func TestAnAuditIsNotFobbedOffWithABackdatedHorizon(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, 3)
	writer, regular, newcomer := l.user(t), l.unused[0], l.unused[1]
	protect(t, l.admin(t), "/release/keys", writer)
	must(t, writer.write("/release/keys/file", "one"))
	command(t, "", "--home", l.Home(regular), "ls", "/")
	l.attack(t, "protected-backdate", regular, newcomer)
	accomplice := l.Users()[len(l.Users())-1]
	for user, want := range map[string]struct {
		code int
		says string
	}{regular: {4, "this device saw it made"}, newcomer: {0, "NOT AUDITED"}} {
		audit := exec.CommandContext(t.Context(), clustertest.Build(t), "--home", l.Home(user), "audit")
		said, _ := audit.CombinedOutput()
		if audit.ProcessState.ExitCode() != want.code || !strings.Contains(string(said), want.says) || !strings.Contains(string(said), accomplice) {
			t.Errorf("%s's audit: %v:\n%s", user, audit.ProcessState, said)
		}
	}
}
