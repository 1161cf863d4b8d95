package secret

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
)

// A tagger gives each name the tag under the oldest of its keys that has kept it, or else under the newest.
// It is keyed once for a zone, so that tags outlive rotations.
type tagger struct {
	key    Secret // the newest
	levels []tagLevel

	mu      sync.Mutex
	scratch []byte
}

type tagLevel struct {
	mac  hash.Hash
	kept []uint32 // nil for the newest
}

func newTagger(key Secret) *tagger {
	return &tagger{key: key, levels: []tagLevel{{mac: hmac.New(sha256.New, key[:])}}}
}

// tag also reports whether it is under the newest key.
func (t *tagger) tag(name string) (tag format.Tag, isNewest bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, level := range t.levels {
		level.mac.Reset()
		t.scratch = append(t.scratch[:0], name...)
		level.mac.Write(t.scratch)
		t.scratch = level.mac.Sum(t.scratch[:0])
		tag = format.Tag(t.scratch).Name()
		if _, isKept := slices.BinarySearch(level.kept, tag.Mark()); isKept {
			return tag, false
		}
	}
	return tag, true
}

// retaggedZones remembers the answers of Retagged, by the Check of the newest key.
type retaggedZones struct {
	mu    sync.Mutex
	zones map[format.Hash]*Zone
}

// Retagged returns the zone with the tags that it has after one of a policy's retags, or z if that is 0.
func (z *Zone) Retagged(retags format.Retags, number uint32) (*Zone, error) {
	if number == 0 {
		return z, nil
	}
	last := &retags[number-1]
	z.retagged.mu.Lock()
	defer z.retagged.mu.Unlock()
	if known := z.retagged.zones[last.Check]; known != nil && known.retag == number {
		return known, nil
	}
	errUnusable := fmt.Errorf(`its tags of number %d are unusable until an administrator repeats "forkguard rule set" for it: %w`, number, ErrGarbled)
	key, isKnown := z.known.RetagKey(last)
	if !isKnown {
		return nil, errUnusable
	}
	t := newTagger(key)
	for n := number; n > 0; n = retags[n-1].Follows {
		earlier := key.openEarlier(retags[n-1].Earlier)
		if len(earlier) != 1 {
			return nil, errUnusable
		}
		if key = earlier[0]; len(retags[n-1].Kept) > 0 {
			t.levels = append(t.levels, tagLevel{hmac.New(sha256.New, key[:]), retags[n-1].Kept})
		}
	}
	slices.Reverse(t.levels)
	retagged := *z
	retagged.tagger, retagged.retag = t, number
	_, retagged.leadsToTags = z.fromNewest.RetagKey(last)
	z.retagged.zones[last.Check] = &retagged
	return &retagged, nil
}

// RetagKey returns the key of a Retag's tags, if the set has it or the secret that it comes from.
func (set Set) RetagKey(r *format.Retag) (Secret, bool) {
	if key, isKnown := set[r.Check]; isKnown {
		return key, true
	}
	for _, s := range set {
		if key := s.retagKey(); key.Check() == r.Check {
			return key, true
		}
	}
	return Secret{}, false
}

func (s Secret) retagKey() Secret { return Secret(s.derive("new tags")) }

// Retag returns a record that gives z's new names tags from its newest secret. It lacks Kept and Tree.
func (z *Zone) Retag() format.Retag {
	key := z.newest.secret.retagKey()
	return format.Retag{Key: z.newest.id, Check: key.Check(), Follows: z.retag, Earlier: key.sealEarlier([]Secret{z.tagger.key})}
}

// NeedsKeeping reports whether a name would get another tag after a Retag that did not keep it.
func (z *Zone) NeedsKeeping(name string) bool {
	_, isNewest := z.tagger.tag(name)
	return isNewest
}

// LeadsToTags reports whether the newest secret is enough to get the key of the zone's last Retag, if it has one.
func (z *Zone) LeadsToTags() bool { return z.retag == 0 || z.leadsToTags }
