package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/cmdproxy"
)

// A mount must hold its home itself. So a command that stays gives the home up when a mount
// claims it, and goes on as the mount's guest. It moves in the same way whenever its host ends.
// See journal/bugs/a-watch-keeps-its-home-from-being-mounted.md.

// A move is what a command needs to go on in another process.
type move struct {
	isPossible  bool
	hasHappened bool
	bookmark    string   // where the command is to go on, or "" until it has begun
	port        *os.File // on which it serves, or nil
	address     string   // of that port, as it was asked for
	luggage     luggage  // or nil

	// These are set where a host runs the command.
	guest    cmdproxy.Streams
	brought  []byte // the guest's luggage
	host     *move
	isSentOn func() bool // whether it is to go on elsewhere if it ends now

	// These are a host's.
	notesPort  atomic.Int32 // on which it swaps notes, or 0
	isClaimed  atomic.Bool  // it is leaving the home to a mount
	immovables atomic.Int32 // its guests that would end if it did, or keep it waiting
}

// isUnderWay reports whether the command has stopped only to go on in another process.
func (m *move) isUnderWay() bool { return m.isClaimed.Load() || m.host != nil && m.isSentOn() }

// luggage is what a command's own process remembers for it, wherever it runs.
type luggage interface {
	io.Writer
	Bytes() []byte
}

func (m *move) pack() []byte {
	if m.luggage == nil {
		return nil
	}
	return m.luggage.Bytes()
}

// mark prints some output, and records where the command is to go on after it.
func (a *app) mark(bookmark string, output []byte) error {
	a.move.bookmark = bookmark
	if a.move.host != nil {
		return a.move.guest.Mark(bookmark, output)
	}
	return cmdproxy.WriteLines(a.stdout, output)
}

// hostListensAt reports whether the command has moved to a host that has taken over its port for notes.
func (m *move) hostListensAt(addr string) bool {
	return m.hasHappened && m.host != nil && strings.HasSuffix(addr, fmt.Sprint(":", m.host.notesPort.Load()))
}

// stayWithClient is holdClient for a command that can as well be the guest of
// another that stays.
func (a *app) stayWithClient(cmd *cobra.Command, do job) error {
	_, err := a.stayOnce(cmd.Context(), do)
	return err
}

// stayOnce also reports whether the command's host has told it to go on elsewhere.
func (a *app) stayOnce(ctx context.Context, do job) (movesOn bool, err error) {
	a.stays = true
	if a.hosted != nil {
		return false, a.unlessSentOn(a.monitored(ctx, a.hosted, a.afterDeferred(a.confirming(do))))
	}
	c, visit, err := a.await(ctx, client.Options{NoLeases: a.brief}, true) // a job that is killed must not leave a lease in the way
	if err != nil {
		return false, err
	}
	if visit == nil {
		return false, a.reside(ctx, c, do)
	}
	err = a.relay(ctx, visit)
	a.move.bookmark, movesOn = visit.Bookmark()
	if a.move.isPossible && errors.Is(err, cmdproxy.ErrHostGone) {
		return true, nil
	}
	return movesOn, err
}

// unlessSentOn drops the error of a run that its host's end has cut short. If it has another cause, the next run meets that.
func (a *app) unlessSentOn(err error) error {
	if a.move.isSentOn() {
		return nil
	}
	return err
}

// stayAndMove is stayWithClient for a job that keeps a.move.bookmark, and returns nil when its context ends.
func (a *app) stayAndMove(cmd *cobra.Command, do job) error {
	a.move.isPossible = true
	do = a.untilClaimed(do)
	for {
		movesOn, err := a.stayOnce(cmd.Context(), do)
		movesOn = a.move.isClaimed.Swap(false) || movesOn
		if err != nil || !movesOn {
			return err
		}
		a.move.hasHappened = true
		select {
		case <-cmd.Context().Done():
			if client.IsJob(a.home) { // whose results are not confirmed yet
				return cmd.Context().Err()
			}
			return nil
		case <-time.After(4 * askEvery): // for the mount to take the home
		}
	}
}

// untilClaimed makes a job end for a mount's claim. It goes on if a guest has come meanwhile, for which the home would have to wait.
func (a *app) untilClaimed(do job) job {
	var stopJob atomic.Pointer[context.CancelFunc]
	a.giveWay = func() {
		if stop := stopJob.Load(); stop != nil { // A mount repeats its claim.
			(*stop)()
		}
	}
	return func(ctx context.Context, c *client.Client) error {
		for {
			running, stop := context.WithCancel(ctx)
			stopJob.Store(&stop)
			err := do(running, c)
			wasClaimed := running.Err() != nil && ctx.Err() == nil
			stop()
			if err != nil || !wasClaimed {
				return err
			}
			if a.move.immovables.Load() == 0 {
				a.move.isClaimed.Store(true)
				return nil
			}
		}
	}
}

// yieldToMount answers a mount's claim, unless some command would not outlive that.
func (a *app) yieldToMount(c *client.Client, claim cmdproxy.Request) {
	allGoOn := a.giveWay != nil && a.move.immovables.Load() == 0 && c.Status().Alarm == nil
	keepGroup := claim.Group == os.Getegid() || a.fileMakers.Load() == 0
	if allGoOn && keepGroup && claim.Files == cmdproxy.FilesID() && a.servers.Lull() {
		a.giveWay()
	}
}

// keepPort takes a port for as long as the command lasts, unless its guest has lent one.
func (a *app) keepPort(addr string) (release func(), err error) {
	if a.move.address = addr; a.move.port != nil || !cmdproxy.LendsPorts {
		return func() {}, nil
	}
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	a.move.port, err = l.(*net.TCPListener).File()
	return func() { a.move.port.Close() }, err
}

// listenAtKeptPort comes after keepPort, in the process that serves.
func (a *app) listenAtKeptPort() (net.Listener, error) {
	if a.move.port == nil {
		return net.Listen("tcp", a.move.address)
	}
	return net.FileListener(a.move.port)
}

// keptSecret returns a random word that is the same after a move, and whether it is new.
func (a *app) keptSecret() (secret string, isNew bool) {
	isNew = a.move.bookmark == ""
	if isNew {
		_ = a.mark(rand.Text(), nil) // It fails only if the guest has gone.
	}
	return a.move.bookmark, isNew
}
