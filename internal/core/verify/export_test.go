package verify

import "forkguard.dev/forkguard/internal/core/format"

// SignWith makes the holder of a key the note's author.
func (n *Note) SignWith(key format.PrivateKey) {
	n.Author = key.Public()
	n.Signature = key.Sign(n.claim())
}
