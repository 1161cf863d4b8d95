// Package web is the one page on which a user sees whether all is well. The
// user's own client serves it, on loopback: a page from the servers could say
// whatever they liked.
package web

import (
	"context"
	"crypto/subtle"
	_ "embed"
	"fmt"
	"html/template"
	"net"
	"net/http"
	"slices"
	"time"
)

// A Page is all that is shown.
type Page struct {
	User, Device, FS string
	Epoch            uint64
	Pending          int
	// Trouble is why a fresh read has just failed, Lie says if it failed a check, and Silent if it got no answer.
	Trouble string
	Lie     bool
	Silent  bool
	Alarm   *Alarm
	// Concerns are what is amiss though reads work, besides the nodes' own states. Each is a sentence.
	Concerns []string
	Changes  []Change
	Nodes    []Node
	Peers    []Peer
	Agreed   *Peer // the last whose note was consistent, if any was
	At       time.Time
}

// An Alarm is proof of tampering. A fork has two branches, this device's first.
type Alarm struct {
	Reason, Evidence string
	Branches         []Branch
}

// A Branch is one of two histories that cannot both be true.
type Branch struct {
	Size uint64
	Root string
	Node int      // that signed it
	With []string // other devices
}

// A Change is one verified change to the tree.
type Change struct {
	What, Path, Writer string
	When               time.Time
}

// A Node is what a server says of itself.
type Node struct {
	ID                int
	Addr, State, Role string
	Size              uint64
	Trouble           string
}

// A Peer is a device whose note this one has checked.
type Peer struct {
	Name, Verdict string
	When          time.Time
}

// staleAfter is how long a comparison of notes lets the page say that all is well.
const staleAfter = 24 * time.Hour

// AgreedLately reports whether a fork has been ruled out recently.
func (p *Page) AgreedLately() bool { return p.Agreed != nil && p.At.Sub(p.Agreed.When) < staleAfter }

// NeedsAttention reports whether anything is amiss though reads work.
func (p *Page) NeedsAttention() bool {
	hasTrouble := func(n Node) bool { return n.Trouble != "" }
	return p.Ready() < len(p.Nodes) || slices.ContainsFunc(p.Nodes, hasTrouble) || len(p.Concerns) > 0
}

// Ready counts the nodes that can answer.
func (p *Page) Ready() (ready int) {
	for _, n := range p.Nodes {
		if n.State == "ready" {
			ready++
		}
	}
	return ready
}

//go:embed page.html
var source string

var page = template.Must(template.New("").Funcs(template.FuncMap{"ago": ago}).Parse(source))

func ago(t time.Time) string {
	switch d := time.Since(t); {
	case d < time.Minute:
		return "just now"
	case d < 2*time.Hour:
		return fmt.Sprintf("%d min ago", d/time.Minute)
	case d < 48*time.Hour:
		return fmt.Sprintf("%d hours ago", d/time.Hour)
	}
	return t.Format(time.DateOnly)
}

// A Server shows the page.
type Server struct {
	listener net.Listener
	// The page shows file names, so its address is a secret: both other users of
	// this machine and other sites in the browser can reach loopback.
	path string
}

// NewServer returns one that answers on a port, at a path that only those who know a secret can find.
func NewServer(listener net.Listener, secret string) *Server { return &Server{listener, "/" + secret} }

// URL returns the page's address.
func (s *Server) URL() string { return "http://" + s.listener.Addr().String() + s.path }

// Serve shows what gather returns, anew for each visit, until ctx ends.
func (s *Server) Serve(ctx context.Context, gather func(context.Context) *Page) error {
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.URL.Path), []byte(s.path)) == 0 {
			http.Error(w, "Use the address that 'forkguard web' printed.", http.StatusNotFound)
			return
		}
		h := w.Header()
		h.Set("Content-Type", "text/html; charset=utf-8")
		h.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-store")
		page.Execute(w, gather(r.Context()))
	})}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(s.listener); ctx.Err() == nil {
		return err
	}
	return nil
}
