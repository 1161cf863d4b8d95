package client

import (
	"context"

	"forkguard.dev/forkguard/internal/task/quota"
)

// Usage is an amount of storage. Bytes adds up the sizes of files and symlinks, each once however
// many names it has. Files counts names, of directories too. Old versions do not count.
type Usage struct {
	Bytes int64 `json:"bytes"`
	Files int64 `json:"files"`
}

// TreeUsage is what is inside a directory, at any depth.
type TreeUsage struct {
	Usage
	// ByUser divides it among those who created the entries, or whose tokens did.
	ByUser map[string]Usage `json:"users"`
	// ByDir has what is inside each subdirectory, by its name.
	ByDir map[string]Usage `json:"directories"`
}

// Usage counts what is inside a directory at one moment, as a quota would. It lists the whole tree.
// The usage of a file is its own.
func (c *Client) Usage(ctx context.Context, path string) (TreeUsage, error) {
	v, err := c.ViewOf(ctx, path)
	if err != nil {
		return TreeUsage{}, err
	}
	return v.Usage(ctx, path)
}

func (v *View) Usage(ctx context.Context, path string) (TreeUsage, error) {
	tree, err := quota.Count(ctx, taskClient{v.client}, taskView{v}, path)
	if err != nil {
		return TreeUsage{}, fail("count", path, err)
	}
	return TreeUsage{Usage(tree.Total), publicUsages(tree.ByUser), publicUsages(tree.ByDir)}, nil
}

func publicUsages(byName map[string]quota.Amount) map[string]Usage {
	public := make(map[string]Usage, len(byName))
	for name, u := range byName {
		public[name] = Usage(u)
	}
	return public
}
