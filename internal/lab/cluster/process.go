package cluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Pids returns each node's process id, or 0 for one that is not running.
func (c *Cluster) Pids() []int {
	pids := make([]int, c.Nodes())
	for n := range pids {
		pids[n] = c.pid(n)
	}
	return pids
}

// pid asks the kernel who holds node n's lock. The pid file is only for
// scripts: it may name a zombie, a stranger, or a node of a copied folder.
func (c *Cluster) pid(n int) int {
	f, err := os.Open(c.NodePath(n, "lock"))
	if err != nil {
		return 0
	}
	defer f.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if syscall.FcntlFlock(f.Fd(), syscall.F_GETLK, &lock) != nil || lock.Type == syscall.F_UNLCK {
		return 0
	}
	return max(int(lock.Pid), 0)
}

// Signal sends s to node n, if that is running.
func (c *Cluster) Signal(n int, s syscall.Signal) {
	if pid := c.pid(n); pid != 0 {
		syscall.Kill(pid, s)
	}
}

// procStatus returns a field of a process's status, or "" if it is unknown.
func procStatus(pid int, field string) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "\n"+field+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

func pending(pid int, s syscall.Signal) bool {
	signals, _ := strconv.ParseUint(procStatus(pid, "ShdPnd"), 16, 64)
	return signals&(1<<(s-1)) != 0
}

func paused(pid int) bool {
	return pending(pid, syscall.SIGSTOP) || strings.HasPrefix(procStatus(pid, "State"), "T")
}

// pause stops node n, and waits a while for that: its other threads go on until one has had the CPU to take the signal.
func (c *Cluster) pause(n int) {
	c.Signal(n, syscall.SIGSTOP)
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(time.Millisecond) {
		if state := procStatus(c.pid(n), "State"); state == "" || strings.HasPrefix(state, "T") {
			return
		}
	}
}

// lifeline is a pipe that closes when this process ends, and not before.
var lifeline = sync.OnceValues(func() (ends [2]*os.File, err error) {
	ends[0], ends[1], err = os.Pipe()
	return ends, err
})

// Start starts node n unless it is running, and returns once it listens.
func (c *Cluster) Start(n int) error {
	if pid := c.pid(n); pid != 0 && pending(pid, syscall.SIGKILL) {
		c.awaitExit(n, time.Minute) // killed a moment ago
	}
	if c.pid(n) != 0 {
		return nil
	}
	log, err := os.OpenFile(c.NodePath(n, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(c.binary, "dev", "node", c.dir, strconv.Itoa(n))
	if n == adversary {
		cmd.Args[len(cmd.Args)-1] = AdversaryArg
	}
	cmd.Stderr = log
	// The nodes share one machine. If each took it for its own, every garbage
	// collection in one would take all the cores from the others.
	cmd.Env = append([]string{fmt.Sprint("GOMAXPROCS=", max(runtime.NumCPU()/(c.Nodes()+1), 4))}, os.Environ()...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.temporary {
		ends, err := lifeline()
		if err != nil {
			return err
		}
		cmd.Stdin, cmd.Args = ends[0], append(cmd.Args, "--temporary")
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	_, err = io.ReadFull(out, make([]byte, 1))
	out.Close()
	go cmd.Wait()
	if err != nil && c.pid(n) == 0 { // unless somebody else was quicker to start it
		return c.died(n)
	}
	return nil
}

func (c *Cluster) died(n int) error {
	path := c.NodePath(n, "log")
	log, _ := os.ReadFile(path)
	log = bytes.TrimSpace(log)
	return fmt.Errorf("node %d is not running; %s ends: %s", n, path, log[bytes.LastIndexByte(log, '\n')+1:])
}

// Stop asks node n to shut down, and kills it if it will not.
func (c *Cluster) Stop(n int) error {
	c.Signal(n, syscall.SIGTERM)
	c.Signal(n, syscall.SIGCONT)
	c.awaitExit(n, 10*time.Second)
	if err := c.kill(n); err != nil {
		return err
	}
	os.Remove(c.NodePath(n, "pid"))
	return nil
}

func (c *Cluster) kill(n int) error {
	c.Signal(n, syscall.SIGKILL)
	if !c.awaitExit(n, time.Minute) {
		return fmt.Errorf("node %d (process %d) cannot be killed", n, c.pid(n))
	}
	return nil
}

func (c *Cluster) awaitExit(n int, limit time.Duration) bool {
	for end := time.Now().Add(limit); c.pid(n) != 0; time.Sleep(2 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}
