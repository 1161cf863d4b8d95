// Package kept encrypts the copies of unsaved work that a mount keeps in a home with a passphrase.
//
// Such a copy is a line that says so, and then an age file whose key is under the device's.
package kept

import (
	"bytes"
	"crypto/cipher"
	"errors"
	"io"

	"filippo.io/age"

	"forkguard.dev/forkguard/client"
)

const (
	label      = "forkguard-unsaved-1: encrypted; read it with 'forkguard unsaved FILE', or save it with 'forkguard put'\n"
	stanzaType = "forkguard-device"
)

// ErrOtherDevice says that this device's key does not open a copy.
var ErrOtherDevice = errors.New("it is a copy of unsaved work that another device has encrypted, or is damaged: give the --home that has kept it")

// Encrypt returns a writer whose Close ends the copy, and leaves out open.
func Encrypt(c *client.Client, out io.Writer) (io.WriteCloser, error) {
	box, err := c.HomeCipher()
	if err != nil {
		return nil, err
	}
	if _, err := io.WriteString(out, label); err != nil {
		return nil, err
	}
	return age.Encrypt(out, deviceKey{box})
}

// Open reads a copy, whether it is encrypted or not. One that is damaged or cut short ends with an error.
func Open(c *client.Client, in io.Reader) (io.Reader, error) {
	start, err := io.ReadAll(io.LimitReader(in, int64(len(label))))
	switch {
	case err != nil:
		return nil, err
	case len(start) < len(label): // A terminal says only once that it has ended.
		return bytes.NewReader(start), nil
	case string(start) != label:
		return Plain{io.MultiReader(bytes.NewReader(start), in)}, nil
	}
	box, err := c.HomeCipher()
	if err != nil {
		return nil, err
	}
	return age.Decrypt(in, deviceKey{box})
}

type deviceKey struct{ box cipher.AEAD }

func (k deviceKey) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	return []*age.Stanza{{Type: stanzaType, Body: k.box.Seal(nil, nil, fileKey, []byte(stanzaType))}}, nil
}

func (k deviceKey) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	for _, s := range stanzas {
		if fileKey, err := k.box.Open(nil, nil, s.Body, []byte(stanzaType)); err == nil {
			return fileKey, nil
		}
	}
	return nil, ErrOtherDevice
}

// Plain is what Open returns for input that it passes on as it is, after reading its first few bytes.
type Plain struct{ io.Reader }
