package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/links"
	"forkguard.dev/forkguard/internal/access/transfer"
)

// A refusal is an error with a status of its own.
type refusal struct {
	status int
	reason string
}

func (r refusal) Error() string { return r.reason }

func isAny(err error, kinds ...error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

func (x *exchange) refuse(w http.ResponseWriter, err error) {
	status := x.statusOf(err)
	text := err.Error()
	if status == http.StatusGatewayTimeout {
		text = fmt.Sprintf("no answer from the servers within %v", x.Patience)
	}
	switch {
	case x.saved == whole:
		text += "; the change is saved, but not confirmed"
	case x.saved == perhapsPart:
		text += "; some of the change may be saved"
	case errors.Is(err, client.ErrMayApply):
		text += "; the change may still be saved"
	}
	if status >= http.StatusInternalServerError {
		x.warn(errors.New(text))
	}
	for _, name := range []string{"ETag", "Last-Modified", "Content-Range"} {
		w.Header().Del(name)
	}
	http.Error(w, text, status)
}

func (x *exchange) warn(err error) {
	if x.Warn != nil && x.request.Context().Err() == nil {
		x.Warn(fmt.Errorf("%s %s: %w", x.request.Method, x.name(x.request.URL.Path), err))
	}
}

func (x *exchange) statusOf(err error) int {
	is := func(kinds ...error) bool { return isAny(err, kinds...) }
	method := x.request.Method
	makes := slices.Contains([]string{"PUT", "MKCOL", "COPY", "MOVE", "LOCK"}, method)
	if refused, ok := errors.AsType[refusal](err); ok {
		return refused.status
	}
	switch {
	case is(client.ErrTampering):
		return http.StatusBadGateway
	case is(client.ErrNoAnswer, context.Canceled, x.ctx.Err(), context.Cause(x.ctx)):
		return http.StatusGatewayTimeout
	case is(client.ErrNoSpace, client.ErrOverQuota):
		return http.StatusInsufficientStorage
	case is(client.ErrIsDir), is(client.ErrExist) && method == "MKCOL":
		return http.StatusMethodNotAllowed
	case is(client.ErrConflict, client.ErrExist):
		return http.StatusPreconditionFailed
	case is(client.ErrNotExist, client.ErrNotDir) && makes, is(client.ErrNotEmpty):
		return http.StatusConflict
	case is(client.ErrNotExist, client.ErrNotDir):
		return http.StatusNotFound
	case is(client.ErrPurged, client.ErrExpired):
		return http.StatusGone
	case is(client.ErrLocked):
		return http.StatusLocked
	case is(client.ErrPermission, client.ErrPinned, client.ErrCrossZone, client.ErrNotEnrolled, transfer.ErrPrivate), errors.As(err, new(links.Refusal)):
		return http.StatusForbidden
	case is(fs.ErrInvalid, client.ErrNameTooLong):
		return http.StatusBadRequest
	}
	return http.StatusBadGateway
}
