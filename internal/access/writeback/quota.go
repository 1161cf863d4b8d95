//go:build linux

package writeback

import (
	"context"
	"path"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// A full quota refuses most of what is queued. To hear that from the servers would take a round trip for each change, while
// other machines wait for the lease. So after the first refusal, one read tells which of the later changes have no room.

// growthOf returns what a change adds to its quotas. found is what its path held, or nil.
func growthOf(action string, found *client.Info, size int64) (growth client.Usage) {
	switch {
	case action == actionRename || action == ActionRemove || action == ActionSetAttr:
	case found == nil:
		growth = client.Usage{Bytes: size, Files: 1}
	default:
		growth.Bytes = size - found.Size
	}
	return growth
}

// withoutRoom returns a function that picks, from tickets in order, those which the quotas of one that was refused will refuse too.
// If the quotas cannot be read it picks none, and the servers are asked about each.
func (q *Queue) withoutRoom(ctx context.Context, refused *Ticket) func(*Ticket) bool {
	quotas, _ := q.client.QuotasAt(ctx, path.Dir(refused.Paths[0]))
	quotas = slices.DeleteFunc(quotas, func(quota client.Quota) bool { return quota.Used == nil })
	created := map[uint64]bool{}
	return func(t *Ticket) bool {
		created[t.after.Inode] = created[t.after.Inode] || t.growth.Files > 0
		// A user's quota counts what that user has created, which is not known of a file that was there.
		counting := slices.DeleteFunc(slices.Clone(quotas), func(quota client.Quota) bool {
			if quota.OfUser() {
				return t.growth.Files == 0 && t.growth.Bytes > 0 && !created[t.after.Inode]
			}
			return !meta.IsWithin(path.Dir(t.Paths[0]), quota.Subject)
		})
		if slices.ContainsFunc(counting, func(quota client.Quota) bool { return exceeds(quota, t.growth) }) {
			return true
		}
		for _, quota := range counting {
			quota.Used.Bytes += t.growth.Bytes
			quota.Used.Files += t.growth.Files
		}
		return false
	}
}

func exceeds(q client.Quota, growth client.Usage) bool {
	over := func(used, more, limit int64) bool { return more > 0 && limit > 0 && more > limit-used }
	return over(q.Used.Bytes, growth.Bytes, q.Limit.Bytes) || over(q.Used.Files, growth.Files, q.Limit.Files)
}
