package task

import (
	"context"
	"iter"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
)

var errWiderReaders = fault.Because(fault.ErrPermission,
	"that would show it to people who could not read it then: an administrator must first make its directory, and give that its readers again")

// Leaves returns one of the private directories that has from inside it and to outside, or "". Whatever goes from the one
// path to the other could then reach new readers. It is for callers that cannot know who those are: a folder on a disk
// has no policy, and a symlink's writer chooses for whoever follows it.
func Leaves(private iter.Seq[string], from, to string) string {
	for dir := range private {
		if isWithin(from, dir) && !isWithin(to, dir) {
			return dir
		}
	}
	return ""
}

// isWithin reports whether a path is dir, or below it.
func isWithin(name, dir string) bool {
	rest, has := strings.CutPrefix(name, dir)
	return has && (dir == "/" || rest == "" || rest[0] == '/')
}

// CheckExposure refuses to copy what v has at one path to another, if that would give it new readers.
func CheckExposure(ctx context.Context, c Client, v View, from, to string) error {
	then, err := PolicyOf(ctx, v)
	if err != nil {
		return err
	}
	return CheckExposureUnder(ctx, c, then, from, to)
}

// CheckExposureUnder is CheckExposure for a view whose policy is known. Whoever reads a zone now can read all
// of its past, so only those zones matter that the entry was in and would no longer be in.
func CheckExposureUnder(ctx context.Context, c Client, then *state.Policy, from, to string) error {
	now := c.Device().KnownPolicy()
	before, err := zonesAround(ctx, c, then, from)
	if err != nil {
		return err
	}
	after, err := zonesAround(ctx, c, now, to)
	if err != nil {
		return err
	}
	innermost := after[len(after)-1]
	for i, zone := range before {
		// Where only an outer zone is the same, the inner one's readers may be more.
		stays := slices.ContainsFunc(after, func(r *format.Rule) bool { return r.ID == zone.ID })
		if stays && (i < len(before)-1 || zone.ID == innermost.ID) {
			continue
		}
		if !readersWithin(now, innermost.Readers, then, zone.Readers) {
			return errWiderReaders
		}
	}
	return nil
}

// zonesAround returns the zones that a path is inside of, the root's first.
func zonesAround(ctx context.Context, c Client, p *state.Policy, name string) ([]*format.Rule, error) {
	at, err := c.LocateUnder(ctx, p, name)
	if err != nil {
		return nil, err
	}
	zones := []*format.Rule{p.Zone(nil)}
	for depth := range at.Tags {
		zones = append(zones, p.Zone(at.Tags[:depth]))
	}
	return slices.Compact(zones), nil
}

// readersWithin reports whether each of some readers is an administrator, or was among some earlier ones.
func readersWithin(now *state.Policy, readers *format.UserSet, then *state.Policy, earlier *format.UserSet) bool {
	if earlier.Everyone || readers.Everyone {
		return earlier.Everyone
	}
	for _, user := range now.Users {
		was := int(user.ID) < len(then.Users) && then.Contains(earlier, user.ID)
		if now.Contains(readers, user.ID) && !was && !user.Admin {
			return false
		}
	}
	return true
}

// SameZones reports whether no directory has got or lost readers of its own between two policies.
func SameZones(a, b *state.Policy) bool {
	zones := func(p *state.Policy) (ids []format.RuleID) {
		for _, r := range p.Rules {
			if r.Readers != nil && !r.Removed {
				ids = append(ids, r.ID)
			}
		}
		return ids
	}
	return slices.Equal(zones(a), zones(b))
}
