package secret

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// Escrow wraps s, which the policy knows as id, to a device. It is ECIES with an ephemeral key
// that is derived from s. So unlike a grant it is always the same, and whoever has s can check
// it by making it again. It reports false if the device's key is unusable.
func (s Secret) Escrow(id format.KeyID, to *format.Device) (format.Grant, bool) {
	ephemeral := must(ecdh.X25519().NewPrivateKey(s.derive("escrow ephemeral")))
	shared, err := ephemeral.ECDH(must(ecdh.X25519().NewPublicKey(to.WrapKey[:])))
	if err != nil {
		return format.Grant{}, false
	}
	public := ephemeral.PublicKey().Bytes()
	sealed := escrowCipher(shared, public, to.WrapKey).Seal(nil, escrowNonce[:], s[:], nil)
	return format.Grant{Device: to.ID, Key: id, Wrapped: slices.Concat(public, sealed)}, true
}

// OpenEscrow undoes Escrow. Like a grant, it counts only if it holds the secret that key announces.
func (i Identity) OpenEscrow(escrow format.Grant, key *format.ZoneKey) (Secret, bool) {
	if len(escrow.Wrapped) < keySize {
		return Secret{}, false
	}
	public := escrow.Wrapped[:keySize]
	shared, err := i.key.ECDH(must(ecdh.X25519().NewPublicKey(public)))
	if err != nil {
		return Secret{}, false
	}
	raw, _ := escrowCipher(shared, public, i.Public()).Open(nil, escrowNonce[:], escrow.Wrapped[keySize:], nil) // if it fails, nothing matches
	return matching(key, raw)
}

// escrowNonce can be constant, since a key seals only the secret that it was derived from.
var escrowNonce [12]byte

func escrowCipher(shared, ephemeral []byte, recipient [32]byte) cipher.AEAD {
	key := must(hkdf.Key(sha256.New, shared, slices.Concat(ephemeral, recipient[:]), infoPrefix+"escrow", keySize))
	return must(cipher.NewGCM(must(aes.NewCipher(key))))
}
