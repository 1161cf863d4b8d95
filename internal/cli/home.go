package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/cmdproxy"
	"forkguard.dev/forkguard/internal/access/vfs/holders"
	"forkguard.dev/forkguard/internal/access/writeback"
)

// One process at a time holds a home. Short commands take turns. A process
// that may hold it for long (a mount, or a command that waits on a pipe) is a
// host: it runs other processes' commands on its own client. See
// journal/sharing-a-home.md for why that cannot deadlock.

const (
	hostAfter = 100 * time.Millisecond // how long a command runs before it takes guests
	// stalledAfter is the same for a command that takes only note and compare.
	stalledAfter = time.Second
	askEvery     = 25 * time.Millisecond // how often a waiting command looks for a host
	sayAfter     = 3 * time.Second       // how long it waits in silence
	// lastTry is how long to try the servers when they have just failed to
	// answer, or when the command can do without them.
	lastTry = 300 * time.Millisecond
)

// homeDir returns the absolute path of this device's folder.
func (a *app) homeDir() (string, error) {
	if a.guest != nil {
		return a.guest.home, nil
	}
	usual, err := a.usualHome()
	if err != nil {
		return "", err
	}
	return a.homeUnderToken(usual)
}

func (a *app) usualHome() (string, error) {
	if home := cmp.Or(a.home, os.Getenv("FORKGUARD_HOME")); home != "" {
		return a.local(home)
	}
	if data := os.Getenv(dataVariable); filepath.IsAbs(data) {
		return filepath.Join(data, "forkguard"), nil
	}
	user, err := os.UserHomeDir()
	if err != nil {
		return "", errors.New("no home: give --home or set FORKGUARD_HOME")
	}
	return filepath.Join(user, ".local", "share", "forkguard"), nil
}

// A guest is what a host knows of another process whose command it runs.
type guest struct {
	home    string // as the host names it
	foreign bool   // local paths mean other files there
}

var localZone = sync.OnceValue(func() cmdproxy.TimeZone { return cmdproxy.ZoneOf(time.Local) })

// A job is the part of a command that needs the home.
type job func(context.Context, *client.Client) error

// withClient runs do, here or in the home's host. In the host the whole command
// starts again, so what it does before this call must be harmless to repeat.
// do's context ends after --timeout without progress; a.dog.feed reports
// progress, and so does any use of a.stdin or a.stdout.
func (a *app) withClient(cmd *cobra.Command, do job) error {
	ctx := cmd.Context()
	do = a.confirming(a.finishingKeyChange(a.warningOfNoRootKeys(do)))
	if a.hosted != nil {
		return a.watch(client.SettleFirst(ctx), a.hosted, a.afterDeferred(do))
	}
	messages := &backlog{out: a.stderr}
	if !a.piped {
		a.stderr = messages // it takes next to no guests, so it must wait for no reader while it has the home
	}
	defer messages.flush()
	c, visit, err := a.await(ctx, client.Options{NoLeases: true}, true)
	if err != nil {
		return err
	}
	if visit != nil {
		messages.flush()
		return a.relay(ctx, visit)
	}
	stopHosting := func() {}
	stdout := a.stdout
	var output bytes.Buffer
	if a.piped {
		stopHosting = a.hostSoon(ctx, c, hostAfter)
	} else {
		a.stdout = &output
		a.notesOnly = true
		if !a.solitary {
			stopHosting = a.hostSoon(ctx, c, stalledAfter)
		}
	}
	err = a.watch(ctx, c, a.afterDeferred(do))
	stopHosting()
	err = a.release(ctx, c, err)
	messages.flush()
	a.stdout = stdout
	_, unwritten := output.WriteTo(stdout)
	return cmp.Or(err, unwritten)
}

// A hostMount is a mount, as the commands that run in its process see it.
type hostMount interface {
	// Drain waits for the changes that it has deferred so far.
	Drain(context.Context) error
	// CheckEarlier fails if one of those was not saved, and no fsync has reported that.
	CheckEarlier(context.Context) error
	// ExpectOwnCalls comes before this process opens a path that may lead into the mount.
	ExpectOwnCalls()
	// Fenced returns a context whose updates are fenced by the mount's locks.
	Fenced(context.Context) context.Context
	// LostLocks describes those that are known to be lost.
	LostLocks() []string
}

// afterDeferred makes a job come after what this home's mounts have deferred, and under the locks of one that is running.
func (a *app) afterDeferred(do job) job {
	if a.offline || a.recovering {
		return do
	}
	return func(ctx context.Context, c *client.Client) error {
		host := a.mounted.Load()
		if host == nil {
			if err := writeback.SaveDeferred(ctx, c, a.home, slog.New(warnings{a})); err != nil {
				return err
			}
			return do(holders.Fenced(ctx, a.home), c)
		}
		if err := a.awaitMount(ctx); err != nil {
			return err
		}
		return do((*host).Fenced(ctx), c)
	}
}

// awaitMount waits for what a running mount of this home has deferred so far. The servers recall no lease
// for its own device, so a command that stays must call this before each piece of its work.
func (a *app) awaitMount(ctx context.Context) error {
	host := a.mounted.Load()
	if host == nil {
		return nil
	}
	err := (*host).Drain(ctx)
	if err != nil && ctx.Err() != nil {
		err = client.ErrNoAnswer
	}
	if err != nil {
		return fmt.Errorf("%w: the mount has changes to save first", err)
	}
	return nil
}

func (a *app) relay(ctx context.Context, visit *cmdproxy.Visit) error {
	streams := cmdproxy.Streams{In: a.stdin, Out: a.stdout, Err: a.stderr, Luggage: a.move.luggage}
	var output bytes.Buffer
	if a.swapsNotes {
		streams.Out = &output // Its host may be one that must wait for no reader.
	}
	code, err := visit.Relay(ctx, streams)
	_, unwritten := output.WriteTo(a.stdout)
	err = cmp.Or(err, unwritten)
	if err == nil && code != 0 {
		err = exitCode(code)
	}
	return err
}

// holdClient holds the home for as long as do runs, and meanwhile runs other
// processes' commands. It fills in o.Home. do's context ends on a signal.
//
// It cannot be a guest, and a holder like itself never ends, so --timeout bounds
// its wait for the home.
func (a *app) holdClient(cmd *cobra.Command, o client.Options, do job) error {
	a.mounts = true
	waiting, cancel := context.WithTimeout(cmd.Context(), a.timeout)
	defer cancel()
	c, _, err := a.await(waiting, o, false)
	if errors.Is(err, client.ErrBusy) && cmd.Context().Err() == nil {
		return fmt.Errorf("another process, perhaps a mount, has been using %s for %v: a home can be mounted only once", a.home, a.timeout)
	}
	if err != nil {
		return err
	}
	return a.reside(cmd.Context(), c, do)
}

func (a *app) reside(ctx context.Context, c *client.Client, do job) error {
	a.warnOfNoRootKeys(c)
	residing, leave := context.WithCancel(ctx)
	stopHosting, err := a.host(ctx, residing, c)
	if err != nil {
		a.say("forkguard: other commands on this home will have to wait: %v", err)
		stopHosting = func() {}
	}
	var finishing sync.WaitGroup
	finishing.Go(func() { a.finishKeyChange(residing, c) })
	err = a.monitored(ctx, c, a.afterDeferred(a.confirming(do)))
	leave()
	finishing.Wait()
	stopHosting()
	return a.release(ctx, c, err)
}

// await waits for the home or, if mayVisit, for a host that takes the command.
// The servers have no part in this wait, so --timeout does not bound it.
func (a *app) await(ctx context.Context, o client.Options, mayVisit bool) (*client.Client, *cmdproxy.Visit, error) {
	var err error
	if a.home, err = a.homeDir(); err != nil {
		return nil, nil, err
	}
	o.KeysTimeout = a.timeout / 2
	o.NeverShed = true
	o.Home, o.Passphrase, o.Logger = a.home, a.passphrase, cmp.Or(o.Logger, slog.New(warnings{a}))
	luggage := a.move.pack()
	ask := func() *cmdproxy.Visit {
		if a.mounts {
			cmdproxy.Claim(ctx, a.home)
		}
		if !mayVisit {
			return nil
		}
		return cmdproxy.Ask(ctx, a.home, cmdproxy.Request{
			Args: a.args, Dir: a.dir, Files: cmdproxy.FilesID(), Umask: uint32(a.umask), Zone: localZone(), Columns: a.columns,
			Endless: a.stays || a.spool != nil && !a.spool.ended.Load(), Resumes: a.brief, SwapsNotes: a.swapsNotes,
			Movable: a.move.isPossible, Moved: a.move.hasHappened, Bookmark: a.move.bookmark, Luggage: luggage,
		}.WithPort(a.move.port))
	}
	if visit := ask(); visit != nil { // first, as a guest needs no passphrase
		return nil, visit, nil
	}
	waiting, cancel := context.WithCancel(ctx)
	visits := make(chan *cmdproxy.Visit, 1)
	go func() {
		defer cancel()
		visits <- a.keepAsking(ask, waiting.Done())
	}()
	c, err := client.Open(waiting, o)
	cancel()
	visit := <-visits
	if visit == nil {
		return c, nil, err
	}
	if err == nil { // the host has come and gone already
		a.release(ctx, c, nil)
	}
	return nil, visit, nil
}

func (a *app) keepAsking(ask func() *cmdproxy.Visit, stop <-chan struct{}) *cmdproxy.Visit {
	notice := time.After(sayAfter)
	for {
		select {
		case <-stop:
			return nil
		case <-notice:
			if !a.prompting.Load() {
				a.say("forkguard: waiting for another process that is using %s", a.home)
			}
		case <-time.After(askEvery):
		}
		if visit := ask(); visit != nil {
			return visit
		}
		if a.spool != nil && !a.prompting.Load() {
			a.spool.start() // the home's holder may be waiting to write to us
		}
	}
}

// passphrase asks at the terminal, since standard input may be carrying data.
// It asks only once, since a command that has given its home to a mount opens it again with nobody there.
func (a *app) passphrase() (_ []byte, err error) {
	if a.typed == nil {
		a.typed, err = a.askPassphrase("this device's key", "FORKGUARD_PASSPHRASE", "Passphrase: ")
	}
	return bytes.Clone(a.typed), err
}

func (a *app) askPassphrase(key, variable, prompt string) ([]byte, error) {
	if text, ok := os.LookupEnv(variable); ok {
		return []byte(text), nil
	}
	tty, err := openKeyboard()
	if err != nil {
		return nil, fmt.Errorf("%s has a passphrase: use a terminal, or set %s", key, variable)
	}
	defer tty.Close()
	a.prompting.Store(true)
	defer a.prompting.Store(false)
	return readHidden(tty, prompt)
}

// openKeyboard opens the user's terminal, whatever the standard streams are.
func openKeyboard() (*os.File, error) { return os.OpenFile(keyboardFile, os.O_RDWR, 0) }

func readHidden(keyboard *os.File, prompt string) ([]byte, error) {
	screen, err := os.OpenFile(screenFile, os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	defer screen.Close()
	fmt.Fprint(screen, prompt)
	defer fmt.Fprintln(screen)
	return term.ReadPassword(int(keyboard.Fd()))
}

// host takes guests. Those that may never end by themselves are taken only for
// as long as residing lasts, and not at all if it is nil.
func (a *app) host(holding, residing context.Context, c *client.Client) (stop func(), err error) {
	accept := func(r cmdproxy.Request) bool {
		if r.Claims {
			a.yieldToMount(c, r)
			return false
		}
		wouldBeUnfenced := r.Moved && a.mounts && a.mounted.Load() == nil
		if a.notesOnly && !r.SwapsNotes || wouldBeUnfenced {
			return false
		}
		if a.brief && r.Endless && !r.Resumes {
			a.giveWay()
			return false
		}
		return !r.Endless || residing != nil && residing.Err() == nil
	}
	serve := func(ctx context.Context, r cmdproxy.Request, s cmdproxy.Streams) int {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if r.Endless {
			defer context.AfterFunc(residing, cancel)()
		}
		if !r.Movable && !r.Resumes {
			a.move.immovables.Add(1)
			defer a.move.immovables.Add(-1)
		}
		run := &app{
			move: move{bookmark: r.Bookmark, port: r.Port(), hasHappened: r.Moved, guest: s, brought: r.Luggage, host: &a.move},
			args: r.Args, dir: r.Dir, umask: fs.FileMode(r.Umask), zone: r.Zone, columns: r.Columns, stdin: s.In, stdout: s.Out, stderr: s.Err,
			home: a.home, jobHome: a.jobHome, hosted: c, guest: &guest{home: a.home, foreign: r.Files != cmdproxy.FilesID()},
		}
		run.mounted.Store(a.mounted.Load())
		outlivesHost := func() bool { return run.stays && (holding.Err() != nil || residing.Err() != nil) }
		run.move.isSentOn = func() bool { return outlivesHost() && r.Movable && (r.Moved || a.move.isClaimed.Load()) }
		code := run.run(ctx)
		if code == 0 && run.move.isSentOn() {
			s.MoveOn()
			return 0
		}
		if code == 0 && outlivesHost() && !run.brief {
			run.say("forkguard: the process that held this home has stopped, and this command with it: start it again")
			return exitFailed
		}
		return code
	}
	return cmdproxy.Host{Accept: accept, Run: serve}.Serve(holding, a.home)
}

// hostSoon makes a command that is still running after a delay a host. It has
// to outlive its guests, so it takes none whose input might wait for its exit.
func (a *app) hostSoon(ctx context.Context, c *client.Client, delay time.Duration) (stop func()) {
	stops := make(chan func(), 1)
	timer := time.AfterFunc(delay, func() {
		defer close(stops)
		if stop, err := a.host(ctx, nil, c); err == nil {
			stops <- stop
		}
	})
	return func() {
		if timer.Stop() {
			return
		}
		if a.stdout == os.Stdout {
			os.Stdout.Close() // a guest's reader may be waiting for the end of our output
		}
		if stop := <-stops; stop != nil {
			stop()
		}
	}
}

// watch runs do under a watchdog.
func (a *app) watch(ctx context.Context, c *client.Client, do job) error {
	stdin, stdout := a.stdin, a.stdout
	defer func() { a.stdin, a.stdout = stdin, stdout }()
	ctx, a.dog = newWatchdog(ctx, a.timeout)
	a.dog.follow(c.LastProgress, a.awaitHome)
	defer a.dog.hold(1)
	a.stdin = &heldStream{ctx: ctx, dog: a.dog, in: stdin}
	a.stdout = &heldStream{ctx: ctx, dog: a.dog, out: stdout}
	return do(ctx, c)
}

// release closes the client and gives up the home. It returns how the command ended.
func (a *app) release(ctx context.Context, c *client.Client, result error) error {
	limit := a.timeout
	if a.offline || ctx.Err() != nil || unanswered(result) {
		limit = min(limit, lastTry)
	}
	ctx, dog := newWatchdog(context.WithoutCancel(ctx), limit)
	defer dog.stop()
	dog.follow(nil, a.awaitHome)
	err := c.Close(ctx)
	switch {
	case err == nil || unanswered(err) || errors.Is(result, client.ErrTampering):
		return result
	case errors.Is(err, client.ErrTampering):
		return err
	}
	return cmp.Or(result, fmt.Errorf("closing %s: %w", a.home, err))
}
