package secret

import (
	"bytes"
	"math/rand/v2"
	"testing"

	siv "github.com/tink-crypto/tink-go/v2/daead/subtle"
)

func TestDecryptingUndoesTinkAndNothingElse(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := func(size int) []byte {
		data := make([]byte, size)
		source.Read(data)
		return data
	}
	for size := range MaxName + namePadding {
		key := newSIVKey(random(siv.AESSIVKeySize))
		plain, associated := random(size), random(size%50)
		sealed := key.encrypt(plain, associated)
		if got, err := key.decrypt(sealed, associated); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("%d bytes did not come back: %v", size, err)
		}
		for _, part := range [][]byte{sealed, associated} {
			for bit := range 8 * len(part) {
				part[bit/8] ^= 1 << (bit % 8)
				if got, err := key.decrypt(sealed, associated); err == nil || got != nil {
					t.Fatalf("%d bytes opened with bit %d flipped", size, bit)
				}
				part[bit/8] ^= 1 << (bit % 8)
			}
		}
		for cut := range sealed {
			if _, err := key.decrypt(sealed[:cut], associated); err == nil {
				t.Fatalf("%d bytes opened when cut to %d", size, cut)
			}
		}
	}
}

func BenchmarkDecrypt(b *testing.B) {
	key := newSIVKey(make([]byte, siv.AESSIVKeySize))
	tag := make([]byte, 16)
	sealed := key.encrypt(make([]byte, 2*namePadding), tag)
	for name, decrypt := range map[string]func([]byte, []byte) ([]byte, error){"tink": key.tink.DecryptDeterministically, "ours": key.decrypt} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				must(decrypt(sealed, tag))
			}
		})
	}
}
