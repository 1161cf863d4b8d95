package secret

import (
	"bytes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	siv "github.com/tink-crypto/tink-go/v2/daead/subtle"

	"forkguard.dev/forkguard/internal/core/format"
)

// A Zone encrypts with its newest secret and decrypts with any of them. It is
// safe for concurrent use.
type Zone struct {
	first        *KeySet
	newest       *KeySet
	generations  map[format.KeyID]*KeySet
	leadsToFirst bool
	tagger       *tagger
	former       *Zone // decrypts what no generation does; nil for none

	known, fromNewest Set    // its secrets, and those of them that the newest leads to
	retag             uint32 // the number of the one that tagger follows
	leadsToTags       bool
	retagged          *retaggedZones
}

// KeySet is the keys that come from one secret.
type KeySet struct {
	id     format.KeyID
	secret Secret
	check  format.Hash
	// Each is derived when it is first needed: most generations never are.
	names, roots func() *sivKey
	values       func() cipher.AEAD
	digests      func() []byte
	gear         func() *Gear
	context      []byte // the file system, the zone and the key's number
}

func newKeySet(fs format.Hash, key *format.ZoneKey, s Secret) *KeySet {
	g := &KeySet{id: key.ID, secret: s, check: s.Check()}
	g.context = binary.BigEndian.AppendUint32(fs[:], uint32(key.Zone))
	g.context = binary.BigEndian.AppendUint32(g.context, uint32(key.ID))
	g.names = sync.OnceValue(func() *sivKey { return g.siv("names") })
	g.roots = sync.OnceValue(func() *sivKey { return g.siv("roots") })
	g.values = sync.OnceValue(func() cipher.AEAD { return newAEAD(g.derive("values", keySize)) })
	g.digests = sync.OnceValue(func() []byte { return g.derive("digests", keySize) })
	g.gear = sync.OnceValue(func() *Gear {
		var gear Gear
		source := rand.NewChaCha8([keySize]byte(g.derive("chunks", keySize)))
		for i := range gear {
			gear[i] = source.Uint64()
		}
		return &gear
	})
	return g
}

// derive returns a key for one purpose in one context, so that no ciphertext can
// be moved to another file system, zone or key number.
func (g *KeySet) derive(purpose string, size int) []byte {
	return must(hkdf.Expand(sha256.New, g.secret[:], infoPrefix+purpose+string(g.context), size))
}

func (g *KeySet) siv(purpose string) *sivKey {
	return newSIVKey(g.derive(purpose, siv.AESSIVKeySize))
}

// NewZone follows the chain back from s, the secret of the last of keys, and from any
// more secrets, in the file system fs. Keys of other zones are skipped. It fails unless
// it reaches the zone's first key, or every name would get another tag.
func NewZone(fs format.Hash, keys []format.ZoneKey, s Secret, more ...Secret) (*Zone, error) {
	return NewZoneWithBreak(fs, keys, nil, s, more...)
}

// NewZoneWithBreak is NewZone for a zone whose keys may have a break. It is then enough to reach the key of the tags.
func NewZoneWithBreak(fs format.Hash, keys []format.ZoneKey, b *format.KeyBreak, s Secret, more ...Secret) (*Zone, error) {
	last := &keys[len(keys)-1]
	fromNewest := Set{last.Check: s}
	fromNewest.Follow(keys, last.Zone)
	known := maps.Clone(fromNewest)
	known.Add(more...)
	known.Follow(keys, last.Zone)
	tagKey, hasTags := known.TagKey(fs, keys, last.Zone, b)
	if !hasTags {
		return nil, fmt.Errorf("key %d of the policy does not lead to its directory's first: %w", last.ID, ErrGarbled)
	}
	z := &Zone{generations: map[format.KeyID]*KeySet{}, tagger: newTagger(tagKey), known: known, fromNewest: fromNewest}
	z.retagged = &retaggedZones{zones: map[format.Hash]*Zone{}}
	for i := range keys {
		key := &keys[i]
		found, isKnown := known[key.Check]
		if key.Zone != last.Zone || !isKnown {
			continue
		}
		z.newest = newKeySet(fs, key, found)
		z.generations[key.ID] = z.newest
		if z.first == nil || b != nil && b.Tags == tagKey.Check() && slices.Contains(found.openEarlier(key.Previous), tagKey) {
			z.first = z.newest
		}
	}
	_, z.leadsToFirst = fromNewest[z.first.check]
	return z, nil
}

// TagKey returns the key of a zone's tags, if the set has it. It goes by the zone's first secret where it can,
// since a stolen key can name any other in a break.
func (set Set) TagKey(fs format.Hash, keys []format.ZoneKey, zone format.RuleID, b *format.KeyBreak) (Secret, bool) {
	first := &keys[slices.IndexFunc(keys, func(key format.ZoneKey) bool { return key.Zone == zone })]
	if s, isKnown := set[first.Check]; isKnown && (b == nil || !b.Inherited) {
		return Secret(newKeySet(fs, first, s).derive("tags", keySize)), true
	}
	if b == nil {
		return Secret{}, false
	}
	tagKey, isKnown := set[b.Tags]
	return tagKey, isKnown
}

// With returns a zone that also decrypts what former does, by the tags of z.
func (z *Zone) With(former *Zone) *Zone {
	both := *z
	if z.former != nil {
		former = z.former.With(former)
	}
	both.former = former
	return &both
}

// Keyless returns the one zone that stands in where the true keys are not to be had. It decrypts nothing that is stored.
var Keyless = sync.OnceValue(func() *Zone {
	s := Secret(New())
	return must(NewZone(format.Hash{}, []format.ZoneKey{{Check: s.Check()}}, s))
})

// Holds reports whether z has the secret that key announces.
func (z *Zone) Holds(key *format.ZoneKey) bool {
	g := z.Generation(key.ID)
	return g != nil && g.check == key.Check
}

// Generation returns the one with a number, or nil.
func (z *Zone) Generation(id format.KeyID) *KeySet {
	if g := z.generations[id]; g != nil || z.former == nil {
		return g
	}
	return z.former.Generation(id)
}

// Newest returns the generation that encrypts whatever is written now.
func (z *Zone) Newest() *KeySet { return z.newest }

// First returns the generation that all tags come from: the first, or after a break the last that holds their key.
func (z *Zone) First() *KeySet { return z.first }

// LeadsToFirst reports whether the newest secret is enough to get the first.
func (z *Zone) LeadsToFirst() bool { return z.leadsToFirst }

// ID returns the number of g's key in the policy.
func (g *KeySet) ID() format.KeyID { return g.id }

// Secret returns what g was derived from, for granting.
func (g *KeySet) Secret() Secret { return g.secret }

// prefix starts a ciphertext with the number of the key that it is under.
func (g *KeySet) prefix(room int) []byte {
	return binary.AppendUvarint(make([]byte, 0, room+2), uint64(g.id))
}

// split undoes prefix. The generation is nil if the zone has no such key.
func (z *Zone) split(sealed []byte) (*KeySet, []byte) {
	id, n := KeyOf(sealed)
	if n == 0 {
		return nil, nil
	}
	return z.Generation(id), sealed[n:]
}

// KeyOf returns the key that a ciphertext claims to be under, and how many bytes say so, which is 0 if none do.
func KeyOf(sealed []byte) (format.KeyID, int) {
	id, n := binary.Uvarint(sealed)
	if n <= 0 || uint64(format.KeyID(id)) != id {
		return 0, 0
	}
	return format.KeyID(id), n
}

// MaxName is the length of the longest name, in bytes.
const MaxName = 255

// Why a name is illegal.
var (
	ErrLongName = errors.New("name too long")
	ErrBadName  = errors.New(`a name cannot be empty, "." or "..", or hold "/" or NUL`)
)

// CheckName returns an error unless name is legal for an entry.
func CheckName(name string) error {
	switch {
	case len(name) > MaxName:
		return ErrLongName
	case name == "" || name == "." || name == ".." || strings.IndexByte(name, '/') >= 0 || strings.IndexByte(name, 0) >= 0:
		return ErrBadName
	}
	return nil
}

const standInPrefix = ".forkguard-unnamed-"

// StandIn returns a name that leads to the entry at a tag in any zone, for an entry whose own does not.
func StandIn(tag format.Tag) string {
	tag = tag.Name()
	return standInPrefix + hex.EncodeToString(tag[:])
}

func parseStandIn(name string) (tag format.Tag, ok bool) {
	digits, ok := strings.CutPrefix(name, standInPrefix)
	if !ok {
		return tag, false
	}
	decoded, _ := hex.DecodeString(digits)
	copy(tag[:], decoded)
	return tag, StandIn(tag) == name && tag == tag.Name()
}

// Tag returns what servers know a name by, in any directory of the zone.
func (z *Zone) Tag(name string) format.Tag {
	if tag, ok := parseStandIn(name); ok {
		return tag
	}
	tag, _ := z.tagger.tag(name)
	return tag
}

// namePadding blurs the lengths of names.
const namePadding = 8

// EncryptName encrypts a name, bound to the tag that its entry has.
func (z *Zone) EncryptName(name string, tag format.Tag) []byte {
	padded := make([]byte, (len(name)+namePadding-1)/namePadding*namePadding)
	copy(padded, name)
	sealed := z.newest.names().encrypt(padded, tag[:])
	return append(z.newest.prefix(len(sealed)), sealed...)
}

// DecryptName decrypts the name of the entry at tag. It returns only a legal name
// that leads to this very entry.
func (z *Zone) DecryptName(sealed []byte, tag format.Tag) (string, error) {
	tag = tag.Name()
	g, body := z.split(sealed)
	if g == nil {
		return "", ErrGarbled
	}
	padded, _ := g.names().decrypt(body, tag[:]) // if it fails, the name is empty
	name := string(bytes.TrimRight(padded, "\x00"))
	// A reader of the zone can encrypt any name under any tag. A stand-in leads to
	// the entry too, but would hide the name that also does.
	_, isStandIn := parseStandIn(name)
	if CheckName(name) != nil || z.Tag(name) != tag || isStandIn {
		return "", ErrGarbled
	}
	return name, nil
}

// A Purpose keeps one kind of value from passing for another.
type Purpose byte

const (
	Target Purpose = iota
	Xattrs
)

// Overhead is the most that Seal adds to a value.
const Overhead = binary.MaxVarintLen32 + 12 + 16

// Encrypt encrypts a symlink's target or a set of extended attributes.
func (z *Zone) Encrypt(p Purpose, value []byte) []byte {
	return z.newest.values().Seal(z.newest.prefix(len(value)+Overhead), nil, value, []byte{byte(p)})
}

// Decrypt undoes Seal.
func (z *Zone) Decrypt(p Purpose, sealed []byte) ([]byte, error) {
	if g, body := z.split(sealed); g != nil {
		if value, err := g.values().Open(nil, nil, body, []byte{byte(p)}); err == nil {
			return value, nil
		}
	}
	return nil, ErrGarbled
}
