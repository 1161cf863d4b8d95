package wire

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// A call is a frame whose body starts with an 8-byte number. Its answer is a
// frame of one of these kinds that starts with the same number.
const (
	kindResult Kind = iota
	kindRefusal
	kindHeartbeat // answers nothing, and has the number 0, which no call has
)

// Heartbeat tells the caller on conn that some call is slow, but not forgotten.
func Heartbeat(conn *Conn) error { return conn.Send(kindHeartbeat, new(numbered)) }

// A Refusal is an error that the peer reported. Nothing proves that it is true.
type Refusal string

func (r Refusal) Error() string { return fmt.Sprintf("the peer refused: %.300q", string(r)) }

type numbered struct {
	id   [8]byte
	mu   sync.Mutex
	body codec.Value
}

func (n *numbered) Code(c *codec.Coder) {
	c.Fixed(n.id[:])
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.body != nil {
		n.body.Code(c)
	}
}

// withdraw empties a call that still waits to be sent. Its answer would find nobody.
func (n *numbered) withdraw() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.body = nil
}

type answer struct {
	kind Kind
	body []byte
	loan *bufpool.Buffers // that body is in, or nil
}

// A waiter is a call that has yet to be answered.
type waiter struct {
	answered chan answer
	borrows  bool
}

// RPCClient makes concurrent calls over one connection.
type RPCClient struct {
	conn *Conn
	done chan struct{}
	err  error // why done was closed

	mu        sync.Mutex
	last      uint64
	waiting   map[[8]byte]waiter
	heartbeat time.Time
}

// NewRPCClient takes over conn.
func NewRPCClient(conn *Conn) *RPCClient {
	c := &RPCClient{conn: conn, done: make(chan struct{}), waiting: map[[8]byte]waiter{}}
	go c.receive()
	return c
}

func (c *RPCClient) receive() {
	defer close(c.done)
	defer c.conn.Close()
	for {
		id, a, err := c.next()
		if c.err = err; err != nil {
			return
		}
		if a.kind == kindHeartbeat {
			c.mu.Lock()
			c.heartbeat = time.Now()
			c.mu.Unlock()
		} else if w := c.forget(id); w.answered != nil {
			w.answered <- a
		}
	}
}

// next reads an answer, into lent memory if its call has asked for that.
func (c *RPCClient) next() (id [8]byte, a answer, err error) {
	kind, size, err := c.conn.readPrefix()
	if err != nil {
		return id, a, err
	}
	if size < len(id) {
		return id, a, fmt.Errorf("%w: an answer without a number", codec.ErrMalformed)
	}
	body, err := c.conn.readBody(nil, len(id))
	if err != nil {
		return id, a, err
	}
	id, size, body = [8]byte(body), size-len(id), nil
	if bufpool.IsPooled(size) && c.borrows(id) {
		a.loan = new(bufpool.Buffers)
		body = a.loan.Get(size)[:0]
	}
	a.kind = kind
	a.body, err = c.conn.readBody(body, size)
	return id, a, err
}

func (c *RPCClient) borrows(id [8]byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.waiting[id].borrows
}

func (c *RPCClient) forget(id [8]byte) waiter {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := c.waiting[id]
	delete(c.waiting, id)
	return w
}

// A Lent result may be decoded from lent memory. Call then sets Loan, which the caller may release once it has finished with the Value.
type Lent struct {
	codec.Value
	Loan *bufpool.Buffers
}

// Call sends request and decodes the answer into result. Either may be nil.
// Once it has returned, request is not looked at again.
func (c *RPCClient) Call(ctx context.Context, kind Kind, request, result codec.Value) error {
	call, ch := &numbered{body: request}, make(chan answer, 1)
	lent, borrows := result.(*Lent)
	c.mu.Lock()
	c.last++
	binary.BigEndian.PutUint64(call.id[:], c.last)
	c.waiting[call.id] = waiter{ch, borrows}
	c.mu.Unlock()
	defer c.forget(call.id)
	defer call.withdraw()

	// Sending blocks if the peer has stopped reading, and ctx must still count.
	failed := make(chan error, 1)
	if !c.conn.TrySend(kind, call) {
		go func() {
			if err := c.conn.Send(kind, call); err != nil {
				failed <- err
			}
		}()
	}
	var a answer
	select {
	case a = <-ch:
	case err := <-failed:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-c.done:
		select {
		case a = <-ch:
		default:
			return c.err
		}
	}
	if a.kind != kindResult {
		return Refusal(a.body)
	}
	if result == nil {
		return nil
	}
	if borrows {
		lent.Loan = a.loan
	}
	return codec.Decode(a.body, result)
}

// LastHeartbeat returns when the peer last sent a Beat or a part of a large answer, or
// the zero time.
func (c *RPCClient) LastHeartbeat() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if at := c.conn.progressed.Load(); at != nil && at.After(c.heartbeat) {
		return *at
	}
	return c.heartbeat
}

// Broken reports whether the connection has ended.
func (c *RPCClient) Broken() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// Close ends the connection and fails the calls under way.
func (c *RPCClient) Close() error { return c.conn.Close() }

// A Handler answers one call. An error reaches the caller as a Refusal.
type Handler func(kind Kind, request []byte) (codec.Value, error)

// ServeRPC answers the calls on conn, at most limit at once, until it ends.
// It returns when every handler has.
func ServeRPC(conn *Conn, limit int, handle Handler) {
	noLoan := func() *bufpool.Buffers { return nil }
	ServeLargeRPC(nil, conn, limit, noLoan, func(kind Kind, request []byte, _ *bufpool.Buffers) (codec.Value, error) {
		return handle(kind, request)
	})
}

// LargeHandler is a Handler whose request is part of a loan, which it may add
// to. The loan lasts until its result has been sent.
type LargeHandler func(kind Kind, request []byte, loan *bufpool.Buffers) (codec.Value, error)

// ServeLargeRPC is ServeCalls for large calls. It keeps to a budget, unless that is
// nil, and reads each request into a loan from newLoan, unless that gives nil.
func ServeLargeRPC(budget *MemoryBudget, conn *Conn, limit int, newLoan func() *bufpool.Buffers, handle LargeHandler) {
	slots := make(chan struct{}, limit)
	var running sync.WaitGroup
	defer running.Wait()
	defer conn.Close()
	for {
		loan := newLoan()
		kind, body, err := budget.recv(conn, loan)
		if err != nil || len(body) < 8 {
			return
		}
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			id := [8]byte(body)
			result, err := handle(kind, body[8:], loan)
			if held, ok := result.(*Held); ok {
				defer held.Release()
				result = held.Value
			}
			if err != nil || result == nil {
				loan.Release() // or a peer that does not read would hold it outside the budget
			} else {
				defer loan.Release()
			}
			budget.Release(len(body))
			sendAnswer(conn, id, result, err)
		})
	}
}

// A Held result keeps something of its handler's until it has been sent.
type Held struct {
	codec.Value
	Release func()
}

// ServeOneRPC answers the next call on conn.
func ServeOneRPC(conn *Conn, handle Handler) error {
	kind, body, err := conn.Recv()
	if err != nil {
		return err
	}
	if len(body) < 8 {
		return fmt.Errorf("%w: a call without a number", codec.ErrMalformed)
	}
	result, err := handle(kind, body[8:])
	sendAnswer(conn, [8]byte(body), result, err)
	return nil
}

// sendAnswer sends a result, or a refusal if there is an error or it is too large.
func sendAnswer(conn *Conn, id [8]byte, result codec.Value, err error) {
	if err == nil {
		err = conn.Send(kindResult, &numbered{id: id, body: result})
	}
	if err == nil {
		return
	}
	refusal, relayed := err.(Refusal)
	if !relayed {
		refusal = Refusal(err.Error())
	}
	text := codec.Func(func(c *codec.Coder) { c.Fixed([]byte(refusal)) })
	conn.Send(kindRefusal, &numbered{id: id, body: text})
}
