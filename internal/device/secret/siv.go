package secret

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"

	siv "github.com/tink-crypto/tink-go/v2/daead/subtle"
	prf "github.com/tink-crypto/tink-go/v2/prf/subtle"
)

// sivOverhead is what AES-SIV adds to a plaintext.
const sivOverhead = aes.BlockSize

// A sivKey is one for AES-SIV (RFC 5297). Tink encrypts. But it expands its key anew for each message, which
// leaves a kilobyte of garbage for each name of a listing. So decrypt takes the steps of section 2.7 itself,
// with Tink's CMAC. journal/doing-less.md has the numbers.
type sivKey struct {
	tink  *siv.AESSIV
	cmac  *prf.AESCMACPRF
	ctr   cipher.Block
	start [aes.BlockSize]byte // of S2V: the CMAC of zeros, doubled
}

func newSIVKey(key []byte) *sivKey {
	k := &sivKey{
		tink: must(siv.NewAESSIV(key)),
		cmac: must(prf.NewAESCMACPRF(key[:len(key)/2])),
		ctr:  must(aes.NewCipher(key[len(key)/2:])),
	}
	k.start = double(k.mac(make([]byte, aes.BlockSize)))
	return k
}

func (k *sivKey) encrypt(plain, associated []byte) []byte {
	return must(k.tink.EncryptDeterministically(plain, associated))
}

func (k *sivKey) decrypt(sealed, associated []byte) ([]byte, error) {
	if len(sealed) < sivOverhead {
		return nil, ErrGarbled
	}
	iv, body := sealed[:sivOverhead], sealed[sivOverhead:]
	plain := k.keyStream(iv, len(body))
	subtle.XORBytes(plain, plain, body)
	if subtle.ConstantTimeCompare(k.s2v(plain, associated), iv) != 1 {
		return nil, ErrGarbled
	}
	return plain, nil
}

func (k *sivKey) keyStream(iv []byte, size int) []byte {
	blocks := (size + aes.BlockSize - 1) / aes.BlockSize
	stream := make([]byte, blocks*aes.BlockSize)
	counter := binary.BigEndian.Uint64(iv[8:]) &^ (1<<63 | 1<<31)
	for i := range blocks {
		block := stream[i*aes.BlockSize:]
		copy(block, iv[:8])
		binary.BigEndian.PutUint64(block[8:], counter+uint64(i))
		k.ctr.Encrypt(block, block)
	}
	return stream[:size]
}

func (k *sivKey) s2v(plain, associated []byte) []byte {
	d := k.mac(associated)
	subtle.XORBytes(d, d, k.start[:])
	t := make([]byte, max(len(plain), aes.BlockSize))
	copy(t, plain)
	if len(plain) < aes.BlockSize {
		t[len(plain)] = 0x80
		doubled := double(d)
		copy(d, doubled[:])
	}
	end := t[len(t)-aes.BlockSize:]
	subtle.XORBytes(end, end, d)
	return k.mac(t)
}

func (k *sivKey) mac(data []byte) []byte { return must(k.cmac.ComputePRF(data, aes.BlockSize)) }

// double multiplies a block by x in GF(2^128), in constant time.
func double(block []byte) (doubled [aes.BlockSize]byte) {
	high, low := binary.BigEndian.Uint64(block), binary.BigEndian.Uint64(block[8:])
	binary.BigEndian.PutUint64(doubled[:], high<<1|low>>63)
	binary.BigEndian.PutUint64(doubled[8:], low<<1^0x87&-(high>>63))
	return doubled
}
