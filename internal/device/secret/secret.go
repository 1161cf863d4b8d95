// Package secret holds the keys that hide names and contents from servers.
//
// A zone is a directory with its own readers. It has a chain of secrets: each
// new one encrypts the one before, so whoever is granted the newest can read
// everything, and whoever is left with an old one can read nothing newer.
// A break in the chain keeps what is older from those who come later.
// spec/encryption.md gives the exact formats.
package secret

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// ErrGarbled means that something does not decrypt. Whoever wrote it signed it
// that way, so it is no fault of the servers.
var ErrGarbled = errors.New("its writer encrypted it wrongly")

// A Secret is what all keys of one generation of a zone are derived from.
type Secret [32]byte

// New returns a random secret.
func New() (s Secret) {
	rand.Read(s[:])
	return s
}

// must is for errors that only a key of the wrong length could cause.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const (
	keySize    = 32
	infoPrefix = "forkguard1 "
)

func (s Secret) derive(purpose string) []byte {
	return must(hkdf.Expand(sha256.New, s[:], infoPrefix+purpose, keySize))
}

func newAEAD(key []byte) cipher.AEAD {
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key))))
}

func (s Secret) aead(purpose string) cipher.AEAD { return newAEAD(s.derive(purpose)) }

// Check returns what the policy knows s by.
func (s Secret) Check() format.Hash { return format.Sum(format.DomainKeyCheck, s[:]) }

// MaxEarlier is how many secrets fit in a key's Previous.
const MaxEarlier = 7

// PolicyRecord returns the policy's record of s. previous is nil for a new zone.
func (s Secret) PolicyRecord(id format.KeyID, zone format.RuleID, previous *Zone) format.ZoneKey {
	if previous == nil {
		return s.AnnounceAfter(id, zone, nil)
	}
	return s.AnnounceAfter(id, zone, []Secret{previous.newest.secret})
}

// AnnounceAfter returns a record of s that holds earlier secrets of its zone. That is
// usually just the last one. It takes more to mend a broken chain.
func (s Secret) AnnounceAfter(id format.KeyID, zone format.RuleID, earlier []Secret) format.ZoneKey {
	return format.ZoneKey{ID: id, Zone: zone, Check: s.Check(), Previous: s.sealEarlier(earlier)}
}

func (s Secret) sealEarlier(secrets []Secret) []byte {
	if len(secrets) == 0 {
		return nil
	}
	var plain []byte
	for _, other := range secrets {
		plain = append(plain, other[:]...)
	}
	return s.aead("previous").Seal(nil, nil, plain, nil)
}

func (s Secret) openEarlier(sealed []byte) (secrets []Secret) {
	plain, _ := s.aead("previous").Open(nil, nil, sealed, nil) // if it fails, there are none
	for ; len(plain) >= len(s); plain = plain[len(s):] {
		secrets = append(secrets, Secret(plain))
	}
	return secrets
}

// A Set holds secrets by what the policy knows them by.
type Set map[format.Hash]Secret

// Add puts secrets into the set.
func (set Set) Add(secrets ...Secret) {
	for _, s := range secrets {
		set[s.Check()] = s
	}
}

// Follow adds all the secrets of a zone that those in the set lead to. It returns the
// fewest that lead to all the others, newest first.
func (set Set) Follow(keys []format.ZoneKey, zone format.RuleID) (ends []Secret) {
	reached := Set{}
	for _, key := range slices.Backward(keys) {
		s, isKnown := set[key.Check]
		if key.Zone != zone || !isKnown {
			continue
		}
		if _, isReached := reached[key.Check]; !isReached {
			ends = append(ends, s)
		}
		earlier := s.openEarlier(key.Previous)
		reached.Add(s)
		reached.Add(earlier...)
		set.Add(earlier...)
	}
	return ends
}

// matching returns raw as a secret if it is the one that key announces.
func matching(key *format.ZoneKey, raw []byte) (Secret, bool) {
	if len(raw) != len(Secret{}) || Secret(raw).Check() != key.Check {
		return Secret{}, false
	}
	return Secret(raw), true
}

const grantInfo = "forkguard1 grant"

// Grant wraps s, which the policy knows as id, to a device.
func (s Secret) Grant(id format.KeyID, to *format.Device) (format.Grant, error) {
	public := must(hpke.DHKEM(ecdh.X25519()).NewPublicKey(to.WrapKey[:]))
	wrapped, err := hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(grantInfo), s[:])
	if err != nil {
		return format.Grant{}, fmt.Errorf("the device %q has an unusable key: %w", to.Name, err)
	}
	return format.Grant{Device: to.ID, Key: id, Wrapped: wrapped}, nil
}

// An Identity opens the grants of one device.
type Identity struct{ key *ecdh.PrivateKey }

// NewIdentity derives a device's X25519 key from the seed of its signing key.
func NewIdentity(device format.PrivateKey) Identity {
	return Identity{must(ecdh.X25519().NewPrivateKey(Secret(device.Seed()).derive("wrap")))}
}

// JobKey derives the key that a job signs with from its token's and its home's.
func JobKey(token, home format.PrivateKey) format.PrivateKey {
	seed := home.Seed()
	return format.NewPrivateKey([32]byte(Secret(token.Seed()).derive("job" + string(seed[:]))))
}

// Public returns the key that grants are wrapped to.
func (i Identity) Public() [32]byte { return [32]byte(i.key.PublicKey().Bytes()) }

// Unwrap unwraps a grant. Anyone can make one, so it counts only if it holds the
// secret that an administrator announced as key.
func (i Identity) Unwrap(grant format.Grant, key *format.ZoneKey) (Secret, bool) {
	return matching(key, i.unwrap(grant))
}

// unwrap returns nothing if it fails.
func (i Identity) unwrap(grant format.Grant) []byte {
	private := must(hpke.NewDHKEMPrivateKey(i.key))
	raw, _ := hpke.Open(private, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(grantInfo), grant.Wrapped)
	return raw
}

// DeviceAEAD encrypts what a device keeps for itself alone.
func DeviceAEAD(device format.PrivateKey) cipher.AEAD {
	return Secret(device.Seed()).aead("device box")
}
