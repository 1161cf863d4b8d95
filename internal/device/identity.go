package device

import (
	"crypto/sha256"
	"fmt"
	"os"
	"sync"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// A journal begins with the identity of the file and the machine that it was written to. If it is
// found anywhere else, the home was copied or restored. That only helps to prove forks: see
// verify.Memory.Copied. A disk that is rolled back keeps its identity, so nothing else may rest on it.

var machineIdentity = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/etc/machine-id") // not every system has one
	host, _ := os.Hostname()
	return fmt.Sprintf("%q %q", id, host)
})

func identityOf(path string) *format.Hash {
	h := format.Hash(sha256.Sum256([]byte(machineIdentity() + fileid.Of(path))))
	return &h
}

// wasCopied reports whether the journal at path, which holds data, says that it was written elsewhere.
func wasCopied(path string, data []byte) bool {
	var first journalEntry
	body, _ := cutRecord(data)
	return codec.Decode(body, &first) == nil && first.Identity != nil && *first.Identity != *identityOf(path)
}
