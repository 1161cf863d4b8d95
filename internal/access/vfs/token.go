//go:build linux

package vfs

import (
	"context"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/source"
)

// listVisible lists a directory, or only the ways to a token's directories if a job may see no more of it.
func (rd *reader) listVisible(ctx context.Context, tree source.Tree, dir string, each func(client.Info) bool) (client.Info, error) {
	way := rd.client.WayThrough(dir)
	if way == nil {
		return tree.List(ctx, dir, each)
	}
	stat := func(at string) (client.Info, error) { return tree.Stat(ctx, at, false) }
	for info, err := range source.ListWay(dir, way, stat) {
		if err != nil {
			return client.Info{}, err
		}
		if !each(info) {
			break
		}
	}
	return stat(dir)
}
