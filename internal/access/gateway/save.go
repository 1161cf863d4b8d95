package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"net/http"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/links"
)

// An update is what a request comes to, given what it has found.
type update struct {
	changes  []client.Change
	touches  []touch
	maySplit bool         // it only makes a copy, or only deletes
	emptied  string       // a path that it removes, with the locks at and below it
	replaced string       // a path whose lock stays, while those below it end
	written  *client.Info // by the last of the changes
	answer   *heldAnswer
}

// A plan looks at the tree, and changes nothing.
type plan func(held []lock) (update, error)

// maxTries bounds how often a request loses a race. It loses one only to a save that has succeeded.
const maxTries = 30

// How much of a request is known to be saved.
type extent int

const (
	nothing extent = iota
	perhapsPart
	whole
)

// change is the one way in which a request saves. If the tree is no longer as the plan found it, all is judged again.
func (x *exchange) change(w http.ResponseWriter, name string, p plan) error {
	var lost error
	var seen map[string]sight
	for range maxTries {
		answer, err := x.try(name, p, func() error {
			if lost != nil && maps.EqualFunc(seen, x.sights, sight.isLike) {
				return lost // It was no race, but a refusal.
			}
			return nil
		})
		if err == nil {
			answer.send(w)
			return nil
		}
		race, mayBeRace := errors.AsType[outdated](err)
		if !mayBeRace {
			return err
		}
		lost, seen = race.error, x.sights
		if isAny(lost, client.ErrExist, client.ErrConflict) { // The plan had seen otherwise, so this is a race even if the name is free again.
			lost = nil
		}
		x.forget()
	}
	return refusal{http.StatusConflict, "that keeps changing: try again"}
}

// outdated is a refusal of an update that may rest on what is no longer there.
type outdated struct{ error }

func (x *exchange) try(name string, p plan, isWorthSaving func() error) (*heldAnswer, error) {
	held, leave := x.locks.enter()
	defer leave()
	if len(held) > 0 {
		x.forget() // Which locks count depends on what is there now.
	}
	u, err := x.judge(name, held, p)
	if err = cmp.Or(err, isWorthSaving()); err != nil {
		return nil, err
	}
	if len(u.changes) == 0 {
		return u.answer, nil
	}
	if err := x.save(u); err != nil {
		return nil, err
	}
	x.saved = whole
	for _, l := range held {
		isEmptied := u.emptied != "" && links.IsWithin(l.Path, u.emptied)
		isReplaced := u.replaced != "" && links.IsWithin(l.Path, u.replaced) && l.Path != u.replaced
		if isEmptied || isReplaced {
			x.locks.end(l.Token)
		}
	}
	x.patience.Advanced(0)
	return u.answer, x.client.Confirm(x.ctx) // A job's caller takes the status for success.
}

// judge returns a plan's update, behind the request's conditions, unless those or a lock forbid it.
func (x *exchange) judge(name string, held []lock, p plan) (update, error) {
	c := &condition{exchange: x}
	if err := c.checkHTTP(name); err != nil {
		return update{}, err
	}
	u, planErr := p(held)
	err := c.checkIf(name, held, u.touches)
	if planErr != nil && (len(x.tokens) > 0 || err == nil) { // A token cannot be judged without the touches.
		err = planErr
	}
	if err == nil {
		err = x.checkLocks(held, u.touches)
	}
	if err == nil && len(u.changes) > 0 && len(c.checks) > 0 {
		u.changes, u.maySplit = slices.Concat(c.checks, u.changes), false
	}
	return u, err
}

func (x *exchange) save(u update) error {
	saved, err := client.Saved{}, client.ErrTooLarge
	if len(u.changes) <= client.MaxChanges {
		saved, err = x.client.Apply(x.ctx, u.changes...)
	}
	switch {
	case errors.Is(err, client.ErrTooLarge) && u.maySplit:
		return x.saveInParts(u.changes)
	case errors.Is(err, client.ErrTooLarge):
		return refusal{http.StatusConflict, "that is too much for one update: delete the destination first, and give no condition"}
	case isAny(err, client.ErrConflict, client.ErrExist, client.ErrNotExist, client.ErrNotDir, client.ErrIsDir, client.ErrNotEmpty):
		return outdated{err}
	case err == nil && u.written != nil:
		u.written.Version = saved.Version(len(u.changes) - 1)
		u.answer.header.Set("ETag", entry{Info: *u.written}.etag())
	}
	return err
}

func (x *exchange) saveInParts(changes []client.Change) error {
	x.saved = perhapsPart
	for part := range slices.Chunk(changes, client.MaxChanges) {
		if err := x.client.ApplyInParts(x.ctx, part...); err != nil {
			return err
		}
		x.patience.Advanced(0)
	}
	return nil
}

// A heldAnswer is sent only once it is known to be whole and true.
type heldAnswer struct {
	header http.Header
	status int
	body   bytes.Buffer
}

func newAnswer(status int) *heldAnswer { return &heldAnswer{header: http.Header{}, status: status} }

func (a *heldAnswer) Header() http.Header         { return a.header }
func (a *heldAnswer) WriteHeader(status int)      { a.status = cmp.Or(a.status, status) }
func (a *heldAnswer) Write(p []byte) (int, error) { return a.body.Write(p) }

func (a *heldAnswer) send(w http.ResponseWriter) {
	maps.Copy(w.Header(), a.header)
	w.WriteHeader(cmp.Or(a.status, http.StatusOK))
	w.Write(a.body.Bytes())
}
