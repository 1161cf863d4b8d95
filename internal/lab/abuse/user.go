package abuse

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A User is an enrolled device that makes up its own tags and frames.
type User struct {
	Key    format.PrivateKey
	FS     format.Hash
	Nodes  []format.Node
	Device format.DeviceID
	Head   format.Head // one that the nodes hold

	honest   *device.Device // for updates that are to be ordered
	endpoint *wire.Endpoint
	large    format.Path // a directory of large entries
	file     format.Path // a file that claims to be small
	block    format.Hash // its only block, of the largest size
	costly   [][]format.Change
}

// NewUser takes over an enrolled device's home, and builds what its attacks need
// in a new directory at the root. The caller closes it.
func NewUser(ctx context.Context, dir string) (*User, error) {
	u := new(User)
	err := u.ReadHome(dir)
	if err != nil {
		return nil, err
	}
	u.honest, err = device.Open(device.Config{Dir: home.Dir(dir).State(), Key: u.Key, FS: u.FS, Nodes: u.Nodes, Endpoint: u.endpoint})
	if err != nil {
		return nil, err
	}
	if err := u.build(ctx); err != nil {
		u.Close()
		return nil, err
	}
	u.honest.Note(ctx) // which seals, or the device would later take a session from its attacks
	u.Head = u.honest.Head()
	return u, nil
}

// ReadHome takes the key and the nodes from a home. With Device and Head, that is enough for Session and Sign.
func (u *User) ReadHome(dir string) error {
	settings, err := home.Dir(dir).Settings()
	if err != nil {
		return err
	}
	u.FS, u.Nodes = settings.Pinned()
	u.Key, err = home.Dir(dir).Key(nil)
	if err != nil {
		return err
	}
	u.endpoint = wire.NewEndpoint(u.Key, nil)
	return nil
}

// Close leaves without a seal.
func (u *User) Close() {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	u.honest.Close(ended)
}

func (u *User) build(ctx context.Context) error {
	policy, id, err := u.honest.Policy(ctx)
	if err != nil {
		return err
	}
	u.Device = id
	var name format.Tag
	rand.Read(name[:])
	top := format.Path{name.Name()}
	u.large = below(top, format.Tag{0x40})
	u.file = below(top, format.Tag{0x41})

	const levels = 20
	long, nesting := LongPath(top), Nesting(top)
	deep := format.Change{Action: format.SetAttr, Path: long.Strike[0].Path[:levels]}
	u.costly = [][]format.Change{slices.Repeat([]format.Change{deep}, 1000), nesting.Strike, slices.Repeat([]format.Change{deep}, 30)}

	block := make([]byte, format.MaxBlock)
	u.block = format.BlockHash(block)
	if err := u.upload(ctx, policy.Nodes, block); err != nil {
		return err
	}
	liar := format.Change{Action: format.WriteFile, Path: u.file, Content: format.Content{Size: 1, Levels: 1, Root: u.block}}
	first := [][]format.Change{{mkdir(top), mkdir(u.large), liar}}
	for _, changes := range slices.Concat(first, long.Setup[:levels], nesting.Setup, LargeEntries(u.large).Setup[:1]) {
		pending, err := u.submit(ctx, changes)
		if err != nil {
			return err
		}
		if saved, err := pending.Wait(ctx); err != nil || saved.Result.Status != format.OK {
			return fmt.Errorf("building the hostile user's directory: %v, %v", saved.Result.Status, err)
		}
	}
	return nil
}

// upload tries the nodes in turn until one has stored a block.
func (u *User) upload(ctx context.Context, nodes []format.Node, block []byte) (err error) {
	for i := 0; ctx.Err() == nil; i++ {
		attempt, cancel := context.WithTimeout(ctx, 10*time.Second)
		var conn *wire.Conn
		if conn, err = u.dial(attempt, nodes[i%len(nodes)], blockrpc.Service); err == nil {
			err = wire.NewRPCClient(conn).Call(attempt, blockrpc.KindPut, &blockrpc.Blocks{{Data: block}}, nil)
		}
		cancel()
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("%w: %v", ctx.Err(), err)
}

func (u *User) submit(ctx context.Context, changes []format.Change) (*device.PendingUpdate, error) {
	return u.honest.Submit(ctx, func(*state.Policy) (device.Draft, error) { return device.Draft{Changes: changes}, nil })
}

// dial returns a connection that lasts until ctx ends.
func (u *User) dial(ctx context.Context, node format.Node, service wire.Service) (*wire.Conn, error) {
	conn, err := u.endpoint.Dial(ctx, node.Addr, node.Key, service)
	if err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return conn, err
}

// Session begins one that lasts until ctx ends.
func (u *User) Session(ctx context.Context, node format.Node) (*wire.Conn, error) {
	conn, err := u.dial(ctx, node, wire.Session)
	if err != nil {
		return nil, err
	}
	hello := &wire.Hello{FS: u.FS, Head: u.Head, Accepted: u.Head.Size, VectorSize: u.Head.Size, NoVouches: true}
	return conn, conn.Send(wire.KindHello, hello)
}

// Sign makes a structure the user's.
func (u *User) Sign(s *format.Structure) {
	s.Device = u.Device
	s.View = u.Head
	s.Signature = u.Key.Sign(format.StructureClaim(u.FS, s.Hash()))
}

// Attacks returns all that the user knows.
func (u *User) Attacks() []Attack {
	return []Attack{
		{"costly updates", u.costlyUpdates},
		{"hoarded updates", u.hoard},
		{"unread replies", u.unreadReplies},
		{"unread archive calls", u.unreadLooks},
		{"unread blocks", u.unreadBlocks},
		{"unfinished requests", func(ctx context.Context, node format.Node) {
			unfinishedFrames(ctx, node, u.Key, wire.Session, wire.Archive, blockrpc.Service)
		}},
		{"bloated requests", u.bloat},
	}
}

// costlyUpdates fills the device's window with them. The device chooses its own node.
func (u *User) costlyUpdates(ctx context.Context, _ format.Node) {
	volley(1, func(int) {
		for i := range 60 {
			pending, err := u.submit(ctx, u.costly[i%len(u.costly)])
			if err != nil {
				return
			}
			go pending.Wait(ctx)
		}
	})
}

// clog sends reads with large answers, and never takes those.
func (u *User) clog(conn *wire.Conn, times int, q format.Query) {
	for i := range times {
		read := format.Structure{Device: u.Device, Nonce: [16]byte{byte(i), byte(i >> 8)}, View: u.Head, Queries: []format.Query{q}}
		u.Sign(&read)
		conn.Send(wire.KindRequest, &wire.Request{Structure: read, ReadOptions: wire.ReadOptions{ID: uint64(i), Fetch: true}})
	}
}

// hoard has its sessions hold updates of the largest size, which are never ordered
// because their counters are used, and never answered because it does not read.
func (u *User) hoard(ctx context.Context, node format.Node) {
	var (
		requests []*wire.Request
		prev     format.Hash
	)
	filler := make([]byte, wire.MaxCarried)
	for counter := uint32(1); counter <= 4; counter++ {
		r := &wire.Request{Structure: format.Structure{Op: format.OpUpdate, Counter: counter, Prev: prev}}
		r.Structure.Update.KeyVersion = u.honest.KnownPolicy().KeyVersion
		u.Sign(&r.Structure)
		r.Blocks = slices.Repeat([][]byte{filler}, wire.MaxRequest/len(filler))
		r.Blocks[0] = filler[len(codec.Encode(r))-wire.MaxRequest:]
		requests = append(requests, r)
		prev = r.Structure.Hash()
	}
	volley(4, func(int) {
		conn, err := u.Session(ctx, node)
		if err != nil {
			return
		}
		for range 30 { // one at a time, or they would share a witness
			u.clog(conn, 1, format.Query{Kind: format.List, Path: u.large, Limit: 100})
			time.Sleep(20 * time.Millisecond)
		}
		for _, r := range requests {
			conn.Send(wire.KindRequest, r)
		}
	})
}

// unreadReplies has the node fetch a large block for each of many reads.
func (u *User) unreadReplies(ctx context.Context, node format.Node) {
	volley(4, func(int) {
		if conn, err := u.Session(ctx, node); err == nil {
			u.clog(conn, 100, format.Query{Kind: format.List, Path: u.large, Limit: 100})
			u.clog(conn, 300, format.Query{Path: u.file})
		}
	})
}

// unreadCalls makes as many calls as 20 connections take, and reads no answer.
func (u *User) unreadCalls(ctx context.Context, node format.Node, service wire.Service, kind wire.Kind, request codec.Value) {
	call := &Frame{service, kind, codec.Encode(request)}
	volley(20, func(int) {
		conn, err := u.dial(ctx, node, service)
		for i := 0; i < 20 && err == nil; i++ {
			err = conn.Send(kind, call)
		}
	})
}

func (u *User) unreadLooks(ctx context.Context, node format.Node) {
	look := &wire.OldQuery{At: u.Head.Size, Head: u.Head.Size}
	for page := range 6 {
		after := format.Tag{byte(page * 3)}.File()
		look.Queries = append(look.Queries, format.Query{Kind: format.List, Path: u.large, After: &after, Limit: 100})
	}
	u.unreadCalls(ctx, node, wire.Archive, wire.CallOldState, look)
}

func (u *User) unreadBlocks(ctx context.Context, node format.Node) {
	u.unreadCalls(ctx, node, blockrpc.Service, blockrpc.KindFetch, &u.block)
}

// bloat sends requests that take far more room in memory than in a frame.
func (u *User) bloat(ctx context.Context, node format.Node) {
	rehearsal := format.Query{Kind: format.DryRun}
	rehearsal.Update.Changes = slices.Repeat([]format.Change{{Action: format.Check}}, format.MaxChanges)
	look := codec.Encode(&wire.OldQuery{Queries: slices.Repeat([]format.Query{rehearsal}, format.MaxQueries)})
	amendment := &wire.Request{Structure: format.Structure{Op: format.OpAmend, Counter: 1, Amendment: new(format.Amendment)}}
	amendment.Structure.Amendment.Users = make([]format.User, 200_000)
	u.Sign(&amendment.Structure)
	volley(5, func(i int) {
		if i == 0 {
			if conn, err := u.Session(ctx, node); err == nil {
				conn.Send(wire.KindRequest, amendment)
			}
		} else {
			Frame{wire.Archive, wire.CallOldState, look}.Send(ctx, node, u.Key)
		}
	})
}
