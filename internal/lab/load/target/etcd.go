package target

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"path"
	"strconv"
	"sync/atomic"
	"syscall"

	"forkguard.dev/forkguard/internal/lab/load/check"
)

// Etcd is an etcd cluster, given by its members' client addresses, used as a
// file system. Every entry has a key that holds its size and sorts with its
// siblings; a file has a second key for its bytes. A read or stat is one
// linearizable get, and most updates are one transaction.
//
// It cannot rename a directory, nor hold a file above its request limit.
type Etcd struct {
	Addrs []string
	Dial  Dialer
}

func (e Etcd) Connect(_ context.Context, places []Place) ([]Client, error) {
	var plainHTTP2 http.Protocols
	plainHTTP2.SetUnencryptedHTTP2(true)
	clients := make([]Client, len(places))
	for i := range clients {
		c := &etcdClient{addr: e.Addrs[i%len(e.Addrs)]}
		dial := func(ctx context.Context, _, addr string) (net.Conn, error) {
			conn, err := e.Dial.from(places[i]).connect(ctx, addr)
			if err != nil {
				return nil, err
			}
			return counted{conn, &c.overhead}, nil
		}
		c.transport, clients[i] = &http.Transport{Protocols: &plainHTTP2, MaxConnsPerHost: 1, DialContext: dial}, c
	}
	return clients, nil
}

type etcdClient struct {
	addr      string
	transport *http.Transport
	overhead  atomic.Int64 // all bytes on the socket, less files and entries
}

type counted struct {
	net.Conn
	bytes *atomic.Int64
}

func (c counted) Read(p []byte) (int, error)  { return c.count(c.Conn.Read(p)) }
func (c counted) Write(p []byte) (int, error) { return c.count(c.Conn.Write(p)) }

func (c counted) count(n int, err error) (int, error) {
	c.bytes.Add(int64(n))
	return n, err
}

var (
	dirValue = strconv.Itoa(check.SizeOfDir)
)

func entryKey(p string) string { return "e" + path.Dir(p) + "\x00" + path.Base(p) }
func bytesKey(p string) string { return "b" + p }

// entriesOf returns the range of the entries in a directory.
func entriesOf(dir string) message {
	return message{}.text(fieldKey, "e"+dir+"\x00").text(fieldRangeEnd, "e"+dir+"\x01")
}

// isDir is the condition that p is a directory, which the root always is.
func isDir(p string) message {
	if p == "/" {
		return unchanged(key("no such key"), 0)
	}
	return holds(entryKey(p), dirValue)
}

func (c *etcdClient) Usage() Usage { return Usage{Overhead: c.overhead.Load()} }

func (c *etcdClient) Close(context.Context) error {
	c.transport.CloseIdleConnections()
	return nil
}

func (c *etcdClient) Read(ctx context.Context, p string, w io.Writer) error {
	found, err := c.get(ctx, bytesKey(p))
	if err != nil {
		return err
	}
	c.overhead.Add(-int64(len(found.value)))
	_, err = w.Write(found.value)
	return err
}

func (c *etcdClient) Stat(ctx context.Context, p string) (int64, error) {
	found, err := c.get(ctx, entryKey(p))
	if p == "/" && errors.Is(err, fs.ErrNotExist) {
		return check.SizeOfDir, nil
	}
	return found.size(), err
}

func (p pair) size() int64 {
	n, _ := strconv.ParseInt(string(p.value), 10, 64) // nonsense is the checker's to find
	return n
}

func (c *etcdClient) List(ctx context.Context, p string, answer *check.Record) error {
	r, err := c.txn(ctx, txn{when: []message{isDir(p)}, then: []message{opGet(entriesOf(p))}})
	for _, entry := range r.pairs {
		c.overhead.Add(-int64(len(entry.key) + len(entry.value)))
		answer.Listed(string(entry.key[len(p)+2:]), entry.size())
	}
	return r.or(err, fs.ErrNotExist)
}

func putFile(p string, data []byte) []message {
	return []message{opPut(entryKey(p), []byte(strconv.Itoa(len(data)))), opPut(bytesKey(p), data)}
}

func bytesOf(content *check.Content) []byte {
	data := make([]byte, content.Size)
	content.Read(data)
	return data
}

func (c *etcdClient) Write(ctx context.Context, p string, content *check.Content) (uint64, error) {
	r, err := c.txn(ctx, txn{when: []message{isDir(path.Dir(p))}, then: putFile(p, bytesOf(content))})
	if err == nil {
		c.overhead.Add(-content.Size)
	}
	return r.revision, r.or(err, fs.ErrNotExist)
}

func (c *etcdClient) Mkdir(ctx context.Context, p string) (uint64, error) {
	r, err := c.txn(ctx, txn{
		when:      []message{isDir(path.Dir(p)), unchanged(key(entryKey(p)), 0)},
		then:      []message{opPut(entryKey(p), []byte(dirValue))},
		otherwise: []message{opGet(key(entryKey(p)))},
	})
	if len(r.pairs) > 0 {
		return 0, fs.ErrExist
	}
	return r.revision, r.or(err, fs.ErrNotExist)
}

func (c *etcdClient) Remove(ctx context.Context, p string) (uint64, error) {
	r, err := c.txn(ctx, txn{
		when:      []message{exists(key(entryKey(p))), unchanged(entriesOf(p), 0)},
		then:      []message{opDelete(entryKey(p)), opDelete(bytesKey(p))},
		otherwise: []message{opGet(key(entryKey(p)))},
	})
	if len(r.pairs) > 0 {
		return 0, syscall.ENOTEMPTY
	}
	return r.revision, r.or(err, fs.ErrNotExist)
}

// Rename reads the file and writes it anew, and starts again if it changed.
func (c *etcdClient) Rename(ctx context.Context, from, to string) (uint64, error) {
	for {
		r, err := c.txn(ctx, txn{
			when: []message{isDir(path.Dir(to))},
			then: []message{opGet(key(entryKey(from))), opGet(key(bytesKey(from)))},
		})
		switch {
		case err != nil:
			return 0, fmt.Errorf("%w: %w", ErrNoEffect, err)
		case len(r.pairs) == 0:
			return 0, fs.ErrNotExist
		case len(r.pairs) == 1:
			return 0, errors.ErrUnsupported
		}
		move := putFile(to, r.pairs[1].value)
		if from != to {
			move = append(move, opDelete(entryKey(from)), opDelete(bytesKey(from)))
		}
		r, err = c.txn(ctx, txn{when: []message{isDir(path.Dir(to)), unchanged(key(bytesKey(from)), r.pairs[1].revision)}, then: move})
		if err != nil || r.succeeded {
			return r.revision, err
		}
	}
}

func (c *etcdClient) Plant(ctx context.Context, seeds []Seed) error {
	const mostOps, mostBytes = 126, 512 << 10 // within etcd's default limits
	var puts []message
	var size int64
	for i, s := range seeds {
		if s.Size == check.SizeOfDir {
			puts = append(puts, opPut(entryKey(s.Path), []byte(dirValue)))
		} else {
			puts, size = append(puts, putFile(s.Path, bytesOf(&s.Content))...), size+s.Size
		}
		if len(puts) >= mostOps || size >= mostBytes || i == len(seeds)-1 {
			if _, err := c.txn(ctx, txn{then: puts}); err != nil {
				return err
			}
			puts, size = nil, 0
		}
	}
	return nil
}
