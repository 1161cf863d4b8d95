package transfer

import (
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/keyfile"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

func TestKeysAreKnownAsTheyAreWritten(t *testing.T) {
	key := format.NewPrivateKey([32]byte{1})
	root := string(fixture.Must(keyfile.Root.Encode(key, nil)))
	for text, want := range map[string]bool{
		string(fixture.Must(keyfile.Device.Encode(key, nil))): true,
		root: true,
		string(fixture.Must(keyfile.Root.Encode(key, []byte("sesame")))): true,
		"From the safe:\r\n" + root[:40] + "\r\n  " + root[40:]:          true,
		"A root key starts with " + string(keyfile.Root) + "...":         false,
		strings.Repeat("ab", 32):                                         false,
	} {
		if holdsKey([]byte(text)) != want {
			t.Errorf("%q holds a key: not %v", text, want)
		}
	}
}
