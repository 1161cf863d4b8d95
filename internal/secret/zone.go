package secret

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/restic/chunker"

	"forkguard.dev/forkguard/internal/format"
)

// A Zone encrypts with its newest secret and decrypts with any of them. It is
// safe for concurrent use.
type Zone struct {
	newest      *Generation
	generations map[format.KeyID]*Generation

	mu      sync.Mutex
	tagger  hash.Hash // keyed by the first secret, so that tags outlive rotations
	scratch []byte
}

// A Generation is the keys that come from one secret.
type Generation struct {
	id     format.KeyID
	secret Secret
	check  format.Hash
	// Each is derived when it is first needed: most generations never are.
	names, roots func() cipher.Block
	values       func() cipher.AEAD
	blocks       func() []byte
	polynomial   func() chunker.Pol
}

func newGeneration(id format.KeyID, s Secret) *Generation {
	return &Generation{
		id:     id,
		secret: s,
		check:  s.check(),
		names:  sync.OnceValue(func() cipher.Block { return s.cipher("names") }),
		roots:  sync.OnceValue(func() cipher.Block { return s.cipher("roots") }),
		values: sync.OnceValue(func() cipher.AEAD { return s.box("values") }),
		blocks: sync.OnceValue(func() []byte { return s.derive("blocks") }),
		polynomial: sync.OnceValue(func() chunker.Pol {
			return must(chunker.DerivePolynomial(rand.NewChaCha8([32]byte(s.derive("chunks")))))
		}),
	}
}

// NewZone follows the chain back from s, the secret of the last of keys. Keys
// of other zones are skipped.
func NewZone(keys []format.Key, s Secret) (*Zone, error) {
	key := &keys[len(keys)-1]
	z := &Zone{newest: newGeneration(key.ID, s)}
	z.generations = map[format.KeyID]*Generation{key.ID: z.newest}
	for i := len(keys) - 2; i >= 0 && len(key.Previous) > 0; i-- {
		if keys[i].Zone != key.Zone {
			continue
		}
		raw, err := s.box("previous").Open(nil, nil, key.Previous, nil)
		previous, ok := matching(&keys[i], raw)
		if err != nil || !ok {
			return nil, fmt.Errorf("key %d of the policy: %w", key.ID, ErrGarbled)
		}
		key, s = &keys[i], previous
		z.generations[key.ID] = newGeneration(key.ID, s)
	}
	z.tagger = hmac.New(sha256.New, s.derive("tags"))
	return z, nil
}

// Holds reports whether z has the secret that key announces.
func (z *Zone) Holds(key *format.Key) bool {
	g := z.generations[key.ID]
	return g != nil && g.check == key.Check
}

// Newest returns the generation that encrypts whatever is written now.
func (z *Zone) Newest() *Generation { return z.newest }

// Secret returns what g was derived from, for granting.
func (g *Generation) Secret() Secret { return g.secret }

// prefix starts a ciphertext with the number of the key that it is under.
func (g *Generation) prefix(room int) []byte {
	return binary.AppendUvarint(make([]byte, 0, room+2), uint64(g.id))
}

// split undoes prefix. The generation is nil if the zone has no such key.
func (z *Zone) split(sealed []byte) (*Generation, []byte) {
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

// Tag returns what servers know a name by, in any directory of the zone.
func (z *Zone) Tag(name string) format.Tag {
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

// SealName encrypts a name. This is the SIV construction: the tag, which the
// entry has anyway, is both the nonce and the authenticator.
func (z *Zone) SealName(name string, tag format.Tag) []byte {
	padded := make([]byte, (len(name)+namePadding-1)/namePadding*namePadding)
	copy(padded, name)
	return append(z.newest.prefix(len(padded)), ctr(z.newest.names(), tag, padded)...)
}

// OpenName decrypts the name of the entry at tag. It returns only a legal name
// that leads to this very entry.
func (z *Zone) OpenName(sealed []byte, tag format.Tag) (string, error) {
	tag = tag.Name()
	g, body := z.split(sealed)
	if g == nil {
		return "", ErrGarbled
	}
	name := string(bytes.TrimRight(ctr(g.names(), tag, body), "\x00"))
	if CheckName(name) != nil || z.Tag(name) != tag {
		return "", ErrGarbled
	}
	return name, nil
}

// A Purpose keeps one kind of value from passing for another.
type Purpose byte

const (
	Target Purpose = iota
	Xattrs
	copiedRoot
)

// Overhead is the most that Seal adds to a value.
const Overhead = binary.MaxVarintLen32 + 12 + 16

// Seal encrypts a symlink's target or a set of extended attributes.
func (z *Zone) Seal(p Purpose, value []byte) []byte {
	return z.newest.values().Seal(z.newest.prefix(len(value)+Overhead), nil, value, []byte{byte(p)})
}

// Open undoes Seal.
func (z *Zone) Open(p Purpose, sealed []byte) ([]byte, error) {
	if g, body := z.split(sealed); g != nil {
		if value, err := g.values().Open(nil, nil, body, []byte{byte(p)}); err == nil {
			return value, nil
		}
	}
	return nil, ErrGarbled
}

// ctr is cipher.NewCTR for a few bytes. That one copies the key schedule each
// time, which was a sixth of all that a client allocated.
func ctr(block cipher.Block, iv [aes.BlockSize]byte, text []byte) []byte {
	stream := make([]byte, (len(text)+len(iv)-1)/len(iv)*len(iv))
	high, low := binary.BigEndian.Uint64(iv[:]), binary.BigEndian.Uint64(iv[8:])
	for part := range slices.Chunk(stream, len(iv)) {
		binary.BigEndian.PutUint64(part, high)
		binary.BigEndian.PutUint64(part[8:], low)
		block.Encrypt(part, part)
		if low++; low == 0 {
			high++
		}
	}
	return stream[:subtle.XORBytes(stream, stream, text)]
}
