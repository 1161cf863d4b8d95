package home

import (
	"os"

	"forkguard.dev/forkguard/internal/sys/durable"
)

const tokenKeysFile = "owes-token-keys"

// OweTokenKeys records that tokens may lack keys until this device has given them some.
func (d Dir) OweTokenKeys() error {
	if d.OwesTokenKeys() {
		return nil
	}
	return durable.WriteFile(d.path(tokenKeysFile), nil)
}

// OwesTokenKeys reports whether that is recorded.
func (d Dir) OwesTokenKeys() bool {
	_, err := os.Stat(d.path(tokenKeysFile))
	return err == nil
}

// ForgetOwedTokenKeys undoes OweTokenKeys. If it fails, the tokens are only checked once more.
func (d Dir) ForgetOwedTokenKeys() { os.Remove(d.path(tokenKeysFile)) }
