package format

import "forkguard.dev/forkguard/internal/core/codec"

// A KeyBreak says that a zone's chain of secrets starts afresh, so that new readers get none of those before.
// Entries keep their tags, whose key the new chain holds in place of the zone's first secret.
type KeyBreak struct {
	Since KeyID // the first key of the new chain
	Tags  Hash  // the Check of the key of the tags, as it was before any Retag
	// Inherited says that the directory had entries when it became a zone, and so has the tags of the zone above.
	Inherited bool
	Retag     uint32 // if so, the number of the last Retag that that zone had then, or 0
	// Unfinished says that entries may still be under Former, or under the keys that it leads to. That is a key
	// of this zone or, if it has just been Inherited, of the one above. It is 0 once the break is finished.
	Unfinished bool
	Former     KeyID
}

func (b *KeyBreak) Code(c *codec.Coder) {
	codec.Uint(c, &b.Since)
	b.Tags.Code(c)
	c.Flags(&b.Inherited, &b.Unfinished)
	if b.Inherited {
		codec.Uint(c, &b.Retag)
	}
	if b.Unfinished {
		codec.Uint(c, &b.Former)
	}
}

// IsUnfinished reports whether the rule is in force, and its zone may have entries from before its break.
func (r *Rule) IsUnfinished() bool { return r.Break != nil && r.Break.Unfinished && !r.Removed }

// InheritsTags reports whether the rule's zone has the tags of the one above it.
func (r *Rule) InheritsTags() bool { return r.Break != nil && r.Break.Inherited }

// Replaced names the ciphertexts that a Reencrypt was made from, each by its CiphertextMark.
type Replaced struct{ Secret, Xattrs uint64 }

// CiphertextMark tells a ciphertext from those that a writer has put in its place.
func CiphertextMark(ciphertext []byte) uint64 { return HashStart(Sum(DomainRecord, ciphertext)) }

func (h *Change) codeReencryption(c *codec.Coder) {
	c.Bytes(&h.Name, MaxEncryptedName)
	c.Bytes(&h.Content.Secret, MaxSecret)
	c.Bytes(&h.Attr.Xattrs, MaxXattrs)
	codec.Uint(c, &h.Replaced.Secret)
	codec.Uint(c, &h.Replaced.Xattrs)
	if h.If != Always {
		c.Fail("a condition on encrypting again")
	}
}
