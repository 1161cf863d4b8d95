package verify

import "forkguard.dev/forkguard/internal/core/format"

// Follows reports whether c believes all of the admissions that an author shows.
func (c *Client) Follows(author format.PublicKey, admissions []format.Amendment) bool {
	return c.admitted(author, admissions).followed == len(admissions)
}

// SignWith makes the holder of a key the note's author.
func (n *Note) SignWith(key format.PrivateKey) {
	n.Author = key.Public()
	n.Signature = key.Sign(n.claim())
}
