package wire

import (
	"container/list"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"strings"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/dial"
	"forkguard.dev/forkguard/internal/sys/socket"
)

// A Service is what a connection is for. It is agreed in the handshake, and
// its name carries the version of its messages.
type Service string

// ErrWrongKey means that whoever answered at an address is not who was pinned.
var ErrWrongKey = errors.New("the peer does not hold the pinned key")

// ErrOtherVersion means that the peer does not offer this version of a service.
var ErrOtherVersion = errors.New("the peer runs another version of Forkguard")

// ErrSlowHandshake means that the peer's machine took the connection, but that the deadline came during the handshake.
var ErrSlowHandshake = errors.New("the handshake took too long")

// A DialFunc opens a raw connection to host:port.
type DialFunc func(ctx context.Context, addr string) (net.Conn, error)

// An Endpoint makes and accepts connections in the name of one key.
type Endpoint struct {
	// Realm is named in the handshake of each connection that it dials, and shows
	// there as Conn.Realm. It must be a valid host name, and is not encrypted.
	Realm string

	cert tls.Certificate
	dial DialFunc
}

// NewEndpoint returns an endpoint for key. A nil open means dial.TCP.
func NewEndpoint(key format.PrivateKey, open DialFunc) *Endpoint {
	return NewJobEndpoint(key, nil, open)
}

// NewJobEndpoint is NewEndpoint for a key that a token certifies, unless job is nil. The
// credential travels as the certificate's key identifier, so every service gets it.
func NewJobEndpoint(key format.PrivateKey, job *format.Job, open DialFunc) *Endpoint {
	if open == nil {
		open = dial.TCP
	}
	// The certificate only carries the key: nobody reads its names or dates.
	seed := key.Seed()
	private := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	if job != nil {
		template.SubjectKeyId = codec.Encode(job)
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		panic(err)
	}
	return &Endpoint{cert: tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}, dial: open}
}

func (e *Endpoint) config(services ...Service) *tls.Config {
	config := &tls.Config{
		ServerName:                  e.Realm,
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{e.cert},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // keys are pinned instead of certified
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768, tls.X25519}, // see journal/the-outside-world.md
	}
	for _, s := range services {
		config.NextProtos = append(config.NextProtos, string(s))
	}
	return config
}

// Dial connects to a service of the holder of the key peer.
func (e *Endpoint) Dial(ctx context.Context, addr string, peer format.PublicKey, s Service) (*Conn, error) {
	c, err := e.DialAny(ctx, addr, s)
	if err == nil && c.Peer != peer {
		c.Close()
		return nil, fmt.Errorf("%s: %w", addr, ErrWrongKey)
	}
	return c, err
}

// lookupPatience is time for two silent name servers, and a third that answers.
const lookupPatience = 12 * time.Second

// DialWithin is Dial with a limit, against which a slow name server does not count. It is for
// a caller who would otherwise give up on the peer. One who dials again finds the name looked up.
func (e *Endpoint) DialWithin(ctx context.Context, limit time.Duration, addr string, peer format.PublicKey, s Service) (*Conn, error) {
	try := func() (*Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return e.Dial(ctx, addr, peer, s)
	}
	c, err := try()
	if slow, ok := errors.AsType[*dial.LookupError](err); ok && slow.Ended != nil {
		select {
		case <-slow.Ended:
			return try()
		case <-time.After(lookupPatience - limit):
		case <-ctx.Done():
		}
	}
	return c, err
}

// DialAny connects to whoever is at addr. The caller judges Conn.Peer.
func (e *Endpoint) DialAny(ctx context.Context, addr string, s Service) (*Conn, error) {
	dialled, err := e.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	socket := withHaste(socket.Direct(dialled))
	return handshake(ctx, socket, newTLSStream(tls.Client, socket, e.config(s)))
}

// Serve accepts connections for the services until l is closed, and calls
// handle for each in a goroutine of its own. The handler judges Conn.Peer.
// The connection is closed when the handler returns or ctx ends.
func (e *Endpoint) Serve(ctx context.Context, l net.Listener, services []Service, handle func(*Conn)) {
	e.ServeUntrusted(ctx, l, services, func(c *Conn) {
		c.Trust()
		handle(c)
	})
}

// ServeUntrusted is Serve for a port that anyone can reach. Until the handler calls Trust,
// a connection has a few kilobytes and seconds, and a place among a limited number.
func (e *Endpoint) ServeUntrusted(ctx context.Context, l net.Listener, services []Service, handle func(*Conn)) {
	strangers := &untrustedSet{byHost: map[string]*list.List{}}
	for number := uint64(1); ; number++ {
		accepted, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // most likely out of descriptors, which passes
			time.Sleep(50 * time.Millisecond)
			continue
		}
		socket := socket.Direct(accepted)
		stranger := strangers.enter(socket)
		go func() {
			defer stranger.leave()
			defer socket.Close()
			defer context.AfterFunc(ctx, func() { socket.Close() })()
			config := e.config(services...)
			config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, stranger.awaitTurn() }
			c, err := handshake(context.Background(), socket, newTLSStream(tls.Server, stranger, config))
			stranger.endTurn()
			if err == nil {
				c.Number = number
				c.untrusted = stranger
				handle(c)
			}
		}()
	}
}

func handshake(ctx context.Context, socket net.Conn, stream tlsStream) (*Conn, error) {
	began := time.Now()
	if err := stream.HandshakeContext(ctx); err != nil {
		socket.Close()
		// The type of an alert from the peer is not exported.
		if strings.HasSuffix(err.Error(), "tls: no application protocol") {
			return nil, ErrOtherVersion
		}
		if errors.Is(err, context.DeadlineExceeded) {
			return nil, fmt.Errorf("%w: %w", ErrSlowHandshake, err)
		}
		return nil, err
	}
	state := stream.ConnectionState()
	key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok || state.NegotiatedProtocol == "" {
		socket.Close()
		return nil, errors.New("the peer does not speak Forkguard's protocol")
	}
	c := newConn(socket, stream, format.PublicKey(key), Service(state.NegotiatedProtocol))
	c.Handshake = time.Since(began)
	c.Credential = state.PeerCertificates[0].SubjectKeyId
	c.Realm = state.ServerName
	return c, nil
}
