package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"mime"
	"path"
	"strings"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/links"
	"forkguard.dev/forkguard/internal/access/transfer"
)

// An entry is the file or directory that a name leads to.
type entry struct {
	client.Info
	name string // as it was asked for
	path string // with no symlink
}

// find follows symlinks. If only the last name is missing, the entry has the path at which it would be.
func (x *exchange) find(name string) (entry, error) {
	if found, isKnown := x.found[name]; isKnown {
		return found, nil
	}
	stat := func(ctx context.Context, name string) (client.Info, error) {
		defer x.patience.Advanced(0)
		info, _, err := x.client.Probe(ctx, name, x.request.Method == "GET")
		return info, err
	}
	found := entry{name: name, path: name}
	var err error
	found.Info, err = stat(x.ctx, name)
	if errors.Is(err, client.ErrNotDir) || err == nil && found.Mode.Type() == fs.ModeSymlink {
		found.path, found.Info, err = links.Follow(x.ctx, x.client, stat, x.top, name)
	}
	if err == nil {
		x.found[name] = found
	}
	return found, err
}

// place returns the path of a name, and follows all symlinks but one that it ends in.
func (x *exchange) place(name string) (string, error) {
	if name == x.top {
		return name, nil
	}
	dir, err := x.find(path.Dir(name))
	return path.Join(dir.path, path.Base(name)), err
}

// isAbsence reports whether an error says no more than that a name leads to nothing that may be served.
func isAbsence(err error) bool {
	return errors.Is(err, client.ErrNotExist) || errors.Is(err, client.ErrNotDir) || errors.As(err, new(links.Refusal))
}

// list leaves out the symlinks that lead to nothing, and the names that no URL can have.
func (x *exchange) list(dir entry) (entries []entry, err error) {
	_, infos, err := x.client.ReadDir(x.ctx, dir.path)
	x.patience.Advanced(0)
	for _, info := range infos {
		if !transfer.IsOneName(info.Name) {
			continue
		}
		child := entry{info, path.Join(dir.name, info.Name), path.Join(dir.path, info.Name)}
		if info.Mode.Type() == fs.ModeSymlink {
			var err error
			if child, err = x.find(child.name); isAbsence(err) || errors.Is(err, client.ErrPermission) {
				continue
			} else if err != nil {
				return nil, err
			}
		}
		x.found[child.name] = child
		entries = append(entries, child)
	}
	return entries, err
}

// etag has a part of the hash, since servers that go back to a backup give out the same versions again.
func (e entry) etag() string { return fmt.Sprintf(`"%x-%x"`, e.Version, e.Tree[:8]) }

// isAmong reports whether the values of an If-Match or an If-None-Match name the entry.
func (e entry) isAmong(values []string, takesWeak bool) bool {
	for tag := range strings.SplitSeq(strings.Join(values, ","), ",") {
		tag = strings.TrimSpace(tag)
		if tag == "*" || tag == e.etag() || takesWeak && tag == "W/"+e.etag() {
			return true
		}
	}
	return false
}

// contentType goes by the name alone. Looking at the bytes would fetch every file of a listing.
func (e entry) contentType() string {
	return cmp.Or(mime.TypeByExtension(path.Ext(e.name)), "application/octet-stream")
}
