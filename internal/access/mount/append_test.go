//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
)

// appendTo adds text to a file as a shell's >> does.
func appendTo(path, text string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = f.WriteString(text)
	return errors.Join(err, f.Close())
}

// logLine returns a line that says who wrote it. Many are longer than a page.
func logLine(writer, number int) string {
	return fmt.Sprintln(writer, number, strings.Repeat("x", number*331%5000))
}

// wantLines checks that text holds all lines of each writer once, whole and in order.
func wantLines(t *testing.T, text string, writers, each int) {
	t.Helper()
	next := make([]int, writers)
	for line := range strings.Lines(text) {
		var writer int
		fmt.Sscan(line, &writer)
		if writer >= writers || line != logLine(writer, next[writer]) {
			t.Fatalf("after %v lines of each writer comes %.30q", next, line)
		}
		next[writer]++
	}
	for writer, count := range next {
		if count != each {
			t.Errorf("writer %d has %d lines of %d", writer, count, each)
		}
	}
}

// appendLines writes through one descriptor, or with reopen through a new one for each line.
func appendLines(path string, writer, lines int, reopen bool) error {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	for i := 0; i < lines && err == nil; i++ {
		if reopen {
			err = appendTo(path, logLine(writer, i))
			continue
		}
		_, err = f.WriteString(logLine(writer, i))
		if i%3 == 0 {
			err = errors.Join(err, f.Sync())
		}
	}
	return errors.Join(err, f.Close())
}

func TestAppendsFromSeveralMachinesAllArrive(t *testing.T) {
	const writers, lines = 4, 25
	eachMode(t, func(t *testing.T, a, b string) {
		check(t, os.Mkdir(a+"/d", 0o755))
		check(t, fsync(a))
		var group sync.WaitGroup
		for writer, root := range []string{a, b, a, b} {
			group.Go(func() {
				if err := appendLines(root+"/d/log", writer, lines, writer < 2); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		check(t, fsync(a))
		text, err := os.ReadFile(b + "/d/log")
		check(t, err)
		wantLines(t, string(text), writers, lines)
	})
}

func TestAppendsToAFileThatBothMachinesCreate(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, "/", `exec 3>>`+a+`/log 4>>`+b+`/log; echo one >&3; echo two >&4; echo three >&3`)
	wantFile(t, b+"/log", "one\ntwo\nthree\n")
}

func TestAppendingDoesNotMoveALargeLog(t *testing.T) {
	const size = 32 << 20
	cluster := startCluster(t)
	a, traffic := mountMetered(t, cluster, "alice", mount.Options{})
	b := mountAs(t, cluster, "bob", mount.Options{})
	old := randomText(1, size)
	write(t, b+"/log", old)
	f := open(t, a+"/log", os.O_WRONLY|os.O_APPEND)
	check(t, appendTo(b+"/log", "bob\n"))
	_, err := f.WriteString("alice\n")
	check(t, errors.Join(err, f.Close()))
	if sent, received := traffic(); max(sent, received) > size/3 {
		t.Errorf("one line took %d bytes up and %d down", sent, received)
	}
	wantFile(t, b+"/log", old+"bob\nalice\n")
}

// The writer never closes the file, and the reader's own machine appends too.
func TestTailFollowsAnotherMachine(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/log", "first\n")
	local := open(t, a+"/log", os.O_WRONLY|os.O_APPEND)
	remote := open(t, b+"/log", os.O_WRONLY|os.O_APPEND)
	shown := t.TempDir() + "/shown"
	tail := exec.CommandContext(t.Context(), "tail", "-f", "-s", "0.05", a+"/log")
	tail.Stdout = open(t, shown, os.O_WRONLY|os.O_CREATE)
	check(t, tail.Start())
	t.Cleanup(func() { tail.Wait() })

	want := "first\n"
	for i, writer := range []*os.File{remote, local, remote, remote, local} {
		_, err := writer.WriteString(logLine(0, i))
		check(t, err)
		want += logLine(0, i)
		await(t, "tail to show the line", func() bool { return lstat(t, shown).Size >= int64(len(want)) })
		wantFile(t, shown, want)
	}
}

func TestADescriptorFollowsOnlyAppends(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	old := randomText(1, 6<<20)
	write(t, b+"/rewritten", old)
	write(t, b+"/appended", old)
	rewritten := open(t, a+"/rewritten", os.O_RDONLY)
	appended := open(t, a+"/appended", os.O_RDONLY)
	write(t, b+"/rewritten", old[:5<<20]+"changed"+old[5<<20:])
	check(t, appendTo(b+"/appended", "more"))

	await(t, "the file to grow", func() bool {
		info, err := appended.Stat()
		check(t, err)
		return info.Size() > int64(len(old))
	})
	for file, want := range map[*os.File]string{rewritten: old, appended: old + "more"} {
		if got, err := io.ReadAll(file); string(got) != want {
			t.Errorf("%s gave %d bytes, want %d: %v", file.Name(), len(got), len(want), err)
		}
	}
}

func TestAppendsArriveOnceWhileLeadersDie(t *testing.T) {
	c := startProcesses(t, 3)
	roots := mountAll(t, c)
	lines := pickSize(60, 600)
	var group sync.WaitGroup
	for writer, root := range roots {
		group.Go(func() {
			if err := appendLines(root+"/log", writer, lines, true); err != nil {
				t.Error(err)
			}
		})
	}
	done := make(chan struct{})
	go func() {
		group.Wait()
		close(done)
	}()
	killLeaders(t, c, done)
	text, err := os.ReadFile(roots[0] + "/log")
	check(t, err)
	wantLines(t, string(text), len(roots), lines)
}

// The servers may or may not have the line when its writer gives up.
func TestAnInterruptedAppendIsNotSavedTwice(t *testing.T) {
	c := startProcesses(t, 1)
	root := startMount(t, c.Home("alice")).dir
	write(t, root+"/log", "")
	writer := shell(root, `exec perl -e 'open F, ">>log" or die; $| = 1; print "."; <STDIN>; print F "line\n"; close F'`)
	in, errIn := writer.StdinPipe()
	out, errOut := writer.StdoutPipe()
	check(t, errors.Join(errIn, errOut, writer.Start()))
	_, err := out.Read(make([]byte, 1))
	check(t, err)
	_, err = c.Fault(t.Context(), "pause", "0")
	check(t, errors.Join(err, in.Close()))
	await(t, "the update to be sent", func() bool {
		status := run(t, "/", clustertest.Build(t)+" --home "+c.Home("alice")+" status --json")
		return !strings.Contains(strings.ReplaceAll(status, " ", ""), `"pending_updates":0`)
	})
	check(t, writer.Process.Kill())
	writer.Wait()
	check(t, c.Heal(t.Context()))
	run(t, root, "sync log")
	wantFile(t, root+"/log", "line\n")
}

// A reader must get the last lines of a log that is rotated before it looks again.
func TestADescriptorFollowsALogThatWasRenamed(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/log", "first\n")
	reader := open(t, a+"/log", os.O_RDONLY)
	run(t, b, "mv log log.1; echo other >log; echo last >>log.1")
	await(t, "the file to grow", func() bool {
		info, err := reader.Stat()
		check(t, err)
		return info.Size() > 6
	})
	wantContent(t, reader, "first\nlast\n")
}

func TestADescriptorFollowsALogThatIsTruncated(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/log", "")
	reader := open(t, a+"/log", os.O_RDONLY)
	for _, step := range [][2]string{{"echo first >>log", "first\n"}, {": >log; echo new >>log", "new\n"}} {
		run(t, b, step[0])
		await(t, "the size to change", func() bool {
			info, err := reader.Stat()
			check(t, err)
			return info.Size() == int64(len(step[1]))
		})
		wantContent(t, reader, step[1])
	}
}

func TestAppendsToAFileThatWasCreatedWithoutOAppendKeepThoseOfAnotherMachine(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	open(t, a+"/log", os.O_WRONLY|os.O_CREATE) // as touch does
	log := open(t, a+"/log", os.O_WRONLY|os.O_APPEND)
	check(t, appendTo(b+"/log", "theirs;"))
	_, err := log.WriteString("ours;")
	check(t, err)
	check(t, log.Close())
	wantFile(t, b+"/log", "theirs;ours;")
}
