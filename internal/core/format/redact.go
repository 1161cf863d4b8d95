package format

import "forkguard.dev/forkguard/internal/core/codec"

// A void update may have been encrypted under keys that someone has since lost
// the right to. So an update's hash covers its changes only through a salted
// digest, and the history keeps that digest in their place.

// Redact returns an update without its changes and its link. The result has the
// same hash and signature, and can only be void. Any other structure is returned
// as it is.
func (s *Structure) Redact() Structure {
	redacted := *s
	if s.Op != OpUpdate || s.Redacted {
		return redacted
	}
	redacted.Redacted = true
	redacted.Digest = sumCoded(DomainChanges, s.redactable)
	redacted.Nonce = [16]byte{}
	redacted.Update.Changes = nil
	redacted.Update.Link = nil
	return redacted
}

// redactable is what Redact takes away. The nonce is the salt: without it,
// nobody can test a guess of the rest against the digest.
func (s *Structure) redactable(c *codec.Coder) {
	c.Fixed(s.Nonce[:])
	codec.List(c, &s.Update.Changes, MaxChanges)
	codec.Option(c, &s.Update.Link)
}

func (s *Structure) codeRedaction(c *codec.Coder) {
	c.Bool(&s.Redacted)
	if !s.Redacted {
		return
	}
	s.Digest.Code(c)
	if s.Nonce != [16]byte{} || len(s.Update.Changes) > 0 || s.Update.Link != nil {
		c.Fail("a redacted update with more than its digest")
	}
}
