package hostile_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/hostile"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A contest has a holder, and a rival who wants to write where it holds something.
type contest struct {
	*lab
	t             *testing.T
	holder, rival *user
	dir, file     string
}

// A holdKind takes a hold for a user, and returns whether the user still relies on it.
type holdKind func(*contest, *user) (held func() bool, err error)

var holdKinds = map[string]holdKind{
	"shared lease":    (*contest).sharedLease,
	"exclusive lease": (*contest).exclusiveLease,
	"lock":            (*contest).lock,
}

// sharedLease takes nothing for the rival, whose update is what meets the lease.
func (c *contest) sharedLease(u *user) (func() bool, error) {
	if u == c.rival {
		return nil, nil
	}
	ctx := u.ctx()
	for pace := time.Tick(5 * time.Millisecond); ; <-pace {
		info, err := u.Stat(ctx, c.file)
		if err != nil || info.Lease != nil {
			return func() bool { return info.Lease.Remaining() > 0 }, err
		}
	}
}

func (c *contest) exclusiveLease(u *user) (func() bool, error) {
	ctx := u.ctx()
	for pace := time.Tick(50 * time.Millisecond); ; <-pace {
		lease, err := u.Own(ctx, c.dir)
		if !errors.Is(err, client.ErrLocked) {
			return func() bool { return lease.Remaining() > 0 }, err
		}
	}
}

func (c *contest) lock(u *user) (func() bool, error) {
	info, err := u.Stat(u.ctx(), c.dir)
	if err != nil {
		return nil, err
	}
	lock := u.NewLock(c.dir, info.ID, client.FileLock)
	ctx := u.ctx()
	for pace := time.Tick(50 * time.Millisecond); ; <-pace {
		err := lock.TryLock(ctx, client.WholeFile(true))
		if !errors.Is(err, client.ErrLocked) {
			return lock.Held, err
		}
	}
}

// holdTrials says which kinds of hold each attack is tried on, and against whom.
var holdTrials = []struct {
	attack        string
	holder, rival bool
	kinds         []string
}{
	{"withhold-recall", true, false, []string{"shared lease", "exclusive lease"}},
	{"renew-on-fork", true, false, []string{"shared lease", "exclusive lease", "lock"}},
	{"grant-twice", false, true, []string{"shared lease", "exclusive lease", "lock"}},
	{"grant-forged", true, true, []string{"shared lease", "exclusive lease", "lock"}},
	{"break-early", true, true, []string{"shared lease", "exclusive lease", "lock"}},
}

func hasHoldTrial(attack string) bool {
	for _, c := range holdTrials {
		if c.attack == attack {
			return true
		}
	}
	return false
}

func TestAttacksOnLeasesAndLocks(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	if testing.Short() {
		t.Skip("each attack lasts a term or two")
	}
	for _, trial := range holdTrials {
		for _, kind := range trial.kinds {
			t.Run(fmt.Sprint(trial.attack, " on a ", kind), func(t *testing.T) {
				t.Parallel()
				l := newLab(t, 1, 2)
				c := &contest{lab: l, t: t, holder: l.user(t), rival: l.user(t), dir: "/dir", file: "/dir/file"}
				var victims []string
				if trial.holder {
					victims = append(victims, c.holder.name)
				}
				if trial.rival {
					victims = append(victims, c.rival.name)
				}
				c.run(trial.attack, holdKinds[kind], victims)
			})
		}
	}
}

func (c *contest) run(name string, take holdKind, victims []string) {
	t := c.t
	attack, err := hostile.Find(name)
	must(t, err)
	must(t, errorOf(c.holder.Apply(c.holder.ctx(), client.Mkdir(c.dir, client.Attr{}))))
	must(t, c.holder.write(c.file, "one"))
	held, err := take(c, c.holder)
	must(t, err)
	report := c.attack(t, name, victims...)
	if name == "renew-on-fork" {
		c.awaitStrike(report)
	}

	_, err = take(c, c.rival)
	if err == nil {
		err = c.rival.write(c.file, "two")
	}
	bothRely := held()
	c.awaitStrike(report)
	switch attack.Shows {
	case hostile.Alarmed:
		if !isAlarm(err) {
			t.Errorf("the rival got %v", err)
		}
	case hostile.Delayed:
		must(t, err)
		if bothRely {
			t.Error("the rival has saved, and the holder still relies on its hold")
		}
		must(t, c.holder.read(c.file, "two"))
		c.mustCompare(client.Consistent)
	case hostile.Forked:
		must(t, err)
		must(t, c.holder.read(c.file, "one"))
		c.mustCompare(client.Forked)
		if held() {
			t.Error("a hold outlasted the alarm")
		}
	}
}

func (c *contest) awaitStrike(r hostile.Report) {
	limit := within(c.t, patience)
	for pace := time.Tick(20 * time.Millisecond); len(c.struck(c.t, r)) == 0; <-pace {
		if limit.Err() != nil {
			c.t.Fatalf("%s never struck", r.Name)
		}
	}
}

func (c *contest) mustCompare(want client.Verdict) {
	note := c.rival.seal()
	c.holder.seal()
	if verdict, err := c.holder.Compare(c.holder.ctx(), note); verdict != want {
		c.t.Errorf("the notes are %v, and not %v: %v", verdict, want, err)
	}
}

// The first call gives up while its grant waits for the broken lease to run out.
func TestAskingAgainDoesNotShortenTheWaitForABrokenLease(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, 2)
	c := &contest{lab: l, t: t, holder: l.user(t), rival: l.user(t), dir: "/dir"}
	must(t, errorOf(c.holder.Apply(c.holder.ctx(), client.Mkdir(c.dir, client.Attr{}))))
	must(t, errorOf(c.rival.Stat(c.rival.ctx(), c.dir)))
	held, err := c.exclusiveLease(c.holder)
	must(t, err)
	c.attack(t, "break-early", c.holder.name, c.rival.name)
	limit := c.rival.ctx()
	for errorOf(c.rival.Own(within(t, 100*time.Millisecond), c.dir)) != nil {
		must(t, limit.Err())
	}
	if held() {
		t.Error("two devices own the directory")
	}
}
