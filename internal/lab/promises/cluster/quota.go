//go:build linux

package main

import (
	"context"
	"path"

	"forkguard.dev/forkguard/client"
)

// The quota of a crampedArea.
const (
	crampedFiles = 9 // one more than furnish makes
	crampedBytes = 3 * largeText
)

// overQuota ends the description of each call that a quota must refuse. No quota may refuse any other.
const overQuota = " over a quota"

// A usage has all that is in an author's directory, by its path.
type usage map[string]client.Info

// total counts as docs/space.md says: every name, and the bytes of each file once.
func (u usage) total() client.Usage {
	total := client.Usage{Files: int64(len(u))}
	isCounted := map[uint64]bool{}
	for _, info := range u {
		if !info.IsDir() && !isCounted[info.ID] {
			total.Bytes += info.Size
		}
		isCounted[info.ID] = true
	}
	return total
}

// growthBy returns what a write would add.
func (u usage) growthBy(name string, data []byte) client.Usage {
	old, isThere := u[name]
	if isThere {
		return client.Usage{Bytes: int64(len(data)) - old.Size}
	}
	return client.Usage{Bytes: int64(len(data)), Files: 1}
}

func (u usage) list(ctx context.Context, c *client.Client, dir string) error {
	_, entries, err := c.ReadDir(ctx, dir)
	for i := 0; err == nil && i < len(entries); i++ {
		name := path.Join(dir, entries[i].Name)
		u[name] = entries[i]
		if entries[i].IsDir() {
			err = u.list(ctx, c, name)
		}
	}
	return err
}

// overQuota returns that mark if the editor's next change would take her directory past its quota, and otherwise "".
// Nobody else works there meanwhile, and the listing waits for any save that she has given up on.
func (e editor) overQuota(growthOf func(usage) client.Usage) string {
	if e.setting != crampedArea {
		return ""
	}
	u := usage{}
	e.session.call(Op{Kind: Call, What: "list " + e.area}, func(ctx context.Context, _ *Op) error {
		return u.list(client.SettleFirst(ctx), e.session.client, e.area)
	})
	used, growth := u.total(), growthOf(u)
	if growth.Files > 0 && used.Files+growth.Files > crampedFiles || growth.Bytes > 0 && used.Bytes+growth.Bytes > crampedBytes {
		return overQuota
	}
	return ""
}
