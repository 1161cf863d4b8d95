// Package signon enrols people's devices, and gives build jobs tokens, on the word of an OpenID Connect provider.
//
// A [Service] runs on a device of the company's. [Login], [Revoke] and [Trade] call it. No file passes through it.
//
//   - A caller knows the service by the key in its [Address], so nobody else can hand it a file system (address.go).
//   - A person's sign-on is good for one purpose, which its nonce names, and its code reaches only the service that it was meant for (login.go).
//   - A sign-on gives an existing user's name only to the account that has it, and only while that user is in [Group] (people.go).
//   - A job's identity token is for this service alone, is traded once, and gets what one rule gives, from a user who is no administrator (jobs.go).
package signon

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"forkguard.dev/forkguard/client"
)

// Options are what a service needs beside its configuration.
type Options struct {
	// Home is the device's. The service keeps its key there.
	Home string
	// Patience is how long a request waits for the provider and the servers.
	Patience time.Duration
	// Log is told of all that is granted or refused.
	Log *slog.Logger
}

// A Service answers [Login], [Revoke] and [Trade].
type Service struct {
	Options
	address Address
	key     ed25519.PrivateKey
	routes  *http.ServeMux
	people  *people // or nil
	door    doorkeeper
}

// New readies a service that callers reach at config.Address. It asks no provider, so that one's outage stops no other.
func New(ctx context.Context, c *client.Client, config *Config, options Options) (*Service, error) {
	key, err := loadKey(c, options.Home)
	if err != nil {
		return nil, err
	}
	s := &Service{Options: options, key: key, routes: http.NewServeMux()}
	s.address = Address{key: [32]byte(key.Public().(ed25519.PublicKey)), hostPort: config.Address}
	if config.People != nil {
		p, err := newPeople(ctx, c, config.People, s.address, options.Log)
		if err != nil {
			return nil, err
		}
		s.people = p
		handle(s, startPath, p.start)
		handle(s, greetPath, p.greet)
		handle(s, enrolPath, p.enrol)
		handle(s, revokePath, p.revoke)
	} else {
		handle(s, startPath, func(context.Context, struct{}) (any, error) { return nil, refusef("this service is only for jobs") })
	}
	j, err := newJobs(ctx, c, config.Jobs, s.address, options)
	if err != nil {
		return nil, err
	}
	handle(s, tradePath, j.trade)
	return s, nil
}

// Address returns what callers must be given.
func (s *Service) Address() Address { return s.address }

// Serve answers until ctx ends, and then finishes the requests that it has taken.
func (s *Service) Serve(ctx context.Context, listener net.Listener) error {
	config, err := serverTLS(s.key)
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler: s.routes, ReadTimeout: 10 * time.Second, MaxHeaderBytes: 8 << 10,
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
	}
	server.SetKeepAlivesEnabled(false)
	if s.people != nil {
		var revoking sync.WaitGroup
		defer revoking.Wait()
		serving, stop := context.WithCancel(context.WithoutCancel(ctx))
		defer stop()
		revoking.Go(func() { s.people.keepRevoking(serving) })
	}
	s.door.Listener = listener
	failed := make(chan error, 1)
	go func() {
		failed <- server.Serve(tls.NewListener(netutil.LimitListener(&s.door, maxConnections), config))
	}()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		return server.Shutdown(context.WithoutCancel(ctx))
	}
}

// ErrRefused means that the service has understood a request, and said no.
var ErrRefused = errors.New("the sign-on service refuses")

// A refusal is an error that the caller is to blame for.
type refusal struct{ error }

func refusef(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }

// maxRequest has room for an identity token that lists many groups.
const maxRequest = 64 << 10

// handle serves one call. A caller that hangs up does not cut its steps short.
func handle[In, Out any](s *Service, path string, call func(context.Context, In) (Out, error)) {
	s.routes.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var in In
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest)).Decode(&in); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), s.Patience)
		defer cancel()
		out, err := call(ctx, in)
		if err != nil {
			s.Log.Warn("not granted", "call", path, "from", r.RemoteAddr, "why", fmt.Sprintf("%.1000v", err))
			http.Error(w, err.Error(), statusOf(err))
			return
		}
		if path != startPath { // which anybody is granted
			s.door.charge(r.RemoteAddr, -1, time.Now())
		}
		json.NewEncoder(w).Encode(out)
	})
}

func statusOf(err error) int {
	switch {
	case errors.As(err, new(refusal)):
		return http.StatusForbidden
	case errors.Is(err, client.ErrNoAnswer), errors.As(err, new(outage)):
		return http.StatusGatewayTimeout
	}
	return http.StatusBadGateway
}
