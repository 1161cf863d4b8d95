package keyfile_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/keyfile"
)

var key = format.NewPrivateKey([32]byte{0xab, 0xcd, 31: 0xef})

func read(t *testing.T, kind keyfile.Kind, text []byte, passphrase string) (format.PrivateKey, error) {
	path := filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return kind.Read(path, func() ([]byte, error) { return []byte(passphrase), nil })
}

func TestAPassphraseCostsWhatAgeAsks(t *testing.T) {
	sealed, err := keyfile.Root.Encode(key, []byte("open sesame"))
	if err != nil {
		t.Fatal(err)
	}
	if stanza := bytes.Split(sealed, []byte("\n"))[2]; !bytes.HasSuffix(stanza, []byte(" 18")) {
		t.Errorf("the work factor is that of %q", stanza)
	}
	if got, err := read(t, keyfile.Root, sealed, "open sesame"); err != nil || got.Public() != key.Public() {
		t.Errorf("the right passphrase gives %v", err)
	}
	if _, err := read(t, keyfile.Root, sealed, "open barley"); !errors.Is(err, keyfile.ErrPassphrase) {
		t.Errorf("a wrong passphrase gives %v", err)
	}
}

func TestAPastedKeyIsRead(t *testing.T) {
	seed := key.Seed()
	text := fmt.Appendf(nil, "\ufeffKeep this safe:\r\n  %s%X\r\n%x\r\n(2027)", keyfile.Root, seed[:10], seed[10:])
	if got, err := read(t, keyfile.Root, text, ""); err != nil || got.Public() != key.Public() {
		t.Errorf("it gives %v", err)
	}
}

func TestOnlyAWholeKeyOfTheRightKindIsRead(t *testing.T) {
	device, _ := keyfile.Device.Encode(key, nil)
	root, _ := keyfile.Root.Encode(key, nil)
	for name, text := range map[string][]byte{"a device's": device, "cut short": root[:len(root)-2], "empty": nil} {
		if _, err := read(t, keyfile.Root, text, ""); !errors.Is(err, keyfile.ErrNoKey) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
