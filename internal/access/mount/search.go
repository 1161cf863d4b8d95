//go:build linux

package mount

import (
	"context"
	"errors"
	"path"

	"forkguard.dev/forkguard/client"
)

// This file finds an entry that another machine has taken from its path.

// searchLimit is how many entries are looked at, in each of the two ways to search.
const searchLimit = 50_000

// errUntraced says that an open file has left its path, and that the tree is too large
// to tell whether it was moved or removed. Programs get ESTALE.
var errUntraced = errors.New("the file has been moved or removed, and could not be found")

// errFound ends a diff.
var errFound = errors.New("found")

// An enclosure is the protected directory and the zone that hold an entry. Nothing moves from one to another.
// Colluding users can give any ID to an entry of their own, so an ID counts only within its enclosure.
type enclosure struct{ chain, zone uint32 }

func enclosing(info *client.Info) enclosure { return enclosure{info.Chain, info.Zone} }

// enclosureOf goes by the policy that the device holds.
func (f *fileSystem) enclosureOf(ctx context.Context, at string) (e enclosure, err error) {
	if e.chain, err = f.client.ChainOf(ctx, at); err != nil {
		return e, err
	}
	e.zone, err = f.client.ZoneOf(ctx, at)
	return e, err
}

// A trail is what is known of an entry that has left its path.
type trail struct {
	id        uint64
	enclosure // that it had
	path      string
	epoch     uint64 // at which it was last seen, or 0
	// isDir says that the enclosure is that of its files, and may not be its own: see searchDir.
	isDir bool
	// links has the other paths at which it was seen.
	links []string
}

// relocate finds an open file that another machine has taken from its path. It
// returns the new path, which is empty if the file was removed.
func (f *fileSystem) relocate(ctx context.Context, n *node) (string, error) {
	f.mu.Lock()
	lost := trail{id: n.info.ID, enclosure: enclosing(&n.info), path: n.path(), epoch: max(n.info.Epoch, n.createdAt)}
	lost.links = n.otherPaths()
	f.mu.Unlock()
	at, err := f.search(ctx, lost)
	if err != nil {
		return "", err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n.detach()
	n.movedTo = at
	n.gone = at == ""
	if at != lost.path {
		f.noteDisplaced(n)
	}
	return at, nil
}

// search returns the path of an entry, or "" if it is nowhere. If it cannot be sure, it
// fails with errUntraced.
func (f *fileSystem) search(ctx context.Context, lost trail) (string, error) {
	s, err := f.newSearcher(ctx, lost)
	if err != nil {
		return "", err
	}
	if at := s.amongLinks(ctx); at != "" {
		return at, nil
	}
	at, err := s.amongChanges(ctx, f.client)
	if err == nil || errors.Is(err, client.ErrTampering) {
		return at, err
	}
	s.left = f.searchLimit // The servers may have dropped that tree, or too much has changed.
	return s.outwards(ctx)
}

// mayHaveGainedName reports whether a file that this mount has just removed may live on under a name that
// another machine has given it since its trail's epoch. If the search fails, the file's next save searches again.
func (f *fileSystem) mayHaveGainedName(ctx context.Context, removed trail) bool {
	s, err := f.newSearcher(ctx, removed)
	if err != nil {
		return true
	}
	at, err := s.amongChanges(ctx, f.client)
	return at != "" || err != nil
}

func (f *fileSystem) newSearcher(ctx context.Context, lost trail) (*searcher, error) {
	view, err := f.client.ViewOf(ctx, lost.path)
	if err != nil {
		return nil, err
	}
	chain, err := f.client.ChainOf(ctx, lost.path)
	if err != nil {
		return nil, err
	}
	return &searcher{trail: lost, view: view, chainNow: chain, left: f.searchLimit}, nil
}

// A searcher follows a trail in one view.
type searcher struct {
	trail
	view     *client.View
	chainNow uint32 // of its path, whose directory may have gained or lost protection since
	left     int    // how many more entries it may look at
}

func (s *searcher) matches(info *client.Info) bool {
	sameZone := info.Zone == s.zone || s.isDir
	return info.ID == s.id && sameZone && (info.Chain == s.chain || info.Chain == s.chainNow)
}

// amongLinks returns one of the entry's other paths that still leads to it, or "".
func (s *searcher) amongLinks(ctx context.Context) string {
	for _, at := range s.links {
		// If a failure lasts, the wider search reports it.
		if info, err := s.view.Stat(ctx, at); err == nil && s.matches(&info) {
			return at
		}
	}
	return ""
}

// amongChanges looks only at what has changed since the trail's epoch, so the size of the tree does not matter.
func (s *searcher) amongChanges(ctx context.Context, c *client.Client) (at string, err error) {
	past, err := c.ViewAt(ctx, s.epoch)
	if err != nil {
		return "", err
	}
	err = past.DiffEntries(ctx, s.view, "/", func(d client.Difference) (err error) {
		s.left--
		switch {
		case s.left < 0, d.Unreadable && isWithin(s.path, d.Path):
			return errUntraced
		case d.After == nil:
		case s.matches(d.After):
			at = d.Path
		case d.After.IsDir() && (d.Before == nil || !d.Before.IsDir() || d.Unreadable):
			at, err = s.below(ctx, d.Path, "") // The diff does not enter it.
		}
		if at != "" {
			return errFound
		}
		return err
	})
	if at != "" {
		return at, nil
	}
	if err != nil {
		return "", err
	}
	// It has no new name. So it was removed, if its only name then has gone.
	was, err := past.Stat(ctx, s.path)
	if err != nil {
		return "", err
	}
	if !s.matches(&was) || was.IsLinked() {
		return "", errUntraced
	}
	now, err := s.view.Stat(ctx, s.path)
	if err != nil && !isMissing(err) {
		return "", err
	}
	if err == nil && s.matches(&now) {
		return s.path, nil
	}
	return "", nil
}

// outwards starts where the entry was, and goes through the whole tree.
func (s *searcher) outwards(ctx context.Context) (string, error) {
	for searched, dir := "", s.path; dir != "/"; searched = dir {
		dir = path.Dir(dir)
		if at, err := s.below(ctx, dir, searched); at != "" || err != nil {
			return at, err
		}
	}
	return "", nil
}

// below goes through all that is in a directory, but for one that has been searched.
func (s *searcher) below(ctx context.Context, top, searched string) (string, error) {
	for dirs := []string{top}; len(dirs) > 0; dirs = dirs[1:] {
		for info, err := range s.view.List(ctx, dirs[0]) {
			at := path.Join(dirs[0], info.Name)
			s.left--
			switch {
			case errors.Is(err, client.ErrNotExist), errors.Is(err, client.ErrNotDir), errors.Is(err, client.ErrPermission):
			case errors.Is(err, client.ErrOutdated): // nothing moves into a protected directory
			case err != nil:
				return "", err
			case s.matches(&info):
				return at, nil
			case s.left < 0:
				return "", errUntraced
			case info.IsDir() && at != searched:
				dirs = append(dirs, at)
			}
		}
	}
	return "", nil
}
