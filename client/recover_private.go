package client

import (
	"context"
	"path"
	"slices"
)

// keepPrivate has each change wait, when it is saved again, for the readers that its file had got by the end
// of the history that was cut off. Its directory may have been made private only after the change.
func (c *Client) keepPrivate(ctx context.Context, next *Client, list []CutOff) {
	moved := lastNames{}
	for i, x := range slices.Backward(list) {
		last := moved.of(x.target())
		list[i].change.zoneDepth = max(x.change.zoneDepth, uint16(c.lastZoneDepth(ctx, next, last)))
		if x.Op == "rename" {
			delete(moved, x.To)
			moved[x.Path] = last
		}
	}
}

// lastZoneDepth returns the depth of the zone that a path is in, by the last policy that c has seen.
// c may have had no time to fetch that policy's keys, so next's tags count too. Either may fail part of the way.
func (c *Client) lastZoneDepth(ctx context.Context, next *Client, name string) int {
	known := c.device.KnownPolicy()
	before, _ := c.keys.locate(ctx, known, name)
	now, err := next.keys.locate(ctx, next.device.KnownPolicy(), name)
	dir := now.tags
	if err == nil && len(dir) > 0 {
		dir = dir[:len(dir)-1]
	}
	return max(before.depth, len(known.Zone(dir).Path))
}

// lastNames gives, for each path that is renamed later, where it ends up.
type lastNames map[string]string

func (moved lastNames) of(name string) string {
	for dir := name; len(dir) > 1; dir = path.Dir(dir) {
		if to, isMoved := moved[dir]; isMoved {
			return to + name[len(dir):]
		}
	}
	return name
}
