package cli

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"forkguard.dev/forkguard/client"
)

// A path that ends in a slash names a directory, as it does to the kernel. Commands that read follow
// the symlinks in it. Others refuse it unless it is a directory's. Without that slash none is followed.

// maxFollowed is how many symlinks Linux follows for one path.
const maxFollowed = 40

// resolve returns the path in t that an argument names.
func (a *app) resolve(ctx context.Context, c *client.Client, t tree, arg string) (string, error) {
	name := remote(arg)
	if !namesDirectory(arg) || name == "/" {
		return name, nil
	}
	if info, err := t.Stat(ctx, name); err == nil && info.IsDir() {
		return name, nil
	}
	at, rest := "/", name // at holds no symlink
	var links []string
	for rest != "" {
		var part string
		part, rest, _ = strings.Cut(rest, "/")
		next := path.Join(at, part)
		if part == ".." && at == "/" {
			return "", fmt.Errorf("%s/ leads out of the file system", name)
		}
		info, err := t.Stat(ctx, next)
		a.dog.feed()
		switch {
		case err != nil:
			return "", err
		case info.IsDir():
			at = next
		case info.Mode.Type() != fs.ModeSymlink:
			return "", &client.Error{Op: "open", Path: name + "/", Kind: client.ErrNotDir}
		case path.IsAbs(info.Target):
			return "", fmt.Errorf("%s/ leads out of the file system, to %s", name, info.Target)
		case len(links) == maxFollowed:
			return "", fmt.Errorf("%s/ leads through too many symlinks", name)
		default:
			links = append(links, next)
			rest = info.Target + "/" + rest
		}
	}
	return at, checkExposure(ctx, c, links, at)
}

// checkExposure keeps a link's writer from having somebody else fetch what only she may read.
func checkExposure(ctx context.Context, c *client.Client, links []string, target string) error {
	rules, err := c.Rules(ctx)
	for _, rule := range rules {
		isReached := rule.Readers != nil && (isWithin(target, rule.Path) || isWithin(rule.Path, target))
		for _, link := range links {
			if isReached && !isWithin(link, rule.Path) {
				return fmt.Errorf("%s leads to %s, and %s has readers of its own: name that place yourself", link, target, rule.Path)
			}
		}
	}
	return err
}

func isWithin(name, dir string) bool { return dir == "/" || strings.HasPrefix(name+"/", dir+"/") }

// viewOf returns the view that --at names, and the path in it that an argument does.
func (a *app) viewOf(ctx context.Context, c *client.Client, arg string) (*client.View, string, error) {
	covered := remote(arg)
	for {
		v, err := view(ctx, c, a.at, covered)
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
