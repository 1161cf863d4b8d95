//go:build linux

package mount_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
	"forkguard.dev/forkguard/internal/lab/mounttest"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// The tests in this file run the real program, and real tools on it.

var (
	full      = mounttest.Full
	modeFlags = mounttest.ModeFlags
	cannotRun = mounttest.CannotRun
	needFUSE  = mounttest.NeedFUSE
	needTools = mounttest.NeedTools
	shell     = mounttest.Shell
	run       = mounttest.Run
)

func pickSize[T any](small, large T) T { return mounttest.PickSize(small, large) }

func startProcesses(t *testing.T, nodes int) *cluster.Cluster {
	needFUSE(t)
	if testing.Short() {
		t.Skip("runs other programs")
	}
	return clustertest.Up(t, cluster.Options{Nodes: nodes, Users: []string{"alice", "bob", "carol"}})
}

// A mounted is a running "forkguard mount".
type mounted struct {
	*exec.Cmd
	dir string
	log chan string // all that it wrote, once it has ended
}

func startMount(t *testing.T, home string, flags ...string) *mounted {
	return startMountOn(t, publicDir(t), exec.Command(clustertest.Build(t), append([]string{"mount", "--home", home}, flags...)...))
}

func startMountOn(t *testing.T, dir string, cmd *exec.Cmd) *mounted {
	t.Helper()
	cmd.Args = append(cmd.Args, dir)
	pipe, stderr, err := os.Pipe()
	check(t, err)
	cmd.Stderr = stderr
	check(t, errors.Join(cmd.Start(), stderr.Close()))
	m, log := &mounted{cmd, dir, make(chan string, 1)}, bufio.NewReader(pipe)
	first, _ := log.ReadString('\n')
	for strings.Contains(first, "level=WARN") || strings.Contains(first, "warning:") { // of what an earlier mount has left
		first, _ = log.ReadString('\n')
	}
	go func() {
		defer pipe.Close()
		rest, _ := io.ReadAll(log)
		m.log <- string(rest)
	}()
	t.Cleanup(func() {
		if m.ProcessState == nil {
			if log, err := m.stop(syscall.SIGTERM); err != nil || t.Failed() {
				t.Errorf("the mount ended with %v:\n%s", err, log)
			}
		}
	})
	if !strings.Contains(first, "mounted on") {
		t.Fatal(first)
	}
	return m
}

// startMountAgain runs the command of a mount that has ended, on the same folder.
func startMountAgain(t *testing.T, m *mounted) *mounted {
	return startMountOn(t, m.dir, exec.Command(m.Path, m.Args[1:len(m.Args)-1]...))
}

func mountAll(t *testing.T, c *cluster.Cluster) (dirs []string) {
	for _, user := range c.Users() {
		dirs = append(dirs, startMount(t, c.Home(user)).dir)
	}
	return dirs
}

// pause returns once an idle mount has stopped. Its threads run on for a moment after the signal.
func (m *mounted) pause(t *testing.T) {
	t.Helper()
	check(t, m.Process.Signal(syscall.SIGSTOP))
	var err error = unix.EINTR
	for err == unix.EINTR {
		err = unix.Waitid(unix.P_PID, m.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT, nil)
	}
	check(t, err)
}

func (m *mounted) stop(signal os.Signal) (log string, err error) {
	err = errors.Join(m.Process.Signal(signal), m.Wait())
	return <-m.log, err
}

func TestCommandsBesideTheMount(t *testing.T) {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"), "--writeback")
	forkguard := clustertest.Build(t) + " --home " + c.Home("alice")
	run(t, m.dir, `echo one | `+forkguard+` put - /a; test $(cat a) = one; `+forkguard+` put a /b; `+forkguard+` status`)

	// Stopping saves what is open or queued.
	_, err := open(t, m.dir+"/b", os.O_WRONLY).WriteString("two")
	check(t, err)
	_, err = m.stop(syscall.SIGTERM)
	check(t, err)
	run(t, m.dir, `test ! -e b; test $(`+forkguard+` cat /b) = two`)
}

func TestPolicyAndThePast(t *testing.T) {
	c := startProcesses(t, 1)
	forkguard := clustertest.Build(t) + " --home " + c.Home("alice")
	run(t, "/", `echo old | `+forkguard+` put - /d/f; `+forkguard+` snapshot add then; echo new | `+forkguard+` put - /d/f
		`+forkguard+` rule set /d --writers alice`)

	// Refused at open, as shells do not look at what close says.
	m := startMount(t, c.Home("bob"))
	for _, name := range []string{"/d/f", "/d/g"} {
		_, err := os.OpenFile(m.dir+name, os.O_WRONLY|os.O_CREATE, 0o644)
		wantErr(t, err, syscall.EACCES)
	}
	past := startMount(t, c.Home("carol"), "--at", "then")
	wantFile(t, past.dir+"/d/f", "old\n")
	wantErr(t, os.Mkdir(past.dir+"/e", 0o755), syscall.EROFS)
}

func TestMemoryWhileWalking(t *testing.T) {
	if !*full {
		t.Skip("makes a million files; run with -full")
	}
	c := startProcesses(t, 1)
	writer, err := client.Open(t.Context(), client.Options{Home: c.Home("alice")})
	check(t, err)
	for dir := range 1000 {
		changes := []client.Change{client.Mkdir(fmt.Sprint("/", dir), client.Attr{})}
		content, err := writer.Upload(t.Context(), "/file", strings.NewReader(fmt.Sprint(dir)))
		check(t, err)
		for file := range 1000 {
			changes = append(changes, client.Write(fmt.Sprintf("/%d/source-file-%d.go", dir, file), content, client.Attr{}))
		}
		_, err = writer.Apply(t.Context(), changes...)
		check(t, err)
	}
	check(t, writer.Close(t.Context()))
	for mode, user := range map[string]string{"default": "bob", "build": "carol"} {
		t.Run(mode, func(t *testing.T) {
			m := startMount(t, c.Home(user), modeFlags[mode]...)
			// -size makes find stat every file.
			run(t, m.dir, `test $(ls | xargs -P 32 -n 8 sh -c 'find "$@" -type f -size 1 -printf .' - | wc -c) = 1000000`)
			peak, err := strconv.Atoi(run(t, "/", fmt.Sprintf(`awk '/VmHWM/ { print int($2 / 1000) }' /proc/%d/status`, m.Process.Pid)))
			if t.Logf("at most %d MB", peak); err != nil || peak >= 500 {
				t.Error("that is too much", err)
			}
		})
	}
}

func TestUserWhoIsNotRoot(t *testing.T) {
	c := startProcesses(t, 1)
	if os.Geteuid() != 0 {
		t.Skip("every test is run by such a user")
	}
	if info, err := os.Stat("/dev/fuse"); err != nil || info.Mode()&0o006 != 0o006 {
		skip.Loudly(t, "mounting as a user who is not root", "this machine keeps /dev/fuse for root")
	}
	needTools(t, "fusermount3", "unshare", "setpriv")
	run(t, publicDir(t), `cp -r `+c.Home("alice")+` home; cp `+clustertest.Build(t)+` forkguard; mkdir mnt
		echo theirs | ./forkguard --home `+c.Home("bob")+` put - /d/f
		chown -R nobody home mnt
		unshare --mount --pid --fork --mount-proc bash -euc '
			setpriv --reuid nobody --regid nogroup --clear-groups bash -euc "
				./forkguard --home home mount mnt &
				until mountpoint -q mnt; do kill -0 \$!; sleep 0.05; done
				echo mine >>mnt/d/f; mkdir mnt/d/e
				kill \$!; wait \$!; test ! -e mnt/d"'
		./forkguard --home `+c.Home("bob")+` cat /d/f | grep mine`)
}

func TestSecondMountGivesUp(t *testing.T) {
	c := startProcesses(t, 1)
	startMount(t, c.Home("alice"))
	run(t, publicDir(t), `timeout 20 `+clustertest.Build(t)+` --home `+c.Home("alice")+` --timeout 200ms mount . 2>log || test $? = 1
		grep 'mounted only once' log`)
}

// A guest runs inside the mount's process, where one busy thread can be all there is.
func TestMountReadsItsOwnFile(t *testing.T) {
	c := startProcesses(t, 1)
	cmd := exec.Command(clustertest.Build(t), "mount", "--home", c.Home("alice"))
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	run(t, startMountOn(t, publicDir(t), cmd).dir, `echo one >a; `+cmd.Path+` --home `+c.Home("alice")+` put a /b; cmp a b`)
}
