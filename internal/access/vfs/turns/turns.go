//go:build linux

// Package turns orders the saves that several machines make to one file, by two locks on bytes that no program can lock.
//
// A save needs its file to be unchanged, so a machine that saves without a pause would always win. After a few lost races a save
// takes the file's turn, and other such saves wait while that is held. Only progress rests on it, and no byte does.
//
// A save that may fall between two parts of one append locks the file's end, and marks its version. Nobody appends
// to a marked version until that lock has been seen free. See journal/bugs/anothers-append-lands-inside-one-writev.md.
package turns

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"forkguard.dev/forkguard/client"
)

const (
	// EndOfLocks is where the bytes that programs can lock end.
	EndOfLocks = math.MaxInt64 + 1
	// Interval is how long a mount that keeps winning goes without a look at the turn.
	Interval = 100 * time.Millisecond
	// Longest is how long a save waits for another's turn or end, which any writer can keep for ever.
	Longest = 30 * time.Second
	// racesBeforeTurn is how many races a save loses before it takes the turn.
	racesBeforeTurn = 3
)

var (
	// Turn stands for a file's turn, and End for its end.
	Turn = client.Range{Start: EndOfLocks, End: EndOfLocks + 1, Exclusive: true}
	End  = client.Range{Start: Turn.End, End: Turn.End + 1, Exclusive: true}

	// ErrEndIsLocked says that another call's append may go on.
	ErrEndIsLocked = errors.New("another append to the file has not ended")
	// ErrOverdue ends a wait that has reached its limit. The save then goes on without regard to either lock.
	ErrOverdue = errors.New("another device has held up appends for too long")
)

// CheckEnd fails unless a file's end is known to be free of other saves. A wider lock, which a program can take without a mount, holds up nobody.
func CheckEnd(ctx context.Context, lock *client.Lock) error {
	holder, err := lock.Test(ctx, End)
	if holder != nil && holder.Range == End {
		return ErrEndIsLocked
	}
	return err
}

// A Contest is the races of one save.
type Contest struct {
	Limit time.Duration // Longest, but in tests
	Lost  int

	turn  *client.Lock // nil unless it has been taken
	taken time.Time
	// heldUp is how long another's lock on the file's end has kept it waiting, until lastHeldUp.
	heldUp     time.Duration
	lastHeldUp time.Time
}

// NeedsTurn reports whether so many races have been lost that the next attempt asks for the turn.
func (c *Contest) NeedsTurn() bool { return c.Lost >= racesBeforeTurn }

// KeepsTurn reports whether the save has the turn. If so, it returns once the others have had time to notice.
func (c *Contest) KeepsTurn(ctx context.Context) bool {
	if c.turn != nil && c.turn.Confirm(ctx) == nil {
		return Pause(ctx, Interval-time.Since(c.taken)) == nil
	}
	c.turn = nil
	return false
}

// AwaitTurn waits while another save has the turn, and then takes it if that is due. It returns when the turn was last known to be free, if it was.
func (c *Contest) AwaitTurn(ctx context.Context, lock *client.Lock) (free time.Time, err error) {
	for began := time.Now(); ; {
		free = time.Now()
		holder, err := lock.Test(ctx, Turn)
		if err != nil {
			return time.Time{}, ctx.Err() // If the failure lasts, the save reports it.
		}
		if holder == nil || holder.Range != Turn {
			break
		}
		if time.Since(began) >= c.Limit {
			return time.Time{}, fmt.Errorf("%w: %s", ErrOverdue, holder.Device)
		}
		if err := Pause(ctx, Interval/4); err != nil {
			return time.Time{}, err
		}
	}
	// A save that is refused the turn, for whatever reason, goes on racing.
	if c.NeedsTurn() && lock.TryLock(ctx, Turn) == nil {
		c.turn = lock
		c.taken = time.Now()
	}
	return free, nil
}

// AwaitEnd comes after an attempt has found the file's end locked. An outage does not count as such a wait.
func (c *Contest) AwaitEnd(ctx context.Context) error {
	if !c.lastHeldUp.IsZero() {
		c.heldUp += min(time.Since(c.lastHeldUp), time.Second)
	}
	c.lastHeldUp = time.Now()
	if c.heldUp >= c.Limit {
		return ErrOverdue
	}
	return Pause(ctx, Interval/10)
}

// Finish gives up the turn, if the save has taken it.
func (c *Contest) Finish(ctx context.Context) {
	if c.turn != nil {
		_ = c.turn.Unlock(ctx, Turn) // It fails only if the turn is lost, or the device has stopped.
	}
}

// Pause waits for so long, unless ctx ends first.
func Pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
