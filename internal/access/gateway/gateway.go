// Package gateway serves a directory over HTTP and WebDAV, to programs that know nothing of Forkguard.
//
//   - Every byte comes from the client, so it is fresh and verified. An answer that cannot be finished breaks its connection (get.go).
//   - Nothing outside the directory is read or changed, wherever its symlinks lead.
//   - Package webdav parses a request and checks its locks. What it asks to be changed is only collected (files.go),
//     and is saved under the request's conditions before any of the answer is sent.
package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/webdav"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/links"
	"forkguard.dev/forkguard/internal/access/transfer"
)

// Options say what a gateway may do.
type Options struct {
	Writable bool
	// Patience is how long a request waits for silent servers.
	Patience time.Duration
	// Warn, unless nil, is told of each request that has failed for no fault of its own.
	Warn func(error)
	// Before, unless nil, is called before a request looks at the tree, and can fail it.
	Before func(ctx context.Context, removes bool) error
}

// A Gateway serves one directory. It admits every request, so it needs a guard such as package localhttp.
type Gateway struct {
	Options
	client *client.Client
	top    string
	locks  checkedLocks
}

// New returns a gateway for the directory top, whose path has no symlink.
func New(c *client.Client, top string, options Options) *Gateway {
	return &Gateway{Options: options, client: c, top: top, locks: checkedLocks{LockSystem: webdav.NewMemLS()}}
}

var (
	readMethods  = []string{"GET", "HEAD", "OPTIONS", "PROPFIND"}
	writeMethods = []string{"PUT", "DELETE", "MKCOL", "COPY", "MOVE", "PROPPATCH", "LOCK", "UNLOCK"}
)

// maxXML bounds the body of any request but a PUT.
const maxXML = 1 << 20

// Serve answers a request. Its path starts with prefix, which stands for the directory.
func (g *Gateway) Serve(w http.ResponseWriter, r *http.Request, prefix string) {
	x := &exchange{Gateway: g, request: r, prefix: prefix, found: map[string]entry{}}
	x.ctx, x.patience = newPatience(r.Context(), g.Patience)
	defer x.patience.end()
	w.Header().Set("Cache-Control", "no-cache")
	name := x.name(r.URL.Path)
	var err error
	switch isWrite := slices.Contains(writeMethods, r.Method); {
	case !isWrite && !slices.Contains(readMethods, r.Method), isWrite && !g.Writable:
		w.Header().Set("Allow", g.allowed())
		err = refusal{http.StatusMethodNotAllowed, "this gateway takes only " + g.allowed()}
	case r.Method == "OPTIONS" && !g.Writable:
		w.Header().Set("Allow", g.allowed())
		w.Header().Set("DAV", "1") // With no locks, a file manager knows that it cannot write.
	default:
		err = x.answer(w, name)
	}
	if err != nil {
		x.refuse(w, err)
	}
}

func (x *exchange) answer(w http.ResponseWriter, name string) error {
	method := x.request.Method
	if x.Before != nil {
		if err := x.Before(x.ctx, method == "DELETE" || method == "MOVE" || method == "COPY"); err != nil { // A COPY removes its destination.
			return err
		}
	}
	if method == "GET" || method == "HEAD" {
		return x.get(w, name)
	}
	return x.dav(w, name)
}

func (g *Gateway) allowed() string {
	if g.Writable {
		return strings.Join(slices.Concat(readMethods, writeMethods), ", ")
	}
	return strings.Join(readMethods, ", ")
}

// An exchange is one request and its answer.
type exchange struct {
	*Gateway
	ctx      context.Context
	patience *patience
	request  *http.Request
	prefix   string

	found     map[string]entry // by name
	failure   error            // the first that package webdav may have hidden
	changes   []client.Change
	isOneStep bool         // no part of the changes may be saved without the rest
	written   *client.Info // by a PUT, in the last of the changes
}

// name returns the path that a URL's stands for. It may have symlinks, but no "..".
func (x *exchange) name(urlPath string) string {
	return x.inside(strings.TrimPrefix(urlPath, x.prefix))
}

func (x *exchange) inside(relative string) string { return path.Join(x.top, path.Clean("/"+relative)) }

// A refusal is an error with a status of its own.
type refusal struct {
	status int
	reason string
}

func (r refusal) Error() string { return r.reason }

var errCondition = refusal{http.StatusPreconditionFailed, "the file is not as the request's condition says"}

func (x *exchange) dav(w http.ResponseWriter, name string) error {
	r := x.request
	if err := x.checkRequest(name); err != nil {
		return err
	}
	if r.Method == "PUT" {
		r.Body = strictBody{r.Body}
	} else {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxXML))
		if err = cmp.Or(err, checkNamespaces(body)); err != nil {
			return refusal{http.StatusBadRequest, err.Error()}
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
	if r.Method == "MOVE" && r.Header.Get("Overwrite") == "" { // Package webdav has the wrong default.
		r.Header.Set("Overwrite", "T")
	}
	var locks webdav.LockSystem = &x.locks
	if r.Method == "LOCK" || r.Method == "UNLOCK" {
		locks = x.locks.LockSystem
	}
	answer := &heldAnswer{header: http.Header{}}
	(&webdav.Handler{Prefix: x.prefix, FileSystem: files{x}, LockSystem: locks}).ServeHTTP(answer, r)
	err := x.failure
	if err == nil && answer.status < 300 {
		err = x.save(answer.header)
	}
	if err != nil {
		if token := strings.Trim(answer.header.Get("Lock-Token"), "<>"); token != "" {
			x.locks.Unlock(time.Now(), token)
		}
		return err
	}
	maps.Copy(w.Header(), answer.header)
	w.WriteHeader(cmp.Or(answer.status, http.StatusOK))
	w.Write(answer.body.Bytes())
	return nil
}

// checkNamespaces refuses a prefix that stands for nothing, which XML forbids. Other faults are for package webdav to find.
func checkNamespaces(body []byte) error {
	for decoder := xml.NewDecoder(bytes.NewReader(body)); ; {
		token, err := decoder.RawToken()
		if err != nil {
			return nil
		}
		start, _ := token.(xml.StartElement)
		for _, attr := range start.Attr {
			if attr.Name.Space == "xmlns" && attr.Value == "" {
				return fmt.Errorf("the XML prefix %q has an empty namespace", attr.Name.Local)
			}
		}
	}
}

// checkRequest refuses what package webdav would get wrong, and begins the update with the request's conditions.
func (x *exchange) checkRequest(name string) error {
	r := x.request
	depth := r.Header.Get("Depth")
	destination, _ := url.Parse(r.Header.Get("Destination"))
	replacesTop := destination != nil && destination.Path != "" && x.name(destination.Path) == x.top
	switch {
	case r.Method == "PROPFIND" && depth != "0" && depth != "1":
		if found, err := x.find(name); err == nil && found.IsDir() { // Symlinks could make it endless.
			return refusal{http.StatusForbidden, "a directory is listed only with Depth: 0 or Depth: 1"}
		}
	case r.Method == "PUT" && r.Header.Get("Content-Range") != "":
		return refusal{http.StatusBadRequest, "a PUT takes a whole file"}
	case r.Method == "PUT" && strings.HasSuffix(r.URL.Path, "/"):
		return client.ErrIsDir
	case replacesTop, name == x.top && (r.Method == "DELETE" || r.Method == "MOVE"):
		return refusal{http.StatusForbidden, "the gateway's own directory stays"}
	}
	if slices.Contains(readMethods, r.Method) {
		return nil
	}
	err := x.checkConditions(name)
	x.isOneStep = len(x.changes) > 0
	return err
}

func (x *exchange) checkConditions(name string) error {
	header := x.request.Header
	match, noneMatch := header.Values("If-Match"), header.Values("If-None-Match")
	if match == nil {
		match = tagsOfIf(header.Get("If"))
		if onlyTags.MatchString(header.Get("If")) { // Package webdav would demand a lock token too.
			header.Del("If")
		}
	}
	since, dateErr := http.ParseTime(header.Get("If-Unmodified-Since"))
	if match == nil && noneMatch == nil && dateErr != nil {
		return nil
	}
	found, err := x.find(name)
	switch isThere := err == nil; {
	case !isThere && (!errors.Is(err, client.ErrNotExist) || found.path == "" && match == nil):
		return err
	case !isThere && match != nil:
		return errCondition
	case !isThere:
		x.changes = append(x.changes, client.Check(found.path).IfAbsent())
	case match != nil && !found.isAmong(match, false), found.isAmong(noneMatch, true):
		return errCondition
	case match == nil && dateErr == nil && found.Info.ModTime.Truncate(time.Second).After(since):
		return errCondition
	default:
		x.changes = append(x.changes, client.Check(found.path).IfVersion(found.Version))
	}
	return nil
}

var (
	ifList   = regexp.MustCompile(`\((?:<[^>]*>|\[[^\]]*\]|[^)])*\)`)
	onlyTags = regexp.MustCompile(`^(\s*\(\s*\[[^\]]+\]\s*\))+\s*$`)
	ifTag    = regexp.MustCompile(`(?i)(not\s*)?(?:<[^>]*>|\[([^\]]*)\])`)
)

// tagsOfIf returns the ETags of which WebDAV's own header demands one, or nil. Package webdav looks only at its lock tokens.
func tagsOfIf(header string) (tags []string) {
	for _, list := range ifList.FindAllString(header, -1) {
		before := len(tags)
		for _, condition := range ifTag.FindAllStringSubmatch(list, -1) {
			if condition[1] == "" && condition[2] != "" {
				tags = append(tags, condition[2])
			}
		}
		if len(tags) == before {
			return nil
		}
	}
	return tags
}

// save makes one update of a request, unless it only makes a copy, or only deletes, and that is too large for one.
func (x *exchange) save(header http.Header) error {
	if len(x.changes) == 0 {
		return nil
	}
	var saved client.Saved
	var err error
	switch {
	case !x.isOneStep && x.written == nil:
		err = x.client.ApplyInParts(x.ctx, x.changes...)
	case len(x.changes) > client.MaxChanges:
		err = client.ErrTooLarge
	default:
		saved, err = x.client.Apply(x.ctx, x.changes...)
	}
	if errors.Is(err, client.ErrTooLarge) {
		return refusal{http.StatusConflict, "that is too much for one update: delete the destination first, and give no condition"}
	} else if err != nil {
		return err
	}
	if x.written != nil {
		x.written.Version = saved.Version(len(x.changes) - 1)
		header.Set("ETag", entry{Info: *x.written}.etag())
	}
	x.patience.Advanced(0)
	return x.client.Confirm(x.ctx) // A job's caller takes the status for success.
}

// A heldAnswer is sent only once it is known to be whole and true.
type heldAnswer struct {
	header http.Header
	status int
	body   bytes.Buffer
}

func (a *heldAnswer) Header() http.Header         { return a.header }
func (a *heldAnswer) WriteHeader(status int)      { a.status = cmp.Or(a.status, status) }
func (a *heldAnswer) Write(p []byte) (int, error) { return a.body.Write(p) }

func (x *exchange) refuse(w http.ResponseWriter, err error) {
	status := x.statusOf(err)
	text := err.Error()
	if status == http.StatusGatewayTimeout {
		text = fmt.Sprintf("no answer from the servers within %v", x.Patience)
	}
	if errors.Is(err, client.ErrMayApply) {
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
	is := func(kinds ...error) bool {
		return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
	}
	method := x.request.Method
	makes := slices.Contains([]string{"PUT", "MKCOL", "COPY", "MOVE", "LOCK"}, method)
	if refused, ok := errors.AsType[refusal](err); ok {
		return refused.status
	}
	switch {
	case is(client.ErrTampering):
		return http.StatusBadGateway
	case is(client.ErrNoAnswer, context.Canceled):
		return http.StatusGatewayTimeout
	case is(client.ErrNoSpace, client.ErrOverQuota):
		return http.StatusInsufficientStorage
	case is(client.ErrIsDir), is(client.ErrExist) && method == "MKCOL":
		return http.StatusMethodNotAllowed
	case is(client.ErrConflict, client.ErrExist), is(client.ErrNotExist) && x.request.Header.Get("If-Match") != "" && makes:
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
