package transfer

import (
	"errors"
	"io/fs"
	"time"

	"forkguard.dev/forkguard/client"
)

var errChangedMeanwhile = errors.New("it was changed during the transfer, and is left as it is")

// A basis is the entry for which an edit was chosen. The edit applies to no other version unless it is chosen again.
type basis struct {
	seen    *client.Info // nil if there was none
	demand  demand
	kind    fs.FileMode // these two are the local entry's, for notNewer
	modTime time.Time
	retries int
}

// A demand is what another version must be like, for an edit to be right for that too.
type demand uint8

const (
	notNewer     demand = iota
	sameContents        // whatever its attributes are
	sameSave            // but for its other names, which the transfer itself may have removed
)

// maxRetries is how often an edit is chosen again while others keep changing its entry.
const maxRetries = 5

// guard makes a change depend on the basis, unless that is nil.
func (b *basis) guard(h client.Change) client.Change {
	switch {
	case b == nil:
		return h
	case b.seen == nil:
		return h.IfAbsent()
	}
	return h.IfVersion(b.seen.Version)
}

// isRefuted reports whether a refusal may be the guard's.
func (b *basis) isRefuted(err error) bool {
	isGuards := errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrExist) || errors.Is(err, client.ErrNotExist)
	return b != nil && b.retries < maxRetries && isGuards
}

// reconsider decides an edit anew, by what its entry holds now.
func (p *putter) reconsider(e edit) error {
	found, err := p.client.Stat(p.ctx, e.name)
	now := &found
	if errors.Is(err, client.ErrNotExist) {
		now = nil
	} else if err != nil {
		return err
	}
	b := e.basis
	switch {
	case b.demand == notNewer && b.kind.IsRegular() && isFile(now) && now.ModTime.After(b.modTime):
		return nil
	case b.demand == notNewer && (b.kind.IsRegular() || !isFile(now)): // times are compared only between files
		e.changes = inPlaceOf(now, e.name, b.kind, e.changes[len(e.changes)-1])
	case b.demand == sameSave && now == nil && !e.creates: // which is all that a removal wants
		return nil
	case now == nil || b.seen == nil || !b.holdsFor(now):
		p.refused[e.name] = e.creates
		return &fs.PathError{Op: "put", Path: e.name, Err: errChangedMeanwhile}
	}
	b.seen = now
	b.retries++
	p.save([]edit{e})
	return nil
}

func (b *basis) holdsFor(now *client.Info) bool {
	hasContents := now.Mode.Type() == b.seen.Mode.Type() && now.Tree == b.seen.Tree && now.Target == b.seen.Target
	return hasContents && (b.demand == sameContents || now.ID == b.seen.ID && now.ModTime.Equal(b.seen.ModTime))
}
