package abuse

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"math/big"
	"net"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/backup"
	"forkguard.dev/forkguard/internal/server/mesh"
	"forkguard.dev/forkguard/internal/server/raftlog"
)

// An Attack sends one volley at a node. It returns when all of that is sent, or the
// node has stopped taking it. Its connections stay open until ctx ends.
type Attack struct {
	Name   string
	Strike func(ctx context.Context, node format.Node)
}

// Repeat strikes again and again until ctx ends. Each volley stays for two seconds
// after the next has begun.
func (a Attack) Repeat(ctx context.Context, node format.Node) {
	for ctx.Err() == nil {
		held, release := context.WithCancel(ctx)
		a.Strike(held, node)
		time.AfterFunc(2*time.Second, release)
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

// volleyTime is how long a volley waits for a node that has stopped reading.
const volleyTime = 2 * time.Second

// volley runs count senders at once.
func volley(count int, send func(i int)) {
	var senders sync.WaitGroup
	for i := range count {
		senders.Go(func() { send(i) })
	}
	done := make(chan struct{})
	go func() {
		senders.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(volleyTime):
	}
}

// Services are all that a node offers, to clients and to other nodes.
var Services = append([]wire.Service{wire.Session, wire.Archive, blockrpc.Service, mesh.Service, backup.Service}, raftlog.Services...)

// StrangerAttacks need no enrolled key.
var StrangerAttacks = []Attack{
	{"unfinished frames", func(ctx context.Context, node format.Node) { unfinishedFrames(ctx, node, NewKey(), Services...) }},
	{"calls", strangeCalls},
	{"silent connections", silentConnections},
}

// NewKey returns a key that nobody has enrolled.
func NewKey() format.PrivateKey {
	var seed [32]byte
	rand.Read(seed[:])
	return format.NewPrivateKey(seed)
}

// DialRaw makes a connection on which any bytes can be written. It lasts until ctx ends.
func DialRaw(ctx context.Context, node format.Node, key format.PrivateKey, service wire.Service) (net.Conn, error) {
	seed := key.Seed()
	private := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		return nil, err
	}
	dialer := tls.Dialer{Config: &tls.Config{
		InsecureSkipVerify: true,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		NextProtos:         []string{string(service)},
	}}
	conn, err := dialer.DialContext(ctx, "tcp", node.Addr)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.(*tls.Conn).NetConn().Close() })
	return conn, nil
}

// unfinishedFrames announces the largest frame on 40 connections to each service,
// and sends a quarter of it.
func unfinishedFrames(ctx context.Context, node format.Node, key format.PrivateKey, services ...wire.Service) {
	start := make([]byte, wire.MaxFrame/4+6)
	binary.BigEndian.PutUint32(start, wire.MaxFrame)
	volley(40*len(services), func(i int) {
		if conn, err := DialRaw(ctx, node, key, services[i%len(services)]); err == nil {
			conn.Write(start)
		}
	})
}

// strangeCalls asks who it is, and knocks at the other doors for clients.
func strangeCalls(ctx context.Context, node format.Node) {
	endpoint := wire.NewEndpoint(NewKey(), nil)
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	volley(24, func(i int) {
		for ctx.Err() == nil {
			conn, err := endpoint.DialAny(ctx, node.Addr, Services[i%3])
			if err != nil {
				return
			}
			caller := wire.NewRPCClient(conn)
			for ctx.Err() == nil && !caller.Broken() {
				caller.Call(ctx, wire.CallWho, nil, nil)
			}
			caller.Close()
		}
	})
}

// silentConnections opens sockets, and never begins a handshake.
func silentConnections(ctx context.Context, node format.Node) {
	volley(8, func(int) {
		for range 300 {
			socket, err := new(net.Dialer).DialContext(ctx, "tcp", node.Addr)
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { socket.Close() })
		}
	})
}
