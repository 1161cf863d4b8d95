//go:build linux

package kernel

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// A thread that waits for its own process's mount outlasts a SIGKILL, and the watchdog may be
// killed too. So the requests that a mount needs from the kernel are made by other processes.

// maxProbers is how many idle shells are kept.
const maxProbers = 4

// A prober is a shell that asks for the attributes of paths. It exits when its input ends.
type prober struct {
	shell  *exec.Cmd
	input  io.WriteCloser
	output io.Reader
}

// probersStarting counts the shells that may still have copies of this process's descriptors.
var probersStarting atomic.Int32

// IsStartingProber reports whether the thread is about to become one of this process's shells.
func (t Thread) IsStartingProber() bool {
	if t == 0 || probersStarting.Load() == 0 {
		return false
	}
	session, err := unix.Getsid(int(t))
	return err == nil && session == int(t) && t.Status()["PPid"] == strconv.Itoa(os.Getpid())
}

func startProber() (p *prober, err error) {
	probersStarting.Add(1)
	defer probersStarting.Add(-1)
	p = &prober{shell: exec.Command("/bin/sh", "-s", "fuse-prober")}
	p.shell.Dir = "/"
	p.shell.Env = []string{}
	p.shell.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	p.input, err = p.shell.StdinPipe()
	if err != nil {
		return nil, err
	}
	p.output, err = p.shell.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return p, p.shell.Start()
}

func (p *prober) stat(path string, follow bool) error {
	test := "-h"
	if follow {
		test = "-e"
	}
	quoted := "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
	if _, err := fmt.Fprintf(p.input, "[ %s %s ]; echo\n", test, quoted); err != nil {
		return err
	}
	_, err := p.output.Read(make([]byte, 1))
	return err
}

func (p *prober) stop() {
	p.input.Close()
	_ = p.shell.Wait() // Its status says only how it has ended.
}

// probe has another process ask for a path's attributes. Only if none can be started does this one ask.
func (c *Conn) probe(path string, follow bool) {
	if p := c.takeProber(); p != nil && c.probeWith(p, path, follow) {
		return
	}
	if p, err := startProber(); err == nil && c.probeWith(p, path, follow) {
		return
	}
	stat := syscall.Lstat
	if follow {
		stat = syscall.Stat
	}
	_ = stat(path, new(syscall.Stat_t)) // Only the kernel needs the answer.
}

// takeProber returns an idle prober, or nil.
func (c *Conn) takeProber() *prober {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := len(c.probers) - 1
	if last < 0 {
		return nil
	}
	p := c.probers[last]
	c.probers = c.probers[:last]
	return p
}

// probeWith reports whether p has asked, and then keeps or stops it.
func (c *Conn) probeWith(p *prober, path string, follow bool) bool {
	err := p.stat(path, follow)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && !c.closed && len(c.probers) < maxProbers {
		c.probers = append(c.probers, p)
	} else {
		go p.stop()
	}
	return err == nil
}
