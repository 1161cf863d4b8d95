//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
	"forkguard.dev/forkguard/internal/lab/load"
	"forkguard.dev/forkguard/internal/lab/load/loadtest"
	"forkguard.dev/forkguard/internal/lab/load/report"
	"forkguard.dev/forkguard/internal/lab/load/target"
	"forkguard.dev/forkguard/internal/lab/load/team"
	"forkguard.dev/forkguard/internal/lab/mounttest"
)

// killLeaders kills the leader and restarts it, again and again until done is closed.
func killLeaders(t *testing.T, c *cluster.Cluster, done <-chan struct{}) {
	for kills := 1; ; kills++ {
		_, err := c.Fault(t.Context(), "kill", "leader")
		check(t, err)
		_, err = c.Leader(t.Context())
		check(t, errors.Join(err, c.Heal(t.Context()), c.Wait(t.Context())))
		select {
		case <-done:
			t.Logf("killed %d leaders", kills)
			return
		case <-time.After(time.Second):
		}
	}
}

func TestGitWhileLeadersDie(t *testing.T) {
	c := startProcesses(t, 3)
	repository := mounttest.GoRepository(t)
	for mode, flags := range modeFlags {
		t.Run(mode, func(t *testing.T) {
			m, other := startMount(t, c.Home("alice"), flags...), startMount(t, c.Home("bob"))
			var out []byte
			var err error
			done := make(chan struct{})
			go func() {
				defer close(done)
				out, err = shell(m.dir, "mkdir "+mode+"; cd "+mode+"; "+mounttest.GitWork(repository)).CombinedOutput()
			}()
			time.Sleep(200 * time.Millisecond)
			if killLeaders(t, c, done); err != nil {
				t.Fatalf("%v:\n%s", err, out)
			}
			run(t, other.dir+"/"+mode, mounttest.GitCheck)
		})
	}
}

func TestLinearizableWhileLeadersDie(t *testing.T) {
	c := startProcesses(t, 3)
	mounts := mountAll(t, c)
	done := make(chan struct{})
	time.AfterFunc(pickSize(5*time.Second, time.Minute), func() { close(done) })
	checkLinearizable(t, mounts, func() { killLeaders(t, c, done) })
}

// TestHistoryChecker replays a trace full of races through three mounts, and has
// the load tool judge every answer and the tree that is left.
func TestHistoryChecker(t *testing.T) {
	c := startProcesses(t, 3)
	lines := pickSize(600, 10_000)
	plan, err := load.NewPlan(loadtest.Races{Lines: lines, Gap: 5 * time.Millisecond}, team.Alone(), "")
	check(t, err)
	options := load.Options{
		System: target.NewDirectory(mountAll(t, c)...), Timeout: 10 * time.Minute,
		Progress: func(string, int, *atomic.Int64) func() { return func() {} },
	}
	var r *report.Report
	done := make(chan struct{})
	go func() {
		defer close(done)
		r, err = plan.Run(t.Context(), options)
	}()
	killLeaders(t, c, done)
	if check(t, err); !r.Clean() || r.Unchecked != 0 || r.Ops != lines {
		t.Fatalf("%+v\n%s", r.Counts, strings.Join(r.Problems, "\n"))
	}
}

func TestCallsWaitForServers(t *testing.T) {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"))
	write(t, m.dir+"/f", "text")

	// This one has unsaved bytes when it is killed.
	writer := shell(m.dir, `exec tee -a f`)
	in, errIn := writer.StdinPipe()
	out, errOut := writer.StdoutPipe()
	check(t, errors.Join(errIn, errOut, writer.Start()))
	for range 2 { // once the second is echoed, the first has been written
		fmt.Fprint(in, "+")
		_, err := out.Read(make([]byte, 1))
		check(t, err)
	}
	check(t, c.Stop(0))
	check(t, writer.Process.Kill())
	writer.Wait()

	// The signals that this one catches must not fail its mkdir.
	patient := exec.Command("perl", "-e", `$SIG{USR1} = sub {}; $| = 1; print "."; mkdir $ARGV[0] or die $!`, m.dir+"/d")
	out, errOut = patient.StdoutPipe()
	check(t, errors.Join(errOut, patient.Start()))
	_, err := out.Read(make([]byte, 1))
	check(t, err)
	run(t, "/", fmt.Sprintf(`for i in 1 2 3; do sleep 0.2; kill -USR1 %d; done`, patient.Process.Pid))
	run(t, "/", `timeout -s INT 0.5 ls `+m.dir+` || test $? = 124`)

	check(t, c.Start(0))
	check(t, patient.Wait())
	run(t, m.dir, `test -d d; grep text+ f`)
}

func TestKilledMountLosesNothingSaved(t *testing.T) {
	c := startProcesses(t, 1)
	for mode, flags := range modeFlags {
		m := startMount(t, c.Home("alice"), flags...)
		name := func(i int) string { return fmt.Sprint(m.dir, "/", mode, i) }
		saved := 0
		for ; os.WriteFile(name(saved), []byte(name(saved)), 0o644) == nil && (flags == nil || fsync(m.dir) == nil); saved++ {
			if saved == 20 {
				go m.Process.Kill()
			}
		}
		if m.Wait(); saved < 20 {
			t.Fatalf("only %d files were saved", saved)
		}
		// The dead mount is still in the way.
		again := startMountOn(t, m.dir, exec.Command(clustertest.Build(t), "mount", "--home", c.Home("alice")))
		for i := range saved {
			wantFile(t, name(i), name(i))
		}
		_, err := again.stop(syscall.SIGINT)
		check(t, err)
	}
}

func TestRollbackGivesEIO(t *testing.T) {
	c := startProcesses(t, 1)
	m, data := startMount(t, c.Home("alice")), c.NodePath(0, "data")
	restart := func(script string) {
		check(t, c.Stop(0))
		run(t, filepath.Dir(data), script)
		check(t, errors.Join(c.Start(0), c.Wait(t.Context())))
	}
	write(t, m.dir+"/f", "old")
	restart(`cp -a data backup`)
	write(t, m.dir+"/f", "new")
	wantFile(t, m.dir+"/f", "new")
	restart(`rm -r data; mv backup data`)
	// Others move the restored history on, so that it cannot pass for one that lags.
	run(t, "/", `for i in $(seq 15); do `+clustertest.Build(t)+` --home `+c.Home("bob")+` mkdir /$i; done`)

	_, err := os.ReadFile(m.dir + "/f")
	wantErr(t, err, syscall.EIO)
	wantErr(t, os.WriteFile(m.dir+"/g", nil, 0o644), syscall.EIO)
	run(t, "/", `(`+clustertest.Build(t)+` --home `+c.Home("alice")+` status || true) | grep -i alarm`)
	if log, _ := m.stop(syscall.SIGTERM); !strings.Contains(log, "tampering") {
		t.Errorf("the log says:\n%s", log)
	}
}
