package mount_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
)

// The tests in this file run the real program, and real tools on it.

var modeFlags = map[string][]string{"default": nil, "build": {"--stale=2s", "--writeback"}}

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

func (m *mounted) stop(signal os.Signal) (log string, err error) {
	err = errors.Join(m.Process.Signal(signal), m.Wait())
	return <-m.log, err
}

// shell returns a command that runs a script in dir.
func shell(dir, script string) *exec.Cmd {
	cmd := exec.Command("bash", "-euo", "pipefail", "-c", `cd "$0"; `+script, dir)
	cmd.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL=/dev/null", "GIT_AUTHOR_NAME=a", "GIT_COMMITTER_NAME=a",
		"GIT_CONFIG_COUNT=2", "GIT_CONFIG_KEY_0=gc.auto", "GIT_CONFIG_VALUE_0=0", "GIT_CONFIG_KEY_1=maintenance.auto", "GIT_CONFIG_VALUE_1=false",
		"EMAIL=a@example.com", "GOFLAGS=-buildvcs=false")
	return cmd
}

func run(t *testing.T, dir, script string) string {
	t.Helper()
	out, err := shell(dir, script).CombinedOutput()
	if err != nil {
		t.Fatalf("%s\n%v:\n%s", script, err, out[max(0, len(out)-4000):])
	}
	return strings.TrimSpace(string(out))
}

func needTools(t *testing.T, names ...string) {
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			skip(t, err)
		}
	}
}

func pickSize[T any](small, large T) T {
	if *full {
		return large
	}
	return small
}

// goRepository returns a git repository of part of Go's sources, or all with -full.
func goRepository(t *testing.T) string {
	dir := t.TempDir()
	run(t, dir, `cp -r --no-preserve=mode "$(go env GOROOT)/src`+pickSize("/text", "")+`/." .; git init -q -b main; git add .; git commit -qm sources`)
	return dir
}

func gitWork(repository string) string {
	return `git clone -q ` + repository + ` repo; cd repo
		git checkout -qb topic
		for f in $(git ls-files | sed -n '1~4p' | sed -n 1,3p); do echo topic >>$f; git commit -qam "change $f"; done
		git checkout -q main; echo main >new; git add new; git commit -qm new
		git checkout -q topic; git rebase -q main; git gc -q; git fsck --full --strict; sync .`
}

const gitCheck = `cd repo; git fsck --full --strict; test -z "$(git status --porcelain)"; test $(git rev-list --count topic) = 5; sync .`

func TestTools(t *testing.T) {
	c := startProcesses(t, 3)
	zstd := run(t, ".", `go list -m -f '{{.Dir}}' github.com/DataDog/zstd`)
	self, sources := run(t, "../..", "pwd"), `"$(go env GOROOT)/src`+pickSize("/text", "")+`/"`
	seconds := pickSize("1", "15")
	tools := map[string]struct{ work, check string }{
		"git": {gitWork(goRepository(t)), gitCheck},
		"go": {
			`tar -C ` + self + ` -c go.mod go.sum client cmd internal | tar -x; ` + pickSize("", "GOCACHE=$PWD/cache ") + `go build ./cmd/forkguard`,
			`./forkguard --help`,
		},
		"make": {
			`tar -C ` + zstd + ` -c . | tar -x --no-same-permissions; chmod -R u+w .
			make -j4 $(ls ` + pickSize("[de]*.c", "*.[cS]") + ` | sed 's/.$/o/'); ar rcs libzstd.a *.o`,
			`nm libzstd.a | grep ERR_getErrorString`,
		},
		"rsync": {`rsync -a ` + sources + ` copy`, `test -z "$(rsync -a --checksum --dry-run --itemize-changes ` + sources + ` copy)"`},
		"fio": {
			`for engine in psync mmap; do fio --name=$engine --ioengine=$engine --rw=randwrite --bsrange=4k-64k --fsync=64 --size=` +
				pickSize("8m", "256m") + ` --verify=crc32c --verify_state_save=0; done`,
			`fio --name=psync --rw=randwrite --bsrange=4k-64k --size=` + pickSize("8m", "256m") + ` --verify=crc32c --verify_only --verify_state_save=0`,
		},
		"dbench": {`dbench -D . -t ` + seconds + ` 4 | tee /dev/stderr | grep Throughput`, `true`},
		"stress-ng": {
			`stress-ng --temp-path . --timeout ` + seconds + ` --verify --hdd-bytes 16m --fallocate-bytes 16m --iomix-bytes 16m --readahead-bytes 16m ` +
				`--dentries 64 --dir-dirs 64 $(printf -- '--%s 1 ' ` + pickSize("", "chdir chown copy-file dirdeep dirmany fallocate fcntl filename fpunch getdent iomix locka lockofd readahead seek symlink ") +
				`access chmod dentry dir flock hdd lockf mknod open rename touch utime xattr)`,
			`true`,
		},
	}
	other := startMount(t, c.Home("carol"))
	for mode, user := range map[string]string{"default": "alice", "build": "bob"} {
		m := startMount(t, c.Home(user), modeFlags[mode]...)
		for name, tool := range tools {
			t.Run(mode+"/"+name, func(t *testing.T) {
				t.Parallel()
				needTools(t, name)
				dir := "/" + mode + "-" + name
				check(t, os.Mkdir(m.dir+dir, 0o755))
				run(t, m.dir+dir, tool.work+"; sync .")
				run(t, other.dir+dir, tool.check)
			})
		}
	}
}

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
	needTools(t, "git")
	repository := goRepository(t)
	t.Parallel()
	for mode, flags := range modeFlags {
		t.Run(mode, func(t *testing.T) {
			m, other := startMount(t, c.Home("alice"), flags...), startMount(t, c.Home("bob"))
			var out []byte
			var err error
			done := make(chan struct{})
			go func() {
				defer close(done)
				out, err = shell(m.dir, "mkdir "+mode+"; cd "+mode+"; "+gitWork(repository)).CombinedOutput()
			}()
			time.Sleep(200 * time.Millisecond)
			if killLeaders(t, c, done); err != nil {
				t.Fatalf("%v:\n%s", err, out)
			}
			run(t, other.dir+"/"+mode, gitCheck)
		})
	}
}

func TestLinearizableWhileLeadersDie(t *testing.T) {
	c := startProcesses(t, 3)
	t.Parallel()
	var mounts []string
	for _, user := range c.Users() {
		mounts = append(mounts, startMount(t, c.Home(user)).dir)
	}
	done := make(chan struct{})
	time.AfterFunc(pickSize(5*time.Second, time.Minute), func() { close(done) })
	checkLinearizable(t, mounts, func() { killLeaders(t, c, done) })
}

func TestCallsWaitForServers(t *testing.T) {
	c := startProcesses(t, 1)
	t.Parallel()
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
	t.Parallel()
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

func TestCommandsBesideTheMount(t *testing.T) {
	c := startProcesses(t, 1)
	t.Parallel()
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

func TestUserWhoIsNotRoot(t *testing.T) {
	c := startProcesses(t, 1)
	if os.Geteuid() != 0 {
		t.Skip("every test is run by such a user")
	}
	needTools(t, "fusermount3", "unshare", "setpriv")
	t.Parallel()
	// In a namespace of its own, /dev/fuse gets the mode that udev would give it.
	run(t, publicDir(t), `cp -r `+c.Home("alice")+` home; cp `+clustertest.Build(t)+` forkguard; mkdir mnt dev
		echo theirs | ./forkguard --home `+c.Home("bob")+` put - /d/f
		chown -R nobody home mnt
		unshare --mount --pid --fork --mount-proc bash -euc '
			mount -t tmpfs none dev; mknod -m 666 dev/fuse c 10 229; mount --bind dev/fuse /dev/fuse
			setpriv --reuid nobody --regid nogroup --clear-groups bash -euc "
				./forkguard --home home mount mnt &
				until mountpoint -q mnt; do kill -0 \$!; sleep 0.05; done
				echo mine >>mnt/d/f; mkdir mnt/d/e
				kill \$!; wait \$!; test ! -e mnt/d"'
		./forkguard --home `+c.Home("bob")+` cat /d/f | grep mine`)
}
