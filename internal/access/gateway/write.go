package gateway

import (
	"errors"
	"io"
	"net/http"
	"strings"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/links"
	"forkguard.dev/forkguard/internal/access/transfer"
)

var errTopStays = refusal{http.StatusForbidden, "the gateway's own directory stays"}

// made returns the answer to a request that has put something at a name.
func made(wasThere bool) *heldAnswer {
	if wasThere {
		return newAnswer(http.StatusNoContent)
	}
	return newAnswer(http.StatusCreated)
}

func (x *exchange) put(w http.ResponseWriter, name string) error {
	r := x.request
	switch encoding := r.Header.Get("Content-Encoding"); {
	case r.Header.Get("Content-Range") != "":
		return refusal{http.StatusBadRequest, "a PUT takes a whole file"}
	case encoding != "" && !strings.EqualFold(encoding, "identity"):
		return refusal{http.StatusUnsupportedMediaType, "a PUT takes the file's own bytes, with no Content-Encoding"}
	case strings.HasSuffix(r.URL.Path, "/"):
		return client.ErrIsDir
	}
	var content *client.Content
	write := func([]lock) (update, error) {
		target, isThere, err := x.findOrPlace(name)
		switch {
		case err != nil:
			return update{}, err
		case target.IsDir():
			return update{}, client.ErrIsDir
		}
		u := update{touches: []touch{{target, !isThere}}, answer: made(isThere)}
		if content != nil {
			u.changes = []client.Change{client.Write(target.path, content, client.Attr{})}
			u.written = new(target.WithContent(content))
		}
		return u, nil
	}
	trial, err := x.judge(name, x.locks.all(), write) // or the body might be uploaded for nothing
	if err != nil {
		return err
	}
	name = trial.touches[0].path // The bytes are encrypted for this place, wherever a symlink leads by the time they have come.
	if err := x.client.MayWrite(x.ctx, name); err != nil {
		return err
	}
	if content, err = transfer.Upload(x.ctx, x.client, name, "the body", strictBody{r.Body}, x.patience); err != nil {
		return err
	}
	return x.change(w, name, write)
}

// A strictBody keeps a body that was cut short from passing for a short one.
type strictBody struct{ body io.Reader }

func (b strictBody) Read(p []byte) (int, error) {
	n, err := b.body.Read(p)
	if err != nil && err != io.EOF {
		err = refusal{http.StatusBadRequest, "the body is not whole: " + err.Error()}
	}
	return n, err
}

func (x *exchange) mkcol(w http.ResponseWriter, name string) error {
	if len(x.body) > 0 {
		return refusal{http.StatusUnsupportedMediaType, "a MKCOL takes no body"}
	}
	return x.change(w, name, func([]lock) (update, error) {
		target, isThere, err := x.findItself(name)
		if isThere {
			err = client.ErrExist
		}
		return update{changes: []client.Change{client.Mkdir(target.path, client.Attr{})}, touches: []touch{{target, true}}, answer: made(false)}, err
	})
}

func (x *exchange) delete(w http.ResponseWriter, name string) error {
	if name == x.top {
		return errTopStays
	}
	return x.change(w, name, func([]lock) (update, error) {
		target, err := x.findSource(name)
		return update{
			changes: []client.Change{client.RemoveAll(target.path)}, touches: []touch{{target, true}},
			maySplit: true, emptied: target.path, answer: made(true),
		}, err
	})
}

// findSource is findItself for what must be there.
func (x *exchange) findSource(name string) (entry, error) {
	source, isThere, err := x.findItself(name)
	if err == nil && !isThere {
		err = client.ErrNotExist
	}
	return source, asNotFound(err)
}

// asNotFound tells a missing source from a destination's missing directory.
func asNotFound(err error) error {
	if isAny(err, client.ErrNotExist, client.ErrNotDir) {
		return refusal{http.StatusNotFound, err.Error()}
	}
	return err
}

// findDestination returns the entry that a MOVE or a COPY makes or replaces. None of the sources may be within it.
func (x *exchange) findDestination(sources ...string) (target entry, isThere bool, err error) {
	name, err := x.nameOfURL(x.request.Header.Get("Destination"))
	if err != nil {
		return entry{}, false, err
	}
	mayOverwrite, err := x.mayOverwrite()
	if err != nil {
		return entry{}, false, err
	}
	if target, isThere, err = x.findItself(name); err != nil {
		return entry{}, false, err
	}
	if target.path == x.top {
		return entry{}, false, errTopStays
	}
	for _, source := range sources {
		if source != "" && links.IsWithin(source, target.path) {
			return entry{}, false, refusal{http.StatusForbidden, "that would replace its own source"}
		}
	}
	if isThere && !mayOverwrite {
		return entry{}, false, refusal{http.StatusPreconditionFailed, "the destination exists"}
	}
	return target, isThere, nil
}

func (x *exchange) move(w http.ResponseWriter, name string) error {
	if name == x.top {
		return errTopStays
	}
	if isDeep, err := x.isDeep(); !isDeep || err != nil {
		return refusal{http.StatusBadRequest, "a MOVE takes all that is below"}
	}
	return x.change(w, name, func([]lock) (update, error) {
		source, err := x.findSource(name)
		if err != nil {
			return update{}, err
		}
		followed, err := x.find(name)
		if isAbsence(err) || errors.Is(err, client.ErrPermission) {
			followed.path = ""
		} else if err != nil {
			return update{}, err
		}
		target, isThere, err := x.findDestination(source.path, followed.path)
		if err != nil {
			return update{}, err
		}
		u := update{touches: []touch{{source, true}, {target, true}}, emptied: source.path, replaced: target.path, answer: made(isThere)}
		if isThere {
			u.changes = append(u.changes, client.RemoveAll(target.path))
		}
		u.changes = append(u.changes, client.RenameNoReplace(source.path, target.path))
		return u, nil
	})
}

func (x *exchange) copy(w http.ResponseWriter, name string) error {
	isDeep, err := x.isDeep()
	if err != nil {
		return err
	}
	return x.change(w, name, func([]lock) (update, error) {
		source, err := x.find(name)
		if err != nil {
			return update{}, asNotFound(err)
		}
		target, isThere, err := x.findDestination(source.path)
		if err != nil {
			return update{}, err
		}
		unchanged, copies := client.Check(source.path).IfVersion(source.Version), []client.Change{client.Recreate(target.path, source.Info)}
		if source.IsDir() && isDeep {
			unchanged = client.Check(source.path).IfTree(source.Tree)
			if copies, err = transfer.Copy(x.ctx, x.client, source.path, target.path, x.patience); err != nil {
				return update{}, asNotFound(err)
			}
		}
		copies[0] = copies[0].IfAbsent()
		u := update{touches: []touch{{target, true}}, maySplit: !isThere, replaced: target.path, answer: made(isThere)}
		if len(copies) < client.MaxChanges { // or else it is not atomic anyway
			u.changes = append(u.changes, unchanged)
		}
		if isThere {
			u.changes = append(u.changes, client.RemoveAll(target.path))
		}
		u.changes = append(u.changes, copies...)
		return u, nil
	})
}
