package cli

import (
	"context"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/cmdproxy"
)

// A guest is what a host knows of another process whose command it runs.
type guest struct {
	foreign    bool // local paths mean other files there
	otherGroup bool // files that are made there get another group
}

// A host runs other processes' commands on the client of its own command, which they outlast: see leave.go.
type host struct {
	owner  *app
	client *client.Client
	output string // the pipe to which the owner prints, as cmdproxy.PipeID gives it

	signalled   context.Context // the owner's
	staying     context.Context // ends when the guests that stay must leave
	sendOn      context.CancelFunc
	stopServing func()

	mu       sync.Mutex
	stage    stage
	visitors map[*visitor]bool
}

// startHost takes guests until leave is called.
func (a *app) startHost(ctx context.Context, c *client.Client) (h *host, err error) {
	h = &host{owner: a, client: c, signalled: ctx, output: cmdproxy.PipeID(os.Stdout), visitors: map[*visitor]bool{}}
	ctx = context.WithoutCancel(ctx) // A signal is for the owner alone.
	h.staying, h.sendOn = context.WithCancel(ctx)
	h.stopServing, err = cmdproxy.Host{Accept: h.accept, Run: h.run}.Serve(ctx, a.home)
	return h, err
}

// hostSoon makes a command that is still running after a delay a host.
func (a *app) hostSoon(ctx context.Context, c *client.Client, delay time.Duration) (stop func()) {
	started := make(chan *host, 1)
	timer := time.AfterFunc(delay, func() {
		defer close(started)
		if h, err := a.startHost(ctx, c); err == nil {
			started <- h
		}
	})
	return func() {
		if timer.Stop() {
			return
		}
		if h := <-started; h != nil {
			h.leave()
		}
	}
}

func (h *host) accept(r cmdproxy.Request) bool {
	a := h.owner
	h.mu.Lock()
	stage := h.stage
	h.mu.Unlock()
	switch {
	case r.Claims:
		a.yieldToMount(h.client, r)
		return false
	case a.notesOnly && !r.SwapsNotes:
		return false
	case r.Moved && a.isMountStarting(): // which is to take the port for notes first
		return false
	case a.brief && r.Endless && !r.Resumes:
		a.giveWay()
		return false
	case r.Stays:
		return (a.stays || a.claims) && h.staying.Err() == nil
	case r.Endless: // whose input must not be waiting for this process to exit
		readsOwner := r.Input != "" && r.Input == h.output
		return (a.stays || a.claims) && stage == inService && !readsOwner
	case stage != inService && a.mustExit:
		return false
	case stage == closing: // or guests that keep coming could keep it for ever
		return h.hasVisitor(func(v *visitor) bool { return v.writing.length() > 0 })
	}
	return true
}

func (h *host) run(ctx context.Context, r cmdproxy.Request, s cmdproxy.Streams) int {
	a := h.owner
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	v := &visitor{Request: r, cancel: cancel, hangUpIn: s.HangUpIn}
	v.reading.in, v.writing.out = s.In, s.Out
	defer h.admit(v)()
	if r.Stays {
		defer context.AfterFunc(h.staying, func() {
			cancel(errHostLeaves)
			s.HangUpIn(idleGuest) // It may be suspended, and goes on from its bookmark all the same.
		})()
	}
	if !r.Movable && !r.Resumes {
		a.move.immovables.Add(1)
		defer a.move.immovables.Add(-1)
	}
	run := &app{
		homeState: a.homeState, hosted: h.client,
		guest: &guest{foreign: r.Files != cmdproxy.FilesID(), otherGroup: r.Group != os.Getegid()},
		move:  move{bookmark: r.Bookmark, port: r.Port(), hasHappened: r.Moved, guest: s, brought: r.Luggage, host: &a.move},
		args:  r.Command, findings: r.Findings, dir: r.Dir, umask: fs.FileMode(r.Umask), zone: r.Zone, columns: r.Columns,
		stdin: &v.reading, stdout: &v.writing, stderr: s.Err,
	}
	if !r.Stays {
		defer a.guestWarnings.add(s.Err)()
	}
	outlivesHost := func() bool { return context.Cause(ctx) == errHostLeaves }
	run.move.isSentOn = func() bool { return r.Movable && outlivesHost() }
	switch code := run.run(ctx); {
	case code != 0 || !outlivesHost() || r.Resumes:
		return code
	case r.Movable:
		s.MoveOn()
		return 0
	}
	run.say("forkguard: %v, and this command with it: start it again", errHostLeaves)
	return exitFailed
}

func (h *host) admit(v *visitor) (done func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	v.came, h.visitors[v] = h.stage, true
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.visitors, v)
	}
}

// guestWarnings shows the client's warnings to the guests that are at work, as it does not say whose work each is about.
type guestWarnings struct {
	warnings
	guests sync.Map // of *app, for its stderr alone
}

// add shows them on a guest's stream until done is called. The client never waits for that.
func (g *guestWarnings) add(stderr io.Writer) (done func()) {
	messages := &backlog{out: stderr}
	shown := &app{stderr: messages}
	g.guests.Store(shown, nil)
	return func() {
		g.guests.Delete(shown)
		messages.flush()
	}
}

func (g *guestWarnings) WithAttrs([]slog.Attr) slog.Handler { return g }
func (g *guestWarnings) WithGroup(string) slog.Handler      { return g }

func (g *guestWarnings) Handle(ctx context.Context, r slog.Record) error {
	for shown := range g.guests.Range {
		warnings{shown.(*app)}.Handle(ctx, r)
	}
	return nil
}

// sayIfSlow explains a wait that lasts, until done is called.
func (a *app) sayIfSlow(format string, args ...any) (done func()) {
	return afterSlow(func() { a.say(format, args...) })
}

// afterSlow calls f after sayAfter, unless done comes first. done waits for f.
func afterSlow(f func()) (done func()) {
	called := make(chan struct{})
	timer := time.AfterFunc(sayAfter, func() {
		defer close(called)
		f()
	})
	return func() {
		if !timer.Stop() {
			<-called
		}
	}
}
