package secret

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"

	"forkguard.dev/forkguard/internal/core/format"
)

// A BlockKey is random. Only one ciphertext under it ever leaves the device, so
// its nonce can be fixed.
type BlockKey [32]byte

// BlockOverhead is what encryption adds to a block.
const BlockOverhead = 16

var zeroNonce [12]byte

// NewBlockKey returns the key for a new block.
func NewBlockKey() BlockKey { return BlockKey(New()) }

func (k *BlockKey) aead() cipher.AEAD { return must(cipher.NewGCM(must(aes.NewCipher(k[:])))) }

// Encrypt encrypts plain in place, if it has room for BlockOverhead more bytes.
func (k *BlockKey) Encrypt(plain []byte) []byte { return k.EncryptInto(plain, plain, nil) }

// EncryptInto uses room, if that is large enough. The result opens only beside the same label.
func (k *BlockKey) EncryptInto(room, plain, label []byte) []byte {
	return k.aead().Seal(room[:0], zeroNonce[:], plain, label)
}

// Decrypt decrypts a block into new memory.
func (k *BlockKey) Decrypt(block []byte) ([]byte, error) { return k.DecryptInto(nil, block) }

// DecryptInto is Decrypt that uses room, if that is large enough.
func (k *BlockKey) DecryptInto(room, block []byte) ([]byte, error) {
	return k.DecryptLabelled(room, block, nil)
}

// DecryptLabelled undoes EncryptInto.
func (k *BlockKey) DecryptLabelled(room, block, label []byte) ([]byte, error) {
	plain, err := k.aead().Open(room[:0], zeroNonce[:], block, label)
	if err != nil {
		return nil, ErrGarbled
	}
	return plain, nil
}

// A Digest lets a writer find a block that may hold some plaintext already. Other bytes can
// have the same one, so the writer must then make sure. It is only ever stored encrypted.
type Digest [16]byte

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Digest is keyed by the generation, so no block is found whose key was known to
// someone who has since ceased to be a reader.
func (g *KeySet) Digest(plain []byte) Digest {
	summary := binary.BigEndian.AppendUint32(nil, uint32(len(plain)))
	mac := hmac.New(sha256.New, g.digests())
	mac.Write(binary.BigEndian.AppendUint32(summary, crc32.Checksum(plain, castagnoli)))
	return Digest(mac.Sum(nil))
}

// A Gear has a random number for each byte, from which the rolling hash of a file is made.
type Gear [256]uint64

// Gear decides where files are cut. It is secret so that the sizes of
// blocks are not a ready fingerprint of a known file.
func (g *KeySet) Gear() *Gear { return g.gear() }

// WrapKey encrypts the key of a file's root block. It opens only beside the same
// root, size and levels.
func (z *Zone) WrapKey(key BlockKey, of *format.Content) []byte {
	sealed := z.newest.roots().encrypt(key[:], associatedData(of))
	return append(z.newest.prefix(len(sealed)), sealed...)
}

func associatedData(of *format.Content) []byte {
	data := make([]byte, 0, len(of.Root)+8+1)
	data = append(data, of.Root[:]...)
	data = binary.BigEndian.AppendUint64(data, of.Size)
	return append(data, of.Levels)
}

// A WrappedKey is a file's key that has not been decrypted yet. Most of those in
// a listing never are.
type WrappedKey struct {
	// KeySet is the one that it claims to be under, or nil if it is malformed.
	Generation *KeySet

	sealed [sivOverhead + len(BlockKey{})]byte
}

// ParseKey takes what WrapKey returned.
func (z *Zone) ParseKey(wrapped []byte) WrappedKey {
	var w WrappedKey
	g, body := z.split(wrapped)
	if len(body) == len(w.sealed) {
		w.Generation = g
		copy(w.sealed[:], body)
	}
	return w
}

// Unwrap undoes WrapKey.
func (w *WrappedKey) Unwrap(of *format.Content) (BlockKey, error) {
	if w.Generation == nil {
		return BlockKey{}, ErrGarbled
	}
	key, err := w.Generation.roots().decrypt(w.sealed[:], associatedData(of))
	if err != nil {
		return BlockKey{}, ErrGarbled
	}
	return BlockKey(key), nil
}
