package cli

import (
	"context"
	"errors"
	"path"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/links"
)

// A path that ends in a slash names a directory, as it does to the kernel. Commands that read follow
// the symlinks in it. Others refuse it unless it is a directory's. Without that slash, only cat and get of a file follow any.

// resolve returns the path in t that an argument names.
func (a *app) resolve(ctx context.Context, c *client.Client, t tree, arg string) (string, error) {
	name := remote(arg)
	if !namesDirectory(arg) || name == "/" {
		return name, nil
	}
	if info, err := t.Stat(ctx, name); err == nil && info.IsDir() {
		return name, nil
	}
	stat := func(ctx context.Context, name string) (client.Info, error) {
		defer a.dog.feed()
		return t.Stat(ctx, name)
	}
	at, info, err := links.Follow(ctx, c, stat, "/", name+"/")
	if err == nil && !info.IsDir() {
		err = &client.Error{Op: "open", Path: name + "/", Kind: client.ErrNotDir}
	}
	return at, err
}

// openFile returns the file at a path in t, and that path. It follows the symlinks among the directories above, as [app.resolve] does.
func (a *app) openFile(ctx context.Context, c *client.Client, t tree, name string) (*client.File, string, error) {
	file, err := t.OpenFile(ctx, name)
	if !errors.Is(err, client.ErrNotDir) {
		return file, name, err
	}
	dir, unresolved := a.resolve(ctx, c, t, path.Dir(name)+"/")
	if errors.Is(unresolved, client.ErrNotDir) {
		return nil, name, err
	} else if unresolved != nil {
		return nil, name, unresolved
	}
	name = path.Join(dir, path.Base(name))
	file, err = t.OpenFile(ctx, name)
	return file, name, err
}

var isWithin = links.IsWithin

// viewOf returns the view that --at names, and the path in it that an argument does.
func (a *app) viewOf(ctx context.Context, c *client.Client, arg string) (*client.View, string, error) {
	covered := remote(arg)
	for {
		v, err := a.view(ctx, c, a.at, covered)
		if err != nil {
			return nil, "", err
		}
		name, err := a.resolve(ctx, c, v, arg)
		if err != nil || a.at != "" || isWithin(name, covered) {
			return v, name, err
		}
		for !isWithin(name, covered) { // the view must have waited for protected directories there too
			covered = path.Dir(covered)
		}
	}
}

// treeOf is viewOf for a single read, which needs no view of the present.
func (a *app) treeOf(ctx context.Context, c *client.Client, arg string) (tree, string, error) {
	t, err := a.tree(ctx, c)
	if err != nil {
		return nil, "", err
	}
	name, err := a.resolve(ctx, c, t, arg)
	return t, name, err
}

// checkSlashes fails if an argument ends in a slash, and something other than a directory has that name.
func checkSlashes(ctx context.Context, c *client.Client, args ...string) error {
	for _, arg := range args {
		if !namesDirectory(arg) || remote(arg) == "/" {
			continue
		}
		// Any error is left to the command, which may be about something that is gone.
		if info, err := c.Stat(ctx, remote(arg)); err == nil && !info.IsDir() {
			return &client.Error{Op: "open", Path: remote(arg) + "/", Kind: client.ErrNotDir}
		}
	}
	return nil
}
