package history

import (
	"context"
	"errors"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/task"
)

// A Past says under which keys a directory may have held anything.
type Past struct {
	Outer        []OuterZone // outermost first
	UnderOwnKeys bool
}

// IsEmpty reports whether the directory has never held anything.
func (p Past) IsEmpty() bool { return len(p.Outer) == 0 && !p.UnderOwnKeys }

// An OuterZone is a zone around the directory.
type OuterZone struct {
	ID format.RuleID
	// IsOpen says that some of that is not behind a break yet, so the zone's new readers would get it.
	IsOpen bool
}

// A pastSearch looks through the history for the zones under whose keys a directory has held anything.
type pastSearch struct {
	client Client
	policy *state.Policy
	newest map[format.RuleID]format.KeyID // the latest key of each that may have been in use then
	seen   map[string]bool                // paths
}

// PastOf searches the past of the directory at a path, and of those that were moved there. What it cannot know counts as held.
func PastOf(ctx context.Context, c Client, p *state.Policy, dir string, tags format.Path) (past Past, _ error) {
	s := &pastSearch{c, p, map[format.RuleID]format.KeyID{}, map[string]bool{}}
	err := s.search(ctx, dir)
	isUnknown := errors.Is(err, fault.ErrLostHistory) || err == errUnnamed || fault.IsUnknowable(err)
	if err != nil && !isUnknown {
		return past, err
	}
	for depth := range tags {
		zone := p.Zone(tags[:depth])
		if key, hasHeld := s.newest[zone.ID]; len(zone.Path) == depth && (hasHeld || isUnknown) {
			past.Outer = append(past.Outer, OuterZone{zone.ID, isUnknown || zone.Break == nil || key >= zone.Break.Since})
		}
	}
	for _, zone := range p.Rules {
		if _, hasHeld := s.newest[zone.ID]; zone.Readers != nil && slices.Equal(zone.Path, tags) && (hasHeld || isUnknown) {
			past.UnderOwnKeys = true
		}
	}
	return past, nil
}

var errUnnamed = errors.New("a former path has no name")

func (s *pastSearch) search(ctx context.Context, dir string) error {
	s.seen[dir] = true
	var versions []Version // newest first
	log := &Log{Client: s.client, Path: dir, ShowsUnprotected: true, Progress: s.client.NoteVerified}
	if err := log.Each(ctx, func(v Version) bool { versions = append(versions, v); return true }); err != nil {
		return err
	}
	sizes, err := s.statesToSee(ctx, versions, log.Horizon)
	if err != nil {
		return err
	}
	var oldest *Entry // the directory that was there at the horizon, whose earlier names nothing shows
	if n := len(versions); n > 0 && versions[n-1].Action == "" && versions[n-1].Entry.IsDir() {
		oldest = versions[n-1].Entry
	}
	for _, size := range sizes {
		var since *Entry
		if i := slices.IndexFunc(versions, func(v Version) bool { return size == 0 || v.Epoch <= size }); i >= 0 {
			since = versions[i].Entry
		}
		if size != 0 && size < log.Horizon {
			since = oldest
		}
		if err := s.look(ctx, dir, size, since); err != nil {
			return err
		}
	}
	for _, v := range versions {
		if v.Entry == nil || !v.Entry.IsDir() || v.Cause == nil || !v.Cause.Action.Moves() {
			continue
		}
		then, err := task.PolicyOf(ctx, s.client.ViewAt(v.Epoch-1))
		if err != nil {
			return err
		}
		from, err := Spell(ctx, s.client, then, slices.Concat(v.Cause.Path, v.Tags[len(v.Cause.To):]), v.Epoch-1)
		if slices.Contains(strings.Split(from, "/"), "?") {
			return errUnnamed
		}
		if err == nil && !s.seen[from] {
			err = s.search(ctx, from)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// statesToSee returns the sizes of the history at which a directory can be about to leave its version or its zone, with 0 for the present.
// The snapshots from before the horizon are among them.
func (s *pastSearch) statesToSee(ctx context.Context, versions []Version, horizon uint64) ([]uint64, error) {
	sizes := []uint64{0}
	add := func(size uint64) {
		if size >= max(horizon, 1) {
			sizes = append(sizes, size)
		}
	}
	for _, v := range versions {
		add(v.Epoch - 1)
		add(v.Epoch)
	}
	amendments, err := s.client.Device().LocalAmendments(ctx, s.policy)
	zones := map[format.RuleID]bool{}
	for _, a := range amendments {
		for _, r := range a.Rules {
			isAround := func(v Version) bool { return v.Tags.Within(r.Path) }
			if r.Readers != nil && !zones[r.ID] && slices.ContainsFunc(versions, isAround) {
				add(a.Position.Epoch)
			}
			zones[r.ID] = r.Readers != nil
		}
	}
	for _, snapshot := range s.policy.Snapshots {
		if snapshot.Name != "" && snapshot.Size < horizon {
			sizes = append(sizes, snapshot.Size)
		}
	}
	slices.Sort(sizes)
	return slices.Compact(sizes), err
}

// look notes the zone of a directory in a state, unless that shows it as empty and as it was in a version, which may be nil.
// Its ChangeTime moves whenever a name comes or goes. A snapshot that lacks the version's directory may have it under another name.
func (s *pastSearch) look(ctx context.Context, dir string, size uint64, since *Entry) error {
	a, err := s.client.ViewAt(size).Find(ctx, dir, true)
	if err != nil {
		return err
	}
	isThere := a.Status == format.OK && a.Entry.Kind == format.Dir
	isUntouched := since == nil || !since.IsDir() || isThere && uint64(a.Entry.ID) == since.ID && a.Entry.Ctime == since.ChangeTime.UnixNano()
	if isUntouched && (!isThere || a.Tree == format.Hash{}) {
		return nil
	}
	zone := a.Policy.Zone(a.Tags)
	s.newest[zone.ID] = max(s.newest[zone.ID], a.Policy.NewestKey(zone.ID).ID)
	firstKey := func(id format.RuleID) int {
		return slices.IndexFunc(a.Policy.Keys, func(k format.ZoneKey) bool { return k.Zone == id })
	}
	for _, former := range a.Policy.FormerZones(zone) { // each that is older got a break when it was left
		if _, isNoted := s.newest[former]; !isNoted && firstKey(former) < firstKey(zone.ID) {
			s.newest[former] = 0
		}
	}
	return nil
}
