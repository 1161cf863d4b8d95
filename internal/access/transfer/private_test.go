package transfer

import (
	"os"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/keyfile"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestKeysAreKnownAsTheyAreWritten(t *testing.T) {
	faketime.Test(t, testKeysAreKnownAsTheyAreWritten)
}

func testKeysAreKnownAsTheyAreWritten(t *testing.T) {
	key := format.NewPrivateKey([32]byte{1})
	alice := inproc.Start(t, 1, "alice").Client("alice")
	sealed := string(fixture.Must(keyfile.Device.Encode(key, []byte("open sesame"))))
	root := string(fixture.Must(keyfile.Root.Encode(key, nil)))
	for text, want := range map[string]bool{
		string(fixture.Must(keyfile.Device.Encode(key, nil))): true,
		root:                          true,
		sealed:                        true,
		sealed + "of a longer secret": false,
		string(keyfile.Root) + "age\nage-encryption.org/v1\n-> scrypt": true,
		"From the safe:\r\n" + root[:40] + "\r\n  " + root[40:]:        true,
		"A root key starts with " + string(keyfile.Root) + "...":       false,
		strings.Repeat("ab", 32):                                       false,
	} {
		if holdsKey(alice, []byte(text)) != want {
			t.Errorf("%q holds a key: not %v", text, want)
		}
	}
}

func TestAKeyThatHasBeenSavedBeforeIsNamed(t *testing.T) {
	faketime.Test(t, testAKeyThatHasBeenSavedBeforeIsNamed)
}

func testAKeyThatHasBeenSavedBeforeIsNamed(t *testing.T) {
	alice, src := inproc.Start(t, 1, "alice").Client("alice"), t.TempDir()
	key := fixture.Must(keyfile.Device.Encode(format.NewPrivateKey([32]byte{1}), nil))
	must(t, os.WriteFile(src+"/leaked", key, 0o600))
	fixture.Must(alice.WriteFile(t.Context(), "/leaked", key))
	m := &meddler{act: func() {}}
	if err := PutTree(t.Context(), alice, src, "/", Options{Observer: m}); err == nil || !strings.Contains(m.skipped[0], "replace that key") {
		t.Errorf("%v: %q", err, m.skipped)
	}
}

func TestAKeyBesideAFileOfDataIsNoNodesFolder(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(dir+"/key", []byte(strings.Repeat("ab", 32)), 0o600))
	must(t, os.WriteFile(dir+"/data", []byte("a test vector"), 0o600))
	must(t, CheckSource(dir))
}
