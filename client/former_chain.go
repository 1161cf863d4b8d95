package client

import (
	"bytes"
	"encoding/binary"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/plain"
)

// FormerChainXattr holds the [Info.Chain] that an entry had before its directory lost its protection, in eight bytes.
// With it a mount goes on showing the entry's inode number. Like [InodeXattr], it is neither copied nor compared.
//
// It is saved with each entry of a protected directory, and hidden for as long as that protection lasts.
// So an outsider who sets it cannot give his entry a protected one's number.
const FormerChainXattr = plain.FormerChainXattr

func chainValue(chain uint32) []byte { return binary.BigEndian.AppendUint64(nil, uint64(chain)) }

// xattrsUnder returns the attributes that h carries under a chain, which is 0 for none.
// Unless h sets attributes, only a new entry takes them.
func (h *Change) xattrsUnder(chain uint32) []byte {
	maySet := h.plain.Action.Creates() || h.plain.Fields&format.FieldXattrs != 0
	if chain == 0 || !maySet {
		return h.xattrs
	}
	xattrs, _ := plain.DecodeXattrs(h.xattrs) // It fails only for none.
	if xattrs == nil {
		xattrs = map[string][]byte{}
	}
	xattrs[FormerChainXattr] = chainValue(chain)
	if marked := plain.EncodeXattrs(xattrs); len(marked) <= MaxXattrs {
		return marked
	}
	return h.xattrs
}

// hideLastingChain deletes FormerChainXattr unless it names a protection that has ended.
func hideLastingChain(p *state.Policy, xattrs map[string][]byte) map[string][]byte {
	value, marked := xattrs[FormerChainXattr]
	hasEnded := func(r format.Rule) bool { return r.Removed && r.Chain > 0 && bytes.Equal(value, chainValue(r.Chain)) }
	if marked && !slices.ContainsFunc(p.Rules, hasEnded) {
		delete(xattrs, FormerChainXattr)
	}
	if len(xattrs) == 0 {
		return nil
	}
	return xattrs
}
