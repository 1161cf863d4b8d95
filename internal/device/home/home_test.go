package home

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/keyfile"
)

var key = format.NewPrivateKey([32]byte{1, 2, 3})

func create(t *testing.T, passphrase string) Dir {
	d := Dir(filepath.Join(t.TempDir(), "home"))
	if err := d.Create(key, []byte(passphrase), &Settings{Identity: []byte{1}}); err != nil {
		t.Fatal(err)
	}
	return d
}

func TestAKeyIsPrivateAndNeverReplaced(t *testing.T) {
	d := create(t, "")
	for _, name := range []string{".", keyFile, settingsFile} {
		if info, err := os.Stat(d.path(name)); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: %v, %v", name, info, err)
		}
	}
	if err := d.Create(format.NewPrivateKey([32]byte{}), nil, &Settings{}); !errors.Is(err, os.ErrExist) {
		t.Errorf("a second key: %v", err)
	}
	if got, err := d.Key(nil); err != nil || got.Public() != key.Public() {
		t.Errorf("the key is gone: %v", err)
	}
	os.Chmod(d.path(keyFile), 0o640)
	if _, err := d.Key(nil); !errors.Is(err, ErrBroken) {
		t.Errorf("a key that others can read: %v", err)
	}
}

func TestPassphrase(t *testing.T) {
	d := create(t, "sesame")
	if text, _ := os.ReadFile(d.path(keyFile)); strings.Contains(string(text), fmt.Sprintf("%x", key.Seed())) {
		t.Error("the key is in the clear")
	}
	for phrase, want := range map[string]error{"sesame": nil, "barley": ErrPassphrase, "": ErrPassphrase} {
		got, err := d.Key(func() ([]byte, error) { return []byte(phrase), nil })
		if !errors.Is(err, want) || err == nil && got.Public() != key.Public() {
			t.Errorf("%q: %v", phrase, err)
		}
	}
}

func TestDamage(t *testing.T) {
	for _, c := range []struct{ file, text string }{
		{keyFile, ""}, {keyFile, string(keyfile.Device) + "0102"}, {keyFile, "age-encryption.org/" + "v1\n"},
		{settingsFile, ""}, {settingsFile, "{}"}, {settingsFile, `{"Identity":"AQ==","Nodes":[{"Key":"AQ=="}]}`},
	} {
		d := create(t, "")
		os.WriteFile(d.path(c.file), []byte(c.text), 0o600)
		_, keyErr := d.Key(func() ([]byte, error) { return []byte("x"), nil })
		_, err := d.Settings()
		if err = errors.Join(keyErr, err); !errors.Is(err, ErrBroken) || !strings.Contains(err.Error(), d.path(c.file)) {
			t.Errorf("%s holding %q: %v", c.file, c.text, err)
		}
	}
	if _, err := Dir(t.TempDir()).Settings(); !errors.Is(err, ErrEmpty) {
		t.Errorf("an empty folder: %v", err)
	}
}

func TestLock(t *testing.T) {
	d := create(t, "")
	held, err := d.Lock(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := d.Lock(ctx); !errors.Is(err, ErrBusy) {
		t.Errorf("a second lock: %v", err)
	}
	time.AfterFunc(10*time.Millisecond, func() { held.Close() })
	next, err := d.Lock(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	next.Close()
}

func TestAHomeThatIsBeingMadeIsNotDamaged(t *testing.T) {
	d := Dir(filepath.Join(t.TempDir(), "home"))
	made := make(chan error, 1)
	// The passphrase makes it slow.
	go func() { made <- d.Create(key, []byte("slow"), &Settings{Identity: []byte{1}}) }()
	_, err := d.Settings()
	for errors.Is(err, ErrEmpty) && len(made) == 0 {
		_, err = d.Settings()
	}
	if err := <-made; err != nil {
		t.Fatal(err)
	}
	if err != nil && !errors.Is(err, ErrEmpty) {
		t.Fatal(err)
	}
}
