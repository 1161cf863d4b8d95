package node

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// Init makes the key file dir/key unless it exists, and returns the public key.
func Init(dir string) (format.PublicKey, error) {
	path := filepath.Join(dir, "key")
	key, err := ReadKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		var seed [32]byte
		rand.Read(seed[:])
		key = format.NewPrivateKey(seed)
		if err = durable.MkdirAll(dir, 0o700); err == nil {
			err = writeNeverRan(dir)
		}
		if err == nil {
			err = durable.WriteFile(path, fmt.Appendf(nil, "%x\n", seed))
		}
	}
	if err != nil {
		return format.PublicKey{}, err
	}
	return key.Public(), nil
}

// ReadKey reads a node's key file.
func ReadKey(path string) (format.PrivateKey, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return format.PrivateKey{}, err
	}
	seed, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil || len(seed) != 32 {
		return format.PrivateKey{}, fmt.Errorf("%s is not a node's key: it should hold 64 hex digits", path)
	}
	return format.NewPrivateKey([32]byte(seed)), nil
}
