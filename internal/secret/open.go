package secret

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"

	prf "github.com/tink-crypto/tink-go/v2/prf/subtle"
)

// A sivOpener decrypts what Tink's AES-SIV has encrypted with one item of associated
// data, by the steps of RFC 5297, section 2.7. Tink's own method expands the AES key
// and allocates a kilobyte for each message, and a listing opens hundreds of names.
// The tests hold the two to the same answers.
type sivOpener struct {
	mac   *prf.AESCMACPRF
	ctr   cipher.Block
	start [aes.BlockSize]byte // S2V's value before the associated data
}

func newSIVOpener(key []byte) *sivOpener {
	half := len(key) / 2
	o := &sivOpener{mac: must(prf.NewAESCMACPRF(key[:half])), ctr: must(aes.NewCipher(key[half:]))}
	copy(o.start[:], o.cmac(o.start[:]))
	double(o.start[:])
	return o
}

func (o *sivOpener) cmac(data []byte) []byte { return must(o.mac.ComputePRF(data, aes.BlockSize)) }

// double multiplies a block by x in GF(2^128), in constant time.
func double(block []byte) {
	high := binary.BigEndian.Uint64(block)
	low := binary.BigEndian.Uint64(block[8:])
	binary.BigEndian.PutUint64(block, high<<1|low>>63)
	binary.BigEndian.PutUint64(block[8:], low<<1^(high>>63)*0x87)
}

// open returns the plaintext, or nil if the message is not authentic.
func (o *sivOpener) open(sealed, associated []byte) []byte {
	if len(sealed) < aes.BlockSize {
		return nil
	}
	iv := sealed[:aes.BlockSize]
	body := sealed[aes.BlockSize:]
	size := len(body) + aes.BlockSize
	memory := make([]byte, 2*size)
	plain := o.decrypt(memory[:size], iv, body)
	if subtle.ConstantTimeCompare(o.s2v(memory[size:], associated, plain), iv) != 1 {
		return nil
	}
	return plain
}

// decrypt is counter mode. It returns the start of out, which has a block to spare.
func (o *sivOpener) decrypt(out, iv, body []byte) []byte {
	const cleared = 1<<63 | 1<<31
	counter := binary.BigEndian.Uint64(iv[8:]) &^ cleared
	for at := 0; at < len(body); at += aes.BlockSize {
		block := out[at : at+aes.BlockSize]
		copy(block, iv[:8])
		binary.BigEndian.PutUint64(block[8:], counter)
		o.ctr.Encrypt(block, block)
		counter++
	}
	plain := out[:len(body):len(body)]
	subtle.XORBytes(plain, plain, body)
	return plain
}

// s2v returns the synthetic IV. The scratch space is zeros, and longer than plain by a block.
func (o *sivOpener) s2v(scratch, associated, plain []byte) []byte {
	d := o.cmac(associated)
	subtle.XORBytes(d, d, o.start[:])
	last := scratch[:max(len(plain), aes.BlockSize)]
	copy(last, plain)
	if len(plain) < aes.BlockSize {
		double(d)
		last[len(plain)] = 0x80
	}
	end := last[len(last)-aes.BlockSize:]
	subtle.XORBytes(end, end, d)
	return o.cmac(last)
}
