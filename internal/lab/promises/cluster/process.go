//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
)

// A process is one run of a node or a worker.
type process struct {
	cmd       *exec.Cmd
	doomed    atomic.Bool // it has been told to end
	mayGiveUp atomic.Bool // its disk has trouble, so it may end with a message
	ended     chan struct{}
}

// spawn starts a process whose output goes to the end of a log. If it ends by
// itself, or ends badly when it is asked to, that is recorded as a crash.
func (r *run) spawn(name string, cmd *exec.Cmd) *process {
	log := must(os.OpenFile(r.path("logs", name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644))
	defer log.Close()
	fmt.Fprintf(log, "--- started at %.3f s of the record, %s\n", r.record.now().Seconds(), time.Now().Format(time.StampMilli))
	cmd.Stdout, cmd.Stderr = log, log
	check(cmd.Start())
	p := &process{cmd: cmd, ended: make(chan struct{})}
	go func() {
		defer close(p.ended)
		err := cmd.Wait()
		signalled := cmd.ProcessState.Sys().(syscall.WaitStatus).Signal()
		switch {
		case p.doomed.Load() && (signalled == syscall.SIGKILL || signalled == syscall.SIGTERM):
			err = nil
		case p.mayGiveUp.Load() && cmd.ProcessState.ExitCode() == exitWithMessage:
			err = nil
		case !p.doomed.Load():
			err = fmt.Errorf("it ended by itself: %v", cmd.ProcessState)
		}
		r.demand(ruleNoCrash, name, err)
	}()
	return p
}

func (p *process) signal(s syscall.Signal) { p.cmd.Process.Signal(s) }

func (p *process) running() bool {
	select {
	case <-p.ended:
		return false
	default:
		return true
	}
}

func (p *process) kill() {
	p.doomed.Store(true)
	p.signal(syscall.SIGKILL)
	<-p.ended
}

// stop asks the process to end. If it hangs, a Go program is made to log its stacks.
func (p *process) stop(limit time.Duration) {
	p.doomed.Store(true)
	p.signal(syscall.SIGTERM)
	select {
	case <-p.ended:
	case <-time.After(limit):
		p.signal(syscall.SIGQUIT)
		<-p.ended
	}
}
