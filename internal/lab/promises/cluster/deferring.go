//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"forkguard.dev/forkguard/client"
)

// A look is a call that changes nothing unless it comes after the holder's deferred changes.
// Those make the file "new", and remove the file "old" and the directory "sub".
// It returns an error if it came before them.
type look func(ctx context.Context, visitor *client.Client, dir string) error

var errTooEarly = errors.New("it did not see what was deferred")

// applying returns the look of an update, with the refusal that it gets if it comes too early.
func applying(early error, change func(dir string) client.Change) look {
	return func(ctx context.Context, visitor *client.Client, dir string) error {
		_, err := visitor.Apply(ctx, change(dir))
		return tooEarlyIf(early, err)
	}
}

func tooEarlyIf(early, err error) error {
	if errors.Is(err, early) {
		return errTooEarly
	}
	return err
}

var looks = []struct {
	name string
	look look
}{
	{"remove", applying(client.ErrNotExist, func(dir string) client.Change { return client.Remove(dir + "/new") })},
	{"rename", applying(client.ErrNotExist, func(dir string) client.Change { return client.Rename(dir+"/new", dir+"/moved") })},
	{"check", applying(client.ErrNotExist, func(dir string) client.Change { return client.Check(dir + "/new") })},
	{"check if absent", applying(client.ErrExist, func(dir string) client.Change { return client.Check(dir + "/old").IfAbsent() })},
	{"mkdir", applying(client.ErrExist, func(dir string) client.Change { return client.Mkdir(dir+"/sub", client.Attr{}) })},
	{"check that passes", func(ctx context.Context, visitor *client.Client, dir string) error {
		_, err := visitor.Apply(ctx, client.Check(dir+"/old"))
		if errors.Is(err, client.ErrNotExist) {
			return nil
		}
		return tooEarlyIf(nil, err)
	}},
	{"ensure", func(ctx context.Context, visitor *client.Client, dir string) error {
		_, err := visitor.Apply(ctx, client.EnsureDir(dir+"/sub", client.Attr{}))
		if err == nil {
			_, err = visitor.Stat(ctx, dir+"/sub")
		}
		return tooEarlyIf(client.ErrNotExist, err)
	}},
	{"stat", func(ctx context.Context, visitor *client.Client, dir string) error {
		_, err := visitor.Stat(ctx, dir+"/new")
		return tooEarlyIf(client.ErrNotExist, err)
	}},
	{"list", func(ctx context.Context, visitor *client.Client, dir string) error {
		_, entries, err := visitor.ReadDir(ctx, dir)
		if err == nil && !slices.ContainsFunc(entries, func(e client.Info) bool { return e.Name == "new" }) {
			return errTooEarly
		}
		return err
	}},
	{"view", func(ctx context.Context, visitor *client.Client, dir string) error {
		view, err := visitor.ViewOf(ctx, dir)
		if err == nil {
			_, err = view.Stat(ctx, dir+"/new")
		}
		return tooEarlyIf(client.ErrNotExist, err)
	}},
}

// lookAtDeferred has a holder defer changes, as --writeback does, in one new directory after another. A visitor then looks there.
func (c *conductor) lookAtDeferred() {
	devices, leave := c.newcomers("deferring", 2)
	defer leave()
	c.underCrashes(func(rng *rand.Rand) {
		for range 100 {
			chosen, dir := pick(rng, looks), fmt.Sprint(floodDir, "/owned-", c.record.lastID.Add(idStep))
			err := patiently(func(ctx context.Context) error {
				return deferAndLook(ctx, devices[0], devices[1], dir, between(rng, 0, 100*ms), chosen.look)
			})
			if !errors.Is(err, errNoTerm) {
				c.demand(ruleDeferred, chosen.name+" in "+dir, err)
			}
		}
	})
}

// errNoTerm is no violation: docs/known-issues.md lets a look miss the changes of a holder whose term has run out.
var errNoTerm = errors.New("the holder had no lease, or the look outlasted its term")

func deferAndLook(ctx context.Context, holder, visitor *client.Client, dir string, delay time.Duration, look look) error {
	var none client.Attr
	if _, err := holder.Apply(ctx, client.Mkdir(dir, none), client.Mkdir(dir+"/sub", none), client.Write(dir+"/old", nil, none)); err != nil {
		return err
	}
	lease, err := holder.Own(ctx, dir)
	if errors.Is(err, client.ErrLocked) {
		return errNoTerm
	} else if err != nil {
		return err
	}
	saved := make(chan error, 1)
	defer holder.OnLeaseEnd(func(l *client.Lease, _ bool) {
		if l == lease {
			_, err := holder.Apply(ctx, client.Write(dir+"/new", nil, none).Under(l), client.Remove(dir+"/old"), client.Rmdir(dir+"/sub"))
			saved <- err
		}
	})()
	began := time.Now()
	term := lease.Remaining()
	if term == 0 {
		return errNoTerm
	}
	time.Sleep(delay)
	err = look(ctx, visitor, dir)
	isLate := time.Since(began) >= term
	lease.Release()
	saveErr := <-saved
	if isLate && errors.Is(err, errTooEarly) || time.Since(began) >= term && errors.Is(saveErr, client.ErrLockLost) {
		return errNoTerm
	}
	return errors.Join(err, saveErr)
}
