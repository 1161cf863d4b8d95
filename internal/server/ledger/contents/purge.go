package contents

import "forkguard.dev/forkguard/internal/core/format"

// unlessPurged leaves out the versions that an administrator has purged. So nothing
// counts or copies their blocks, and those that no other version has are garbage.
func (l *Lister) unlessPurged(visit ContentFunc) ContentFunc {
	return func(root format.Hash, levels uint8) error {
		if l.history.Tip().State.Policy.IsPurged(root) {
			return nil
		}
		return visit(root, levels)
	}
}
