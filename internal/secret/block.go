package secret

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"

	"github.com/restic/chunker"

	"forkguard.dev/forkguard/internal/format"
)

// A BlockKey encrypts one plaintext and no other, so its nonce can be fixed.
type BlockKey [32]byte

// BlockOverhead is what encryption adds to a block.
const BlockOverhead = 16

var zeroNonce [12]byte

// BlockKey returns the key for a block's plaintext. Equal blocks of one
// generation get equal keys and so are stored once, yet without the secret
// nobody can confirm a guess. level is 1 for data, and more for indexes.
func (g *Generation) BlockKey(level uint8, plain []byte) BlockKey {
	mac := hmac.New(sha256.New, g.blocks())
	mac.Write([]byte{level})
	mac.Write(plain)
	return BlockKey(mac.Sum(nil))
}

// Polynomial decides where files are cut. It is secret so that the sizes of
// blocks are not a ready fingerprint of a known file.
func (g *Generation) Polynomial() chunker.Pol { return g.polynomial() }

func (k *BlockKey) aead() cipher.AEAD { return must(cipher.NewGCM(must(aes.NewCipher(k[:])))) }

// Seal encrypts plain in place, if it has room for BlockOverhead more bytes.
func (k *BlockKey) Seal(plain []byte) []byte {
	return k.aead().Seal(plain[:0], zeroNonce[:], plain, nil)
}

// Open decrypts a block into new memory.
func (k *BlockKey) Open(block []byte) ([]byte, error) { return k.OpenIn(nil, block) }

// OpenIn is Open that uses room, if that is large enough.
func (k *BlockKey) OpenIn(room, block []byte) ([]byte, error) {
	plain, err := k.aead().Open(room[:0], zeroNonce[:], block, nil)
	if err != nil {
		return nil, ErrGarbled
	}
	return plain, nil
}

// SealRoot encrypts the key of a file's root block. The block's hash is the
// nonce, so the caller must have made that block with that key: then it repeats
// only when the key does. The entry's signature vouches for the result, and a
// wrong key would not open the block.
func (z *Zone) SealRoot(key BlockKey, root format.Hash) []byte {
	return append(z.newest.prefix(len(key)), ctr(z.newest.roots(), [aes.BlockSize]byte(root[:]), key[:])...)
}

// SealCopiedRoot is SealRoot for a key from somebody's entry, with a random nonce.
// Its writer may have paired a key that he knows with another file's root, and
// SealRoot would show him the very bytes that hide that file's key.
func (z *Zone) SealCopiedRoot(key BlockKey) []byte { return z.Seal(copiedRoot, key[:]) }

// OpenRoot undoes either, and says which generation did it.
func (z *Zone) OpenRoot(sealed []byte, root format.Hash) (key BlockKey, g *Generation, err error) {
	g, body := z.split(sealed)
	if g != nil && len(body) == len(key) {
		return BlockKey(ctr(g.roots(), [aes.BlockSize]byte(root[:]), body)), g, nil
	}
	if body, err = z.Open(copiedRoot, sealed); err != nil || len(body) != len(key) {
		return key, nil, ErrGarbled
	}
	return BlockKey(body), g, nil
}
