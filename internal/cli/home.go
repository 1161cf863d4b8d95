package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/cmdproxy"
	"forkguard.dev/forkguard/internal/access/localhttp"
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

// A homeState is what belongs to a home, and not to a command. All the commands that run in one process share it,
// and only that process's own command sets it. So nothing of a guest's reaches it.
type homeState struct {
	home    string // the folder's absolute path, once homeDir has found it
	jobHome string // the same, if it is a job's: see homeUnderToken

	servers       localhttp.Group // of all those commands
	guestWarnings guestWarnings
	fileMakers    atomic.Int32 // how many of them make local files

	// mounted is the mount that holds the home, once it is ready.
	mounted atomic.Pointer[hostMount]
	// mountStarted, unless nil, is closed when that mount is ready, or has failed.
	mountStarted     chan struct{}
	markMountStarted func()
}

// expectMount comes before a mount takes guests.
func (h *homeState) expectMount() {
	h.mountStarted = make(chan struct{})
	h.markMountStarted = sync.OnceFunc(func() { close(h.mountStarted) })
}

func (h *homeState) isMountStarting() bool {
	select {
	case <-h.mountStarted:
		return false
	default:
		return h.mountStarted != nil
	}
}

// homeDir returns the absolute path of this device's folder.
func (a *app) homeDir() (string, error) {
	if a.home != "" {
		return a.home, nil
	}
	dir, err := a.usualHome()
	if err == nil {
		dir, err = a.homeUnderToken(dir)
	}
	if err != nil {
		return "", err
	}
	a.home = dir
	return dir, nil
}

func (a *app) usualHome() (string, error) {
	if home := cmp.Or(a.homeFlag, os.Getenv("FORKGUARD_HOME")); home != "" {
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
	if !a.repeatable {
		return a.runOrVisit(ctx, do)
	}
	a.repeated = &repeatedOutput{out: a.stdout}
	for {
		err := a.runOrVisit(ctx, do)
		if !errors.Is(err, cmdproxy.ErrHostGone) || ctx.Err() != nil {
			return cmp.Or(err, a.repeated.end())
		}
		a.repeated.rewind()
		a.stdout, a.move.hasHappened = a.repeated, true
	}
}

// printsToStdout reports whether the command's output is that of the process.
func (a *app) printsToStdout() bool {
	return a.stdout == os.Stdout || a.repeated != nil && a.repeated.out == os.Stdout
}

func (a *app) runOrVisit(ctx context.Context, do job) error {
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
		if err := a.awaitHostsMount(ctx); err != nil {
			return err
		}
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

// awaitHostsMount keeps a guest from working beside a mount that it has not seen start.
func (a *app) awaitHostsMount(ctx context.Context) error {
	if a.hosted == nil || !a.isMountStarting() {
		return nil
	}
	defer a.sayIfSlow("forkguard: waiting for the mount of %s to start", a.home)()
	select {
	case <-a.mountStarted:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: the mount has changes to save first", client.ErrNoAnswer)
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
	if a.swapsNotes || !a.piped && !a.stays {
		streams.Out = &output // as withClient does; and its host may be one that must wait for no reader
	}
	if a.repeated != nil {
		streams.Out = a.repeated
	}
	visit.OnStall = func() { a.say("forkguard: waiting for the process that holds %s, which may be suspended", a.home) }
	code, err := visit.Relay(ctx, streams)
	if errors.Is(err, cmdproxy.ErrHostStalled) {
		a.say("forkguard: %v", err) // After a signal, report says only "interrupted".
	}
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
	a.claims = true
	waiting, cancel := context.WithTimeout(cmd.Context(), a.timeout)
	defer cancel()
	c, _, err := a.await(waiting, o, false)
	if errors.Is(err, client.ErrBusy) && cmd.Context().Err() == nil {
		return fmt.Errorf("another process has been using %s for %v: a home can be mounted only once, and not while a long command such as 'put -' runs there", a.home, a.timeout)
	}
	if err != nil {
		return err
	}
	return a.reside(cmd.Context(), c, do)
}

func (a *app) reside(ctx context.Context, c *client.Client, do job) error {
	a.warnOfNoRootKeys(c)
	h, err := a.startHost(ctx, c)
	isHost := err == nil
	if !isHost {
		a.say("forkguard: other commands on this home will have to wait: %v", err)
	}
	residing, leave := context.WithCancel(ctx)
	var finishing sync.WaitGroup
	finishing.Go(func() { a.finishKeyChange(residing, c) })
	err = a.monitored(ctx, c, a.afterDeferred(a.confirming(do)))
	leave()
	finishing.Wait()
	if a.isMountStarting() {
		a.markMountStarted()
	}
	if isHost {
		h.leave()
	}
	return a.release(ctx, c, err)
}

// await waits for the home or, if mayVisit, for a host that takes the command.
// The servers have no part in this wait, so --timeout does not bound it.
func (a *app) await(ctx context.Context, o client.Options, mayVisit bool) (*client.Client, *cmdproxy.Visit, error) {
	if _, err := a.homeDir(); err != nil {
		return nil, nil, err
	}
	o.KeysTimeout = a.timeout / 2
	o.NeverShed = true
	o.Home, o.Passphrase = a.home, a.passphrase
	o.Logger = slog.New(slog.NewMultiHandler(cmp.Or(o.Logger, slog.New(warnings{a})).Handler(), &a.guestWarnings))
	luggage := a.move.pack()
	ask := func() *cmdproxy.Visit {
		if a.claims {
			cmdproxy.Claim(ctx, a.home)
		}
		if !mayVisit {
			return nil
		}
		return cmdproxy.Ask(ctx, a.home, cmdproxy.Request{
			Command: a.args, Findings: a.findings, Dir: a.dir, Files: cmdproxy.FilesID(), Group: os.Getegid(),
			Umask: uint32(a.umask), Zone: localZone(), Columns: a.columns,
			Input: cmdproxy.PipeID(os.Stdin), Repeatable: a.repeatable,
			Stays: a.stays, Endless: a.stays || a.spool != nil && !a.spool.ended.Load(), Resumes: a.brief, SwapsNotes: a.swapsNotes,
			Movable: a.move.isPossible, Moved: a.move.hasHappened, Bookmark: a.move.bookmark, Luggage: luggage,
		}.WithPort(a.move.port))
	}
	defer a.noticeOfWaiting()()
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

// noticeOfWaiting says what a command waits for, unless stop comes soon. It does not depend on any answer, which a
// suspended holder never gives.
func (a *app) noticeOfWaiting() (stop func()) {
	return afterSlow(func() {
		if !a.prompting.Load() {
			a.say("forkguard: waiting for another process that is using %s", a.home)
		}
	})
}

func (a *app) keepAsking(ask func() *cmdproxy.Visit, stop <-chan struct{}) *cmdproxy.Visit {
	for {
		select {
		case <-stop:
			return nil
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
