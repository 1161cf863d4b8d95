package device

import (
	"crypto/sha256"
	"fmt"
	"os"
	"sync"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/verify"
)

// A journal begins with the identity of the file and the machine that it was
// written to. If it is found anywhere else, the home was copied or restored. A
// mistake in that direction costs one declaration. A disk image that is rolled
// back, or started twice under one name, keeps its identity and goes unnoticed
// until another copy uses its counter.

var machineIdentity = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/etc/machine-id") // not every system has one
	host, _ := os.Hostname()
	return fmt.Sprintf("%q %q", id, host)
})

// Create gives a new key an empty journal in dir. A copy of the home then knows
// itself for one, even if it was made before the device had ever worked.
func Create(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	j := &journal{dir: dir}
	if err := j.rewrite(new(verify.Memory), nil); err != nil {
		return err
	}
	return j.file.Close()
}

func identityOf(path string) *format.Hash {
	h := format.Hash(sha256.Sum256([]byte(machineIdentity() + fileIdentity(path))))
	return &h
}

// wasCopied reports whether the journal at path, which holds data, was written elsewhere.
func wasCopied(path string, data []byte) bool {
	var first entry
	body, _ := cutRecord(data)
	return codec.Decode(body, &first) != nil || first.Identity == nil || *first.Identity != *identityOf(path)
}
