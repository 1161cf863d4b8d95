//go:build linux

package mount

import (
	"context"
	"iter"
	"path"

	"forkguard.dev/forkguard/client"
)

// listVisible lists a directory, or only the ways to a token's directories if a job may see no more of it.
func (f *fileSystem) listVisible(ctx context.Context, dir string, each func(client.Info) bool) (client.Info, error) {
	way := f.client.WayThrough(dir)
	if way == nil {
		return f.source().list(ctx, dir, each)
	}
	source := f.source()
	stat := func(at string) (client.Info, error) { return source.stat(ctx, at, false) }
	for info, err := range listWay(dir, way, stat) {
		if err != nil {
			return client.Info{}, err
		}
		if !each(info) {
			break
		}
	}
	return stat(dir)
}

// listWay yields those of some names in a directory that exist.
func listWay(dir string, way []string, stat func(string) (client.Info, error)) iter.Seq2[client.Info, error] {
	return func(yield func(client.Info, error) bool) {
		for _, name := range way {
			info, err := stat(path.Join(dir, name))
			if !isMissing(err) && !yield(info, err) {
				return
			}
		}
	}
}
