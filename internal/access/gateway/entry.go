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

// A sight is what was at a path.
type sight struct {
	info client.Info
	err  error
}

func (s sight) isLike(other sight) bool {
	return s.info.Version == other.info.Version && s.info.Tree == other.info.Tree && (s.err == nil) == (other.err == nil)
}

// forget has the exchange look anew.
func (x *exchange) forget() { x.found, x.sights = map[string]entry{}, map[string]sight{} }

// stat looks at each path once, so that a request's conditions and its plan agree on what is there.
func (x *exchange) stat(ctx context.Context, at string) (client.Info, error) {
	s, isKnown := x.sights[at]
	if !isKnown {
		s.info, _, s.err = x.client.Probe(ctx, at, x.request.Method == "GET")
		x.sights[at] = s
		x.patience.Advanced(0)
	}
	return s.info, s.err
}

// find follows symlinks. If only the last name is missing, the entry has the path at which it would be.
func (x *exchange) find(name string) (entry, error) {
	if found, isKnown := x.found[name]; isKnown {
		return found, nil
	}
	found := entry{name: name, path: name}
	var err error
	found.Info, err = x.stat(x.ctx, name)
	if errors.Is(err, client.ErrNotDir) || err == nil && found.Mode.Type() == fs.ModeSymlink {
		found.path, found.Info, err = links.Follow(x.ctx, x.client, x.stat, x.top, name)
	}
	if err == nil {
		x.found[name] = found
	}
	return found, err
}

// findOrPlace is find for a name that may be new.
func (x *exchange) findOrPlace(name string) (found entry, isThere bool, err error) {
	found, err = x.find(name)
	if errors.Is(err, client.ErrNotExist) && found.path != "" {
		return entry{name: name, path: found.path}, false, nil
	}
	return found, err == nil, err
}

// findItself is findOrPlace that does not follow a symlink which the name ends in.
func (x *exchange) findItself(name string) (found entry, isThere bool, err error) {
	found = entry{name: name, path: name}
	if name != x.top {
		dir, err := x.find(path.Dir(name))
		if err != nil {
			return entry{}, false, err
		}
		found.path = path.Join(dir.path, path.Base(name))
	}
	if found.Info, err = x.stat(x.ctx, found.path); errors.Is(err, client.ErrNotExist) {
		return found, false, nil
	}
	return found, err == nil, err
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
