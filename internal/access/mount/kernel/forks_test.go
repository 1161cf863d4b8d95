//go:build linux

package kernel

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func watchForks(t *testing.T) *Genealogy {
	g := WatchForks(t.Context())
	if g == nil {
		skip.Loudly(t, "the fencing of orphans", "Linux does not tell this process of forks")
	}
	return g
}

func startProcess(t *testing.T) (id uint32, end func()) {
	cmd := exec.Command("sleep", "1000")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	end = func() {
		cmd.Process.Kill()
		cmd.Wait()
	}
	t.Cleanup(end)
	return uint32(cmd.Process.Pid), end
}

// unseen calls do while Linux drops every event.
func (g *Genealogy) unseen(t *testing.T, do func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.socket.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 0) })
	for range 10 {
		_, end := startProcess(t)
		end()
	}
	do()
}

func TestAProcessIDThatIsUsedAgainWhileEventsAreDroppedMisleadsNobody(t *testing.T) {
	g := watchForks(t)
	survivor, _ := startProcess(t)
	holder, _ := startProcess(t)
	survivorWas := g.Line(survivor)[0]
	holderWas := g.Line(holder)[0]
	var stranger uint32
	g.unseen(t, func() {
		time.Sleep(20 * time.Millisecond) // Linux counts a start in hundredths of a second.
		stranger, _ = startProcess(t)
		g.births[stranger] = g.births[holder] // A test cannot choose an ID.
	})
	if g.Line(stranger)[0] == holderWas {
		t.Error("a process is taken for an earlier one with its ID")
	}
	if g.Line(survivor)[0] != survivorWas {
		t.Error("a process that has lived on is taken for a new one")
	}
}

func TestAProcessThatEndsWhileEventsAreDroppedIsForgotten(t *testing.T) {
	g := watchForks(t)
	id, end := startProcess(t)
	g.Line(id)
	var record *birth
	g.unseen(t, func() {
		record = g.births[id]
		end()
		g.sweepAt = 0
	})
	isKept := func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.births[id] == record
	}
	for deadline := time.Now().Add(time.Minute); isKept(); {
		if time.Now().After(deadline) {
			t.Fatal("its record is kept")
		}
		_, end := startProcess(t) // which wakes the listener
		end()
	}
}

// While packages are initialized, no other goroutine can have the process's first thread.
func init() {
	if os.Getenv("FORKGUARD_EXEC_FROM_A_THREAD") == "" {
		return
	}
	os.Stdin.Read(make([]byte, 1))
	failed := make(chan error)
	go func() { failed <- unix.Exec("/bin/sh", []string{"sh", "-c", "echo; read -r _"}, nil) }()
	panic(<-failed)
}

// Linux then reports that the first thread has ended, as it does when a process ends.
func TestAProcessStaysTheSameIfItsSecondThreadRunsAnotherProgram(t *testing.T) {
	g := watchForks(t)
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), "FORKGUARD_EXEC_FROM_A_THREAD=1")
	in, errIn := cmd.StdinPipe()
	out, errOut := cmd.StdoutPipe()
	if err := errors.Join(errIn, errOut, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	defer cmd.Wait()
	defer in.Close()
	id := uint32(cmd.Process.Pid)
	was := g.Line(id)[0]

	in.Write([]byte{'\n'})
	if _, err := out.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	if g.Line(id)[0] != was {
		t.Error("it is taken for a new one, which has no ancestors but the living")
	}
}

func TestAMarkIsInheritedBesideOthersAndByNoStranger(t *testing.T) {
	start := func() uint32 {
		process := exec.Command("cat")
		input, err := process.StdinPipe()
		if err := errors.Join(err, process.Start()); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() {
			input.Close()
			process.Wait()
		})
		return uint32(process.Process.Pid)
	}
	ours := Mark(uint32(os.Getpid()))
	if ours == 0 {
		skip.Loudly(t, "the marks of holders", "RLIMIT_LOCKS has been set, and leaves no room for a mark")
	}
	child := start()
	childs := Mark(child)
	if marks := Thread(child).Marks(); !marks.Include(ours) || !marks.Include(childs) || Mark(child) != childs {
		t.Fatalf("the child has the marks %x; want %x and %x", marks, ours, childs)
	}
	if Thread(start()).Marks().Include(childs) {
		t.Fatal("its sibling has its mark")
	}
}
