// Package links follows saved symlinks. A colleague has chosen where each one leads.
package links

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"forkguard.dev/forkguard/client"
)

// maxFollowed is how many symlinks Linux follows for one path.
const maxFollowed = 40

// A Refusal says why a symlink is not followed.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refusef(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

// A Stat describes what is at a path, and follows no symlink.
type Stat func(ctx context.Context, name string) (client.Info, error)

// Follow returns the path with no symlink in it that name leads to, and what is there. Neither name nor any step
// on the way may leave the directory top. If only the last name is missing, it returns that path with [client.ErrNotExist].
func Follow(ctx context.Context, c *client.Client, stat Stat, top, name string) (string, client.Info, error) {
	outside := top
	if top == "/" {
		outside = "the file system"
	}
	at, rest := top, strings.TrimPrefix(name, top)+"/." // at holds no symlink
	var links []string
	var info client.Info
	var err error
	for isKnown := false; rest != ""; {
		var part string
		part, rest, _ = strings.Cut(rest, "/")
		isLast := strings.Trim(rest, "/") == "."
		if part == "" || part == "." && (isKnown || rest != "") {
			continue
		}
		if part == ".." && at == top {
			return "", info, refusef("%s leads out of %s", name, outside)
		}
		next := path.Join(at, part)
		info, err = stat(ctx, next)
		isKnown = true
		switch {
		case err != nil && !isLast:
			return "", info, err
		case err != nil, info.IsDir(), isLast && info.Mode.Type() != fs.ModeSymlink:
			at = next
		case info.Mode.Type() != fs.ModeSymlink:
			return "", info, &client.Error{Op: "open", Path: name, Kind: client.ErrNotDir}
		case path.IsAbs(info.Target):
			return "", info, refusef("%s leads out of %s, to %s", name, outside, info.Target)
		case len(links) == maxFollowed:
			return "", info, refusef("%s leads through too many symlinks", name)
		default:
			links = append(links, next)
			rest, isKnown = info.Target+"/"+rest, false
		}
	}
	if exposed := checkExposure(ctx, c, links, at); exposed != nil {
		return "", client.Info{}, exposed
	}
	return at, info, err
}

// checkExposure keeps a link's writer from having somebody else fetch what only she may read.
func checkExposure(ctx context.Context, c *client.Client, links []string, target string) error {
	if len(links) == 0 {
		return nil
	}
	rules, err := c.Rules(ctx)
	for _, rule := range rules {
		if rule.Readers == nil {
			continue
		}
		reached := target
		if IsWithin(rule.Path, target) { // All below the target is fetched too.
			reached = rule.Path
		}
		for _, link := range links {
			if client.LeftPrivate(slices.Values([]string{rule.Path}), reached, link) != "" {
				return refusef("%s leads to %s, and %s has readers of its own: name that place yourself", link, target, rule.Path)
			}
		}
	}
	return err
}

// IsWithin reports whether a path is dir, or below it.
func IsWithin(name, dir string) bool { return dir == "/" || strings.HasPrefix(name+"/", dir+"/") }
