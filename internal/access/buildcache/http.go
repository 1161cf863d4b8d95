package buildcache

import (
	"context"
	"errors"
	"fmt"
	"html"
	"io"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"forkguard.dev/forkguard/client"
)

// ServeHTTP serves the remote cache protocol that Bazel, ccache and Gradle share,
// and as much of WebDAV as sccache needs. A request's path is the key.
func (s *Store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if slices.Contains(strings.Split(r.URL.Path, "/"), "..") {
		respond(w, r, fmt.Errorf("%w: it holds \"..\"", ErrBadKey))
		return
	}
	key := strings.TrimPrefix(path.Clean("/"+r.URL.Path), "/")
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		s.serveGet(w, r, key)
	case http.MethodPut:
		s.servePut(w, r, key)
	case http.MethodDelete:
		respond(w, r, s.Delete(r.Context(), key))
	case "MKCOL": // keys need no directories
		w.WriteHeader(http.StatusCreated)
	case "PROPFIND":
		s.serveProperties(w, r, key)
	default:
		w.Header().Set("Allow", "GET, HEAD, PUT, DELETE, MKCOL, PROPFIND")
		http.Error(w, "A build cache does not take that method.", http.StatusMethodNotAllowed)
	}
}

func (s *Store) serveGet(w http.ResponseWriter, r *http.Request, key string) {
	if key == "" {
		fmt.Fprintln(w, "This is a Forkguard build cache.")
		return
	}
	body := &countingWriter{Writer: w}
	err := s.Get(r.Context(), key, func(e Entry) io.Writer {
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.FormatInt(e.Size, 10))
		if r.Method == http.MethodHead {
			return nil
		}
		return body
	})
	if err != nil && body.count > 0 {
		panic(http.ErrAbortHandler) // the tool must not take a part for the whole
	}
	if err != nil {
		respond(w, r, err)
	}
}

type countingWriter struct {
	io.Writer
	count int
}

func (w *countingWriter) Write(p []byte) (int, error) {
	w.count += len(p)
	return w.Writer.Write(p)
}

func (s *Store) servePut(w http.ResponseWriter, r *http.Request, key string) {
	if r.Header.Get("Content-Range") != "" {
		http.Error(w, "An entry must be sent whole.", http.StatusBadRequest)
		return
	}
	// Tools that exit as soon as they have sent an entry still mean it to be stored.
	err := s.put(context.WithoutCancel(r.Context()), key, r.Body, r.ContentLength)
	if err != nil && r.Header.Get("Expect") == "" && !errors.Is(err, ErrTooLarge) {
		io.Copy(io.Discard, r.Body) // or the tool would see a broken pipe, and not the answer
	}
	respond(w, r, err)
}

const properties = `<?xml version="1.0" encoding="utf-8"?>
<D:multistatus xmlns:D="DAV:"><D:response><D:href>%s</D:href><D:propstat><D:prop>
<D:displayname></D:displayname><D:getcontenttype>application/octet-stream</D:getcontenttype>
<D:resourcetype>%s</D:resourcetype><D:getcontentlength>%d</D:getcontentlength><D:getlastmodified>%s</D:getlastmodified>
</D:prop><D:status>HTTP/1.1 200 OK</D:status></D:propstat></D:response></D:multistatus>
`

// serveProperties shows every path that ends in a slash as an empty directory.
func (s *Store) serveProperties(w http.ResponseWriter, r *http.Request, key string) {
	entry := Entry{Written: time.Now()}
	kind := "<D:collection/>"
	if key != "" && !strings.HasSuffix(r.URL.Path, "/") {
		kind = ""
		err := s.Get(r.Context(), key, func(e Entry) io.Writer {
			entry = e
			return nil
		})
		if err != nil {
			respond(w, r, err)
			return
		}
	}
	w.Header().Set("Content-Type", "application/xml; charset=utf-8")
	w.WriteHeader(http.StatusMultiStatus)
	fmt.Fprintf(w, properties, html.EscapeString(r.RequestURI), kind, entry.Size, entry.Written.UTC().Format(http.TimeFormat))
}

func respond(w http.ResponseWriter, r *http.Request, err error) {
	if err != nil {
		http.Error(w, err.Error(), statusOf(r, err))
	}
}

func statusOf(r *http.Request, err error) int {
	writes := r.Method == http.MethodPut || r.Method == http.MethodDelete
	silent := errors.Is(err, client.ErrNoAnswer)
	switch {
	case errors.Is(err, client.ErrTampering):
		return http.StatusBadGateway
	case errors.Is(err, ErrBadKey), errors.Is(err, ErrBrokenUpload), errors.Is(err, ErrWrongHash):
		return http.StatusBadRequest
	case errors.Is(err, client.ErrNotExist), silent && !writes && !errors.Is(err, errPromiseDelayed):
		return http.StatusNotFound
	case writes && isBuildTool(r) && (silent || errors.Is(err, errReadOnly)):
		return http.StatusAccepted
	case silent:
		return http.StatusServiceUnavailable
	case errors.Is(err, client.ErrPermission), errors.Is(err, client.ErrNotEnrolled):
		return http.StatusForbidden
	case errors.Is(err, ErrTooLarge):
		return http.StatusRequestEntityTooLarge
	case errors.Is(err, client.ErrOverQuota) && isBuildTool(r):
		return http.StatusAccepted
	case errors.Is(err, client.ErrNoSpace), errors.Is(err, client.ErrOverQuota):
		return http.StatusInsufficientStorage
	}
	return http.StatusInternalServerError
}

// isBuildTool reports whether a request is from a tool that would take a refused
// upload for a broken cache, and warn of it or stop reading. To such a tool, an
// entry that was dropped is like one that was evicted. Others are told the truth.
func isBuildTool(r *http.Request) bool {
	name, _, _ := strings.Cut(strings.ToLower(r.UserAgent()), "/")
	return name == "bazel" || name == "ccache" || name == "gradle"
}
