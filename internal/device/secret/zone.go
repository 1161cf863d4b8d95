package secret

import (
	"bytes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/restic/chunker"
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

	mu      sync.Mutex
	tagger  hash.Hash // keyed by the first secret, so that tags outlive rotations
	scratch []byte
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
	polynomial   func() chunker.Pol
	context      []byte // the file system, the zone and the key's number
}

func newKeySet(fs format.Hash, key *format.ZoneKey, s Secret) *KeySet {
	g := &KeySet{id: key.ID, secret: s, check: s.check()}
	g.context = binary.BigEndian.AppendUint32(fs[:], uint32(key.Zone))
	g.context = binary.BigEndian.AppendUint32(g.context, uint32(key.ID))
	g.names = sync.OnceValue(func() *sivKey { return g.siv("names") })
	g.roots = sync.OnceValue(func() *sivKey { return g.siv("roots") })
	g.values = sync.OnceValue(func() cipher.AEAD { return newAEAD(g.derive("values", keySize)) })
	g.digests = sync.OnceValue(func() []byte { return g.derive("digests", keySize) })
	g.polynomial = sync.OnceValue(func() chunker.Pol {
		seed := [keySize]byte(g.derive("chunks", keySize))
		return must(chunker.DerivePolynomial(rand.NewChaCha8(seed)))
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
	last := &keys[len(keys)-1]
	known := Set{last.Check: s}
	known.Follow(keys, last.Zone)
	first := slices.IndexFunc(keys, func(key format.ZoneKey) bool { return key.Zone == last.Zone })
	z := &Zone{generations: map[format.KeyID]*KeySet{}}
	_, z.leadsToFirst = known[keys[first].Check]
	known.Add(more...)
	known.Follow(keys, last.Zone)
	for i := range keys {
		key := &keys[i]
		found, isKnown := known[key.Check]
		switch {
		case key.Zone != last.Zone:
		case isKnown:
			z.newest = newKeySet(fs, key, found)
			z.generations[key.ID] = z.newest
			if z.tagger == nil {
				z.first = z.newest
				z.tagger = hmac.New(sha256.New, z.newest.derive("tags", keySize))
			}
		case z.tagger == nil:
			return nil, fmt.Errorf("key %d of the policy does not lead to its directory's first: %w", last.ID, ErrGarbled)
		}
	}
	return z, nil
}

// Keyless returns the one zone that stands in where the true keys are not to be had. It decrypts nothing that is stored.
var Keyless = sync.OnceValue(func() *Zone {
	s := Secret(New())
	return must(NewZone(format.Hash{}, []format.ZoneKey{{Check: s.check()}}, s))
})

// Holds reports whether z has the secret that key announces.
func (z *Zone) Holds(key *format.ZoneKey) bool {
	g := z.generations[key.ID]
	return g != nil && g.check == key.Check
}

// Newest returns the generation that encrypts whatever is written now.
func (z *Zone) Newest() *KeySet { return z.newest }

// First returns the generation that all tags come from.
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
	id, n := binary.Uvarint(sealed)
	if n <= 0 || uint64(format.KeyID(id)) != id {
		return nil, nil
	}
	return z.generations[format.KeyID(id)], sealed[n:]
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
	z.mu.Lock()
	defer z.mu.Unlock()
	z.tagger.Reset()
	z.scratch = append(z.scratch[:0], name...)
	z.tagger.Write(z.scratch)
	z.scratch = z.tagger.Sum(z.scratch[:0])
	return format.Tag(z.scratch).Name()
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
