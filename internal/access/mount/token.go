//go:build linux

package mount

import (
	"context"
	"path"

	"forkguard.dev/forkguard/client"
)

// listVisible lists a directory, or only the ways to a token's directories if a job may see no more of it.
func (f *fileSystem) listVisible(ctx context.Context, dir string, each func(client.Info) bool) (client.Info, error) {
	way := f.client.WayThrough(dir)
	if way == nil {
		return f.source().list(ctx, dir, each)
	}
	for _, name := range way {
		info, err := f.client.Stat(ctx, path.Join(dir, name))
		if err != nil && !isMissing(err) {
			return client.Info{}, err
		}
		if err == nil && !each(info) {
			break
		}
	}
	return f.client.Stat(ctx, dir)
}
