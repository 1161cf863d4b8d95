package secret

import (
	"bytes"
	"math/rand/v2"
	"testing"

	siv "github.com/tink-crypto/tink-go/v2/daead/subtle"
)

func TestOpeningAgreesWithTink(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := func(size int) []byte {
		b := make([]byte, size)
		source.Read(b)
		return b
	}
	for size := range MaxName + 2 {
		key := random(siv.AESSIVKeySize)
		tink := must(siv.NewAESSIV(key))
		opener := newSIVOpener(key)
		agree := func(sealed, associated []byte) {
			want, err := tink.DecryptDeterministically(sealed, associated)
			got := opener.open(sealed, associated)
			if !bytes.Equal(got, want) || (got == nil) != (err != nil) {
				t.Fatalf("%x with %x opens as %x, and by Tink as %x, %v", sealed, associated, got, want, err)
			}
		}
		associated := random(size % 40)
		sealed := must(tink.EncryptDeterministically(random(size), associated))
		for end := range len(sealed) + 1 {
			agree(sealed[:end], associated)
		}
		agree(sealed, append(associated, 0))
		for bit := range 8 * len(sealed) {
			sealed[bit/8] ^= 1 << (bit % 8)
			agree(sealed, associated)
			sealed[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func BenchmarkOpeningAName(b *testing.B) {
	key := make([]byte, siv.AESSIVKeySize)
	tink := must(siv.NewAESSIV(key))
	opener := newSIVOpener(key)
	tag := make([]byte, 16)
	sealed := must(tink.EncryptDeterministically(make([]byte, 16), tag))
	b.Run("tink", func(b *testing.B) {
		for b.Loop() {
			must(tink.DecryptDeterministically(sealed, tag))
		}
	})
	b.Run("opener", func(b *testing.B) {
		for b.Loop() {
			opener.open(sealed, tag)
		}
	})
}
