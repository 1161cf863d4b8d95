// Package kept encrypts the copies of unsaved work that a mount keeps in a home with a passphrase.
//
// Such a copy is a line that says so, and then an age file whose key is under the device's.
package kept

import (
	"bufio"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"filippo.io/age"

	"forkguard.dev/forkguard/client"
)

// Dir is the folder in a home that has a folder for each loss.
const Dir = "unsaved"

const (
	label      = "forkguard-unsaved-1: encrypted; read it with 'forkguard unsaved FILE', or save it with 'forkguard put'\n"
	stanzaType = "forkguard-device"
)

var errOtherDevice = errors.New("the copy is another device's, or damaged: give the --home that has kept it")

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
	return openIf(c, in, func() bool { return true })
}

// OpenIfInHome is Open for a local file that is where a mount has kept it. Any other is read as it is.
func OpenIfInHome(c *client.Client, local string, in io.Reader) (io.Reader, error) {
	plain, err := openIf(c, in, func() bool {
		real, _ := filepath.EvalSymlinks(local) // It has just been opened.
		dir := filepath.Dir(filepath.Dir(real))
		_, err := os.Stat(filepath.Join(filepath.Dir(dir), "key"))
		return filepath.Base(dir) == Dir && err == nil
	})
	if errors.Is(err, errOtherDevice) {
		err = fmt.Errorf("%s: %w", local, err)
	}
	return plain, err
}

func openIf(c *client.Client, in io.Reader, isWanted func() bool) (io.Reader, error) {
	stored := bufio.NewReaderSize(in, len(label))
	start, err := stored.Peek(len(label))
	if err != nil && err != io.EOF {
		return nil, err
	}
	if string(start) != label || !isWanted() {
		return stored, nil
	}
	box, err := c.HomeCipher()
	if err != nil {
		return nil, err
	}
	_, _ = stored.Discard(len(label)) // It is in the buffer.
	return age.Decrypt(stored, deviceKey{box})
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
	return nil, errOtherDevice
}
