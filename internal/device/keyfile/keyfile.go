// Package keyfile reads and writes a private key as one line of text. Under a passphrase,
// that line is inside an age file.
package keyfile

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"filippo.io/age"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/owneronly"
)

// A Kind starts the line, so that no key passes for one with another job.
type Kind string

const (
	Device Kind = "forkguard-private-key-1:"
	Root   Kind = "forkguard-root-key-1:"
)

const (
	agePrefix = "age-encryption.org/"
	maxSize   = 64 << 10
	// sealedRoot comes before a root key's age file, so that the file is known for one wherever it is kept.
	sealedRoot = string(Root) + "age\n"
)

// What can be wrong with a key's file.
var (
	ErrPassphrase = errors.New("wrong passphrase")
	ErrNoKey      = errors.New("it is not a key")
	ErrExposed    = errors.New("others may read it; " + owneronly.Advice)
)

// Encode returns the contents of a key's file. An empty passphrase is none.
func (k Kind) Encode(key format.PrivateKey, passphrase []byte) ([]byte, error) {
	text := fmt.Appendf(nil, "%s%x\n", k, key.Seed())
	if len(passphrase) == 0 {
		return text, nil
	}
	recipient, err := age.NewScryptRecipient(string(passphrase))
	if err != nil {
		return nil, err
	}
	var sealed bytes.Buffer
	if k == Root {
		sealed.WriteString(sealedRoot)
	}
	w, err := age.Encrypt(&sealed, recipient)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(text)
	err = errors.Join(err, w.Close())
	return sealed.Bytes(), err
}

// LooksSealed reports whether a file has the form of a device's key under a passphrase. That has no
// label, so any age file with a passphrase and contents of the same length has it too.
func LooksSealed(file []byte) bool {
	const (
		header      = agePrefix + "v1\n-> scrypt "
		headerLines = 4
		nonce, tag  = 16, 16
		line        = len(Device) + 64 + len("\n")
	)
	if !bytes.HasPrefix(file, []byte(header)) {
		return false
	}
	parts := bytes.SplitN(file, []byte("\n"), headerLines+1)
	return len(parts) > headerLines && len(parts[headerLines]) == nonce+line+tag
}

// Read returns the key in a file. It calls passphrase, which may be nil, only if it must.
func (k Kind) Read(path string, passphrase func() ([]byte, error)) (format.PrivateKey, error) {
	text, err := readPrivate(path)
	text = bytes.TrimPrefix(text, []byte(sealedRoot))
	if err == nil && bytes.HasPrefix(text, []byte(agePrefix)) {
		text, err = decrypt(text, passphrase)
	}
	if err != nil {
		return format.PrivateKey{}, err
	}
	// A key that was kept on paper or in a password manager comes back with spaces, and with words around it.
	_, digits, _ := strings.Cut(strings.Join(strings.Fields(string(text)), ""), string(k))
	var seed [32]byte
	length := hex.EncodedLen(len(seed))
	if len(digits) < length {
		return format.PrivateKey{}, ErrNoKey
	}
	if _, err := hex.Decode(seed[:], []byte(digits[:length])); err != nil {
		return format.PrivateKey{}, ErrNoKey
	}
	return format.NewPrivateKey(seed), nil
}

func readPrivate(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if info.Mode().IsRegular() && owneronly.IsOpen(f, info) {
		return nil, ErrExposed
	}
	return io.ReadAll(io.LimitReader(f, maxSize))
}

func decrypt(sealed []byte, passphrase func() ([]byte, error)) ([]byte, error) {
	var phrase []byte
	if passphrase != nil {
		var err error
		if phrase, err = passphrase(); err != nil {
			return nil, err
		}
	}
	identity, err := age.NewScryptIdentity(string(phrase))
	if err != nil {
		return nil, fmt.Errorf("%w: the key has one, and none was given", ErrPassphrase)
	}
	identity.SetMaxWorkFactor(20)
	r, err := age.Decrypt(bytes.NewReader(sealed), identity)
	if errors.Is(err, age.ErrIncorrectIdentity) {
		return nil, ErrPassphrase
	}
	var text []byte
	if err == nil {
		text, err = io.ReadAll(r)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %v", ErrNoKey, err)
	}
	return text, nil
}
