// Package localhttp serves HTTP to the programs of one account. A service that
// acts with a user's keys must not answer whoever can reach its port, which on
// loopback includes every other account and every page in a browser.
//
// A request is admitted if no web page made it, and if it either comes over
// loopback from a socket of this account or carries the server's secret.
package localhttp

import (
	"cmp"
	"context"
	"crypto/subtle"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"time"
)

// An account says who owns the other end of a connection.
type account int

const (
	unknownAccount account = iota
	sameAccount
	otherAccount
)

type accountKey struct{}

// A Server is a port that answers only its own account.
type Server struct {
	// Group, unless nil, has the server while it serves. Its listener must then be for TCP.
	Group *Group

	listener net.Listener
	secret   string
	chosen   bool // the user chose the secret, so other accounts may use it too
}

// NewServer returns one that answers on a port. If the user has chosen no secret, a random one
// stands in for it, which admits only clients whose account cannot be known.
func NewServer(listener net.Listener, chosen, random string) *Server {
	return &Server{listener: listener, secret: cmp.Or(chosen, random), chosen: chosen != ""}
}

// Close gives up the port of a server that is not serving.
func (s *Server) Close() error { return s.listener.Close() }

// URL returns the address for clients. It includes the secret only if they need it.
func (s *Server) URL() string {
	if isLoopback(s.listener.Addr()) && canKnowAccounts() {
		return "http://" + s.listener.Addr().String()
	}
	return s.SecretURL()
}

// SecretURL returns the address with the secret as the first part of its path.
// The secret may also be sent as a bearer token, or as any user's password.
func (s *Server) SecretURL() string { return "http://" + s.listener.Addr().String() + "/" + s.secret }

// Prefix returns the part of a request's path that is the secret, with its
// leading slash, or "" if there is none. Handlers should strip it.
func (s *Server) Prefix(r *http.Request) string {
	first, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if !s.isSecret(first) {
		return ""
	}
	return "/" + first
}

// Serve passes the requests that it admits to h, until ctx ends.
func (s *Server) Serve(ctx context.Context, h http.Handler) error {
	server := &http.Server{
		Handler:           s.guard(h),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       5 * time.Minute,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, accountKey{}, accountOf(c))
		},
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	listener := s.listener
	if s.Group != nil {
		var leave func()
		listener, leave = s.Group.join(server, listener.(*net.TCPListener))
		defer leave()
	}
	err := server.Serve(listener)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (s *Server) guard(h http.Handler) http.Handler {
	return refuseWebPages(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		peer := r.Context().Value(accountKey{}).(account)
		switch {
		case peer == sameAccount:
			h.ServeHTTP(w, r)
		case peer == otherAccount && !s.chosen:
			http.Error(w, "This service answers only the account that started it.", http.StatusForbidden)
		case s.carriesSecret(r):
			h.ServeHTTP(w, r)
		default:
			w.Header().Set("WWW-Authenticate", `Basic realm="Forkguard"`)
			http.Error(w, "This service needs its secret, as the password or at the start of the path.", http.StatusUnauthorized)
		}
	}))
}

func (s *Server) carriesSecret(r *http.Request) bool {
	_, password, _ := r.BasicAuth()
	token := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	return s.isSecret(password) || s.isSecret(token) || s.Prefix(r) != ""
}

func (s *Server) isSecret(text string) bool {
	return subtle.ConstantTimeCompare([]byte(text), []byte(s.secret)) == 1
}

func accountOf(c net.Conn) account {
	if !isLoopback(c.RemoteAddr()) {
		return unknownAccount
	}
	uid, known := socketOwner(c.RemoteAddr().(*net.TCPAddr), c.LocalAddr().(*net.TCPAddr))
	switch {
	case !known:
		return unknownAccount
	case uid == os.Geteuid():
		return sameAccount
	}
	return otherAccount
}

// canKnowAccounts tries a connection of its own, since a sandbox may keep the
// kernel from saying who owns a socket.
func canKnowAccounts() bool {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return false
	}
	defer listener.Close()
	c, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return false
	}
	defer c.Close()
	_, known := socketOwner(c.LocalAddr().(*net.TCPAddr), c.RemoteAddr().(*net.TCPAddr))
	return known
}

func isLoopback(addr net.Addr) bool {
	tcp, ok := addr.(*net.TCPAddr)
	return ok && tcp.IP.IsLoopback()
}

// refuseWebPages keeps the pages in a browser from using h.
func refuseWebPages(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := checkNotFromPage(r); err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		// A stored file that a browser shows must not run scripts with this origin's rights.
		w.Header().Set("Content-Security-Policy", "sandbox; default-src 'none'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		h.ServeHTTP(w, r)
	})
}

func checkNotFromPage(r *http.Request) error {
	// With DNS rebinding a page's own name leads to loopback, and only Host gives it away.
	local, _ := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	if isLoopback(local) && !cannotBeRebound(r.Host) {
		return fmt.Errorf("refused the name %q: use localhost or an IP address", r.Host)
	}
	site := r.Header.Get("Sec-Fetch-Site")
	origin := r.Header.Get("Origin")
	crossSite := site != "" && site != "none" && site != "same-origin"
	crossOrigin := origin != "" && origin != "http://"+r.Host
	if crossSite || crossOrigin {
		return fmt.Errorf("refused a %s request from a web page", r.Method)
	}
	return nil
}

// cannotBeRebound reports whether a Host header needs no DNS. HTTP/1.0 may have none.
func cannotBeRebound(host string) bool {
	name, _, err := net.SplitHostPort(host)
	if err != nil {
		name = strings.Trim(host, "[]")
	}
	return name == "" || strings.EqualFold(name, "localhost") || net.ParseIP(name) != nil
}
