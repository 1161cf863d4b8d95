package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/access/cmdproxy"
)

// How a host's guests outlast its own command. It stays in service for those that end by themselves, and then sends the
// others on. See journal/a-home-and-its-guests.md.

// A stage is how far a host has come in leaving.
type stage int

const (
	inService stage = iota
	finishing       // it waits for the guests from before, and takes others, for which those may be waiting
	closing         // it waits for those others
)

// idleGuest is how long a leaving host waits for a guest that takes no output, if that can go on elsewhere.
const idleGuest = time.Second

var (
	// errHostLeaves ends the run of a guest that stays.
	errHostLeaves = errors.New("the process that held this home has stopped")
	// These end any other.
	errHostMustExit = errors.New("the mount that held this home has stopped with locks or unsaved changes, and this command with it")
	errHostIsInput  = errors.New("the process that held this home has stopped, and this command's input may be waiting for it to exit")
)

// A visitor is a guest that is running.
type visitor struct {
	cmdproxy.Request
	came             stage
	cancel           context.CancelCauseFunc
	hangUpIn         func(time.Duration)
	reading, writing wait
}

// A wait is a guest's stream, and knows since when the command has been waiting for it.
type wait struct {
	in    io.Reader
	out   io.Writer
	since atomic.Pointer[time.Time]
}

func (w *wait) Read(p []byte) (int, error) {
	w.since.Store(new(time.Now()))
	defer w.since.Store(nil)
	return w.in.Read(p)
}

func (w *wait) Write(p []byte) (int, error) {
	w.since.Store(new(time.Now()))
	defer w.since.Store(nil)
	return w.out.Write(p)
}

func (w *wait) length() time.Duration {
	if since := w.since.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// leave returns once no guest is left.
func (h *host) leave() {
	a := h.owner
	isBusy := h.hasVisitor(func(v *visitor) bool { return !v.Stays })
	if a.printsToStdout() && !a.move.isClaimed.Load() && (isBusy || a.piped) {
		os.Stdout.Close() // a guest, or its reader, may be waiting for the end of our output
	}
	defer afterSlow(func() {
		if isAwaited := a.columns > 0 || h.signalled.Err() != nil; isAwaited { // A script's command that has succeeded stays silent.
			a.say("forkguard: waiting for the other commands on %s, which run in this process", a.home)
		}
	})()
	began := time.Now()
	for _, s := range []stage{finishing, closing} {
		h.mu.Lock()
		h.stage = s
		h.mu.Unlock()
		for h.hasVisitor(func(v *visitor) bool { return !v.Stays && (v.came == inService || s == closing) }) {
			h.hurry(h.output != "" && time.Since(began) > a.timeout)
			time.Sleep(askEvery / 5)
		}
	}
	for !a.mustExit && !a.servers.Lull() {
		time.Sleep(askEvery)
	}
	h.sendOn()
	h.stopServing()
}

// hurry lets go of the guests that a leaving host cannot wait for, or need not.
func (h *host) hurry(mayBeDeadlocked bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for v := range h.visitors {
		switch {
		case v.Stays:
		case v.Repeatable && (h.owner.mustExit || v.writing.length() > idleGuest):
			v.hangUpIn(0)
		case h.owner.mustExit:
			v.cancel(errHostMustExit)
			if v.writing.length() > idleGuest {
				v.hangUpIn(0)
			}
		case mayBeDeadlocked && v.reading.length() > h.owner.timeout:
			v.cancel(errHostIsInput)
		}
	}
}

func (h *host) hasVisitor(such func(*visitor) bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for v := range h.visitors {
		if such(v) {
			return true
		}
	}
	return false
}
