package epoch

import (
	"iter"

	"forkguard.dev/forkguard/internal/core/format"
)

// WrittenIn yields the contents with blocks that some structures have saved.
func WrittenIn(counted []format.Counted) iter.Seq[*format.Content] {
	return func(yield func(*format.Content) bool) {
		for i := range counted {
			changes := counted[i].Structure.Update.Changes
			for j := 0; j < len(changes) && counted[i].Result.Status == format.OK; j++ {
				n := &changes[j].Content
				if counted[i].Result == format.KeepsScratch {
					n = new(*n)
					n.Scratch = false
				}
				if n.Levels > 0 && !yield(n) {
					return
				}
			}
		}
	}
}

// Removals yields the paths that a structure removed, moved away, moved something onto or gave
// a further name. What was there may leave no trace in the state, so they have an index.
func Removals(n *format.Counted) iter.Seq[format.Path] {
	return func(yield func(format.Path) bool) {
		if n.Result.Status != format.OK {
			return
		}
		for i := range n.Structure.Update.Changes {
			c := &n.Structure.Update.Changes[i]
			if c.Action < format.Rename || c.Action == format.Check || c.Action == format.Reencrypt {
				continue
			}
			if !yield(c.Path) || c.Action.Moves() && !yield(c.To) {
				return
			}
		}
	}
}

// RemovalTag names a path in the index of removals.
func RemovalTag(path format.Path) format.Tag {
	h := format.SumOf(format.DomainRecord, &path)
	return format.Tag(h[:16])
}
