package cli

import (
	"context"
	"errors"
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

// errHostLeaves ends the run of a guest that stays.
var errHostLeaves = errors.New("the process that held this home has stopped")

// A host runs other processes' commands on the client of its own command. Those outlast that command:
// the process stays for the ones that end by themselves, and sends the others on to the home's next holder.
type host struct {
	owner  *app
	client *client.Client
	// takesStreams is set if the owner's end is not what any guest's input can be waiting for.
	takesStreams bool

	staying     context.Context // ends when the guests that stay must leave
	sendOn      context.CancelFunc
	stopServing func()

	mu        sync.Mutex
	isLeaving bool
	working   int           // guests that end by themselves, and came before isLeaving
	idle      chan struct{} // closed when the last of those ends after isLeaving
}

// startHost takes guests until leave is called.
func (a *app) startHost(ctx context.Context, c *client.Client) (h *host, err error) {
	ctx = context.WithoutCancel(ctx) // A signal is for the owner alone.
	isServer := a.claims || a.move.port != nil
	h = &host{owner: a, client: c, idle: make(chan struct{})}
	h.takesStreams = (a.stays || a.claims) && (isServer || !isPipe(os.Stdout))
	h.staying, h.sendOn = context.WithCancel(ctx)
	h.stopServing, err = cmdproxy.Host{Accept: h.accept, Run: h.run}.Serve(ctx, a.home)
	return h, err
}

func isPipe(f *os.File) bool {
	info, err := f.Stat()
	return err == nil && info.Mode()&fs.ModeNamedPipe != 0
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
	isLeaving := h.isLeaving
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
	case r.Endless:
		return h.takesStreams && !isLeaving
	}
	return true
}

func (h *host) run(ctx context.Context, r cmdproxy.Request, s cmdproxy.Streams) int {
	a := h.owner
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if r.Stays {
		defer context.AfterFunc(h.staying, func() { cancel(errHostLeaves) })()
	} else {
		defer h.countWork()()
	}
	if !r.Movable && !r.Resumes {
		a.move.immovables.Add(1)
		defer a.move.immovables.Add(-1)
	}
	run := &app{
		homeState: a.homeState, hosted: h.client,
		guest: &guest{foreign: r.Files != cmdproxy.FilesID(), otherGroup: r.Group != os.Getegid()},
		move:  move{bookmark: r.Bookmark, port: r.Port(), hasHappened: r.Moved, guest: s, brought: r.Luggage, host: &a.move},
		args:  r.Args, findings: r.Findings, dir: r.Dir, umask: fs.FileMode(r.Umask), zone: r.Zone, columns: r.Columns,
		stdin: s.In, stdout: s.Out, stderr: s.Err,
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

// countWork has the host stay in service until done is called, unless it is leaving already.
// So guests that keep coming cannot keep it for ever.
func (h *host) countWork() (done func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.isLeaving {
		return func() {}
	}
	h.working++
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.working--; h.working == 0 && h.isLeaving {
			close(h.idle)
		}
	}
}

// leave returns once no guest is left.
func (h *host) leave() {
	a := h.owner
	h.mu.Lock()
	h.isLeaving = true
	isBusy := h.working > 0
	h.mu.Unlock()
	if a.stdout == os.Stdout && !a.move.isClaimed.Load() && (isBusy || a.piped) {
		os.Stdout.Close() // a guest, or its reader, may be waiting for the end of our output
	}
	defer a.sayIfSlow("forkguard: waiting for the other commands on %s, which run in this process", a.home)()
	if isBusy {
		<-h.idle
	}
	for !a.servers.Lull() {
		time.Sleep(askEvery)
	}
	h.sendOn()
	h.stopServing()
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
