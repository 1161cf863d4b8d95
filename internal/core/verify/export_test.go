package verify

import "forkguard.dev/forkguard/internal/core/format"

// SignWith makes the holder of a key the note's author.
func (n *Note) SignWith(key format.PrivateKey) {
	n.Author = key.Public()
	n.Signature = key.Sign(n.claim())
}

func (c *Client) FalseState(reason string) error { return c.falseState(reason) }

func (c *Client) FindPolicyConflict(theirs *Note) *HeadConflict { return c.findPolicyConflict(theirs) }

func (c *Client) ForkAlarm(e Evidence) error { return c.forkAlarm(e) }
