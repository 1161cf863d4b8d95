package resave

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// Programs replace a file in several saves: they empty or remove it, and then write or move the new contents there.
// So SaveAgain looks ahead. It takes nothing from a path whose new contents cannot follow.

// A sequel says what the changes after one do to its target.
type sequel uint8

const (
	anySequel    sequel = iota
	rewritten           // the next one to name it writes it
	lostContents        // one puts contents there that can no longer be had
)

// findSequels sets the sequel of each change. earlier are the steps of earlier runs.
func (r *resaver) findSequels(ctx context.Context, list []CutOff, earlier map[changeKey]step) error {
	var holdsLost pathSet
	losses := make([][]string, len(list)) // where each change puts lost contents
	for i := range list {
		x := &list[i]
		if x.To != "" {
			losses[i] = holdsLost.moved(x.Path, x.To)
		} else if !earlier[x.key()].done {
			isGone, err := r.isGone(ctx, &x.change)
			if err != nil {
				return fault.At(x.Op, x.Path, err)
			}
			x.isGone = isGone
			if isGone {
				losses[i] = []string{x.Path}
			}
		}
		if x.Op != "setattr" && x.Op != "link" {
			delete(holdsLost.files, x.Path)
			delete(holdsLost.files, x.target())
		}
		holdsLost.add(losses[i])
	}

	var awaitsLost pathSet
	isWrittenNext := map[string]bool{}
	for i := range slices.Backward(list) {
		x := &list[i]
		switch {
		case awaitsLost.files[x.target()]:
			x.sequel = lostContents
		case isWrittenNext[x.target()]:
			x.sequel = rewritten
		}
		if x.To != "" {
			x.makesWay = x.Op == "rename" && len(awaitsLost.moved(x.Path, x.To)) > 0
			awaitsLost.add(awaitsLost.moved(x.To, x.Path))
		}
		if x.To != "" || x.Op == "remove" { // which may be of a directory above
			isWrittenNext = map[string]bool{}
		}
		awaitsLost.add(losses[i])
		isWrittenNext[x.Path] = x.Op == "write"
	}
	return nil
}

// isGone reports whether a change writes contents that cannot be read any more.
func (r *resaver) isGone(ctx context.Context, h *plain.Change) (bool, error) {
	if h.Ref.Levels == 0 || h.Block != nil || isPurged(h) {
		return isPurged(h), nil
	}
	defer r.progress()
	absent, err := r.Missing(ctx, []format.Hash{h.Ref.Root})
	if err != nil {
		return false, err
	}
	reading, giveUp := context.WithCancel(ctx)
	defer giveUp()
	out := io.Discard
	if len(absent) > 0 { // so only the cache or a node that is away can have them
		silence := time.AfterFunc(absentPatience, giveUp)
		defer silence.Stop()
		out = postponer{silence}
	}
	err = r.Download(reading, h, out)
	if ctx.Err() != nil || reading.Err() == nil && !errors.Is(err, blockrpc.ErrMissing) && endsRepeating(err) {
		return false, errors.Join(err, ctx.Err())
	}
	return err != nil, nil
}

// absentPatience is how long contents that the servers do not hold safely may hold up the other changes. They stay in the list.
const absentPatience = 5 * time.Second

// A postponer resets its timer for each write.
type postponer struct{ *time.Timer }

func (p postponer) Write(data []byte) (int, error) {
	p.Reset(absentPatience)
	return len(data), nil
}

// forgetPurged takes out of the list the contents that a policy has purged, and their keys.
func (all *cutOffList) forgetPurged(p *state.Policy) {
	for i := range all.list {
		h := &all.list[i].change
		if h.Ref.Levels > 0 && p.IsPurged(h.Ref.Root) {
			h.Block = nil
			h.Ref.Root = format.Hash{}
			clear(h.Ref.Key[:])
		}
	}
}

// isPurged reports whether forgetPurged has taken a change's contents.
func isPurged(h *plain.Change) bool {
	return h.Ref.Levels > 0 && h.Ref.Root == format.Hash{}
}

// onlyClears reports whether x leaves no contents at its path.
func (x *CutOff) onlyClears() bool {
	return x.Op == "remove" || x.Op == "write" && x.change.Size() == 0
}

// beginsRewrite reports whether x empties a file that its next change fills. That one may yet be refused, and does not need x.
func (x *CutOff) beginsRewrite() bool {
	h := &x.change.Bare
	setsAttributes := h.Fields&^(format.FieldMtime|format.FieldCtime) != 0
	return x.sequel == rewritten && x.Op == "write" && x.onlyClears() && h.If != format.IfAbsent && !setsAttributes
}

// A pathSet holds the paths of files. The zero value is empty.
type pathSet struct {
	files   map[string]bool
	parents map[string]bool // of all that it has ever held
}

func (s *pathSet) add(names []string) {
	if s.files == nil {
		s.files, s.parents = map[string]bool{}, map[string]bool{}
	}
	for _, name := range names {
		s.files[name] = true
		for dir := path.Dir(name); !s.parents[dir]; dir = path.Dir(dir) {
			s.parents[dir] = true
		}
	}
}

// moved returns the paths that the files at or below from have after a rename.
func (s *pathSet) moved(from, to string) (names []string) {
	if s.files[from] {
		return []string{to}
	}
	if !s.parents[from] {
		return nil
	}
	for name := range s.files {
		if isWithin(name, from) {
			names = append(names, to+name[len(from):])
		}
	}
	return names
}
