// Package gateway serves a directory over HTTP and WebDAV, to programs that know nothing of Forkguard.
//
//   - Every byte comes from the client, so it is fresh and verified. An answer that cannot be finished breaks its connection (get.go).
//   - Nothing outside the directory is read or changed, wherever its symlinks lead.
//   - A request that changes something makes a plan (write.go). In save.go that is judged against its conditions and the locks
//     as they are at the save, and is saved before any of the answer is sent.
package gateway

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/transfer"
)

// Options say what a gateway may do.
type Options struct {
	Writable bool
	// Watch returns a request's context, which ends once the servers have been silent for Patience. The observer
	// is told of progress, and of waits for the request's own sender, which do not count.
	Watch    func(context.Context) (context.Context, transfer.Observer)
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
	locks  *Locks
}

// New returns a gateway for the directory top, whose path has no symlink.
func New(c *client.Client, top string, locks *Locks, options Options) *Gateway {
	return &Gateway{Options: options, client: c, top: top, locks: locks}
}

var (
	readMethods  = []string{"GET", "HEAD", "OPTIONS", "PROPFIND"}
	writeMethods = []string{"PUT", "DELETE", "MKCOL", "COPY", "MOVE", "PROPPATCH", "LOCK", "UNLOCK"}
)

// Serve answers a request. Its path starts with prefix, which stands for the directory.
func (g *Gateway) Serve(w http.ResponseWriter, r *http.Request, prefix string) {
	x := &exchange{Gateway: g, request: r, prefix: prefix}
	x.forget()
	x.ctx, x.patience = g.Watch(r.Context())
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
	if err := x.readRequest(w); err != nil {
		return err
	}
	switch method {
	case "PUT":
		return x.put(w, name)
	case "MKCOL":
		return x.mkcol(w, name)
	case "DELETE":
		return x.delete(w, name)
	case "MOVE":
		return x.move(w, name)
	case "COPY":
		return x.copy(w, name)
	case "LOCK":
		return x.lock(w, name)
	case "UNLOCK":
		return x.unlock(w)
	case "PROPPATCH":
		return x.change(w, name, x.askWebdav)
	}
	return x.describe(w, name)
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
	patience transfer.Observer
	request  *http.Request
	prefix   string

	body   []byte // of any request but a PUT
	lists  []ifList
	tokens []string // that it submits

	found  map[string]entry // by name
	sights map[string]sight // by path
	saved  extent
}
