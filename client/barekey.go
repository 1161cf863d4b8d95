package client

import (
	"bytes"
	"encoding/hex"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/keyfile"
)

// IsBareKey reports whether a file is one of the private keys that carry no label: that of a node of this
// file system, or what looks like a device's under a passphrase. It asks no server.
func (c *Client) IsBareKey(file []byte) bool {
	if keyfile.LooksSealed(file) {
		return true
	}
	var seed [32]byte
	digits := bytes.TrimSpace(file)
	if len(digits) != hex.EncodedLen(len(seed)) {
		return false
	}
	if _, err := hex.Decode(seed[:], digits); err != nil {
		return false
	}
	key := format.NewPrivateKey(seed).Public() // only that tells it from a checksum
	return slices.ContainsFunc(c.nodes(), func(n format.Node) bool { return n.Key == key })
}
