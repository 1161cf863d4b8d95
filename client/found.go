package client

import (
	"context"
	"crypto/rand"
	"net"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/device/secret"
)

// NodeInfo is how to find a server and know it.
type NodeInfo struct {
	Key  [32]byte
	Addr string // host:port
	// FailureZone names the servers that may be lost together with this one. If one has a zone, all need one.
	FailureZone string
}

func nodeInfoOf(n format.Node) NodeInfo { return NodeInfo{n.Key, n.Addr, string(n.FailureZone)} }

func (n NodeInfo) node(id int) (format.Node, error) {
	if _, _, err := net.SplitHostPort(n.Addr); err != nil || len(n.Addr) > 255 {
		return format.Node{}, because(ErrInvalid, "%q is not a host:port", n.Addr)
	}
	if err := format.FailureZone(n.FailureZone).Check(); err != nil && n.FailureZone != "" {
		return format.Node{}, because(ErrInvalid, "%v", err)
	}
	return format.Node{ID: format.NodeID(id), Key: n.Key, Addr: n.Addr, FailureZone: format.FailureZone(n.FailureZone)}, nil
}

// Found starts a new file system, with the device in o.Home as its
// administrator. It asks no server: each of nodes is then started from the
// genesis, which holds nothing secret. It makes the root keys, as o.RootKeys.First says.
func Found(ctx context.Context, o Options, nodes []NodeInfo) (genesis []byte, err error) {
	err = FoundKeeping(ctx, o, nodes, func(encoded []byte) error {
		genesis = encoded
		return nil
	})
	return genesis, err
}

// FoundKeeping is Found that gives the genesis to keep before the device belongs to the file
// system. If keep fails, the device can found again.
func FoundKeeping(ctx context.Context, o Options, nodes []NodeInfo, keep func(genesis []byte) error) error {
	return fail("found", "a file system", found(ctx, o, nodes, keep))
}

func found(ctx context.Context, o Options, nodes []NodeInfo, keep func([]byte) error) error {
	_, key, err := unlock(o)
	if err != nil {
		return err
	}
	dir := home.Dir(o.Home)
	lock, err := dir.Lock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	var made *firstKeys
	isKept := false
	err = dir.ChangeSettings(func(settings *home.Settings) error {
		founder, err := requestOf(settings)
		if err != nil {
			return err
		}
		if founder.fs != (format.Hash{}) {
			return because(ErrExist, "this device already belongs to one")
		}
		if made, err = o.RootKeys.First.make(dir); err != nil {
			return err
		}
		genesis, err := newGenesis(&founder, key, nodes, made)
		if err != nil {
			return err
		}
		settings.Pin(genesis.Amendment.Hash(), genesis.Amendment.Nodes)
		settings.RootKeys = []string{made.file}
		err = keep(codec.Encode(genesis))
		isKept = err == nil
		return err
	})
	if err == nil {
		o.RootKeys.First.announce(made)
	} else if made != nil && !isKept {
		made.discard()
	}
	return err
}

func newGenesis(founder *Request, key format.PrivateKey, nodes []NodeInfo, roots *firstKeys) (*format.Genesis, error) {
	everyone, first := format.UserSet{Everyone: true}, secret.New()
	a := format.Amendment{Edits: format.Edits{
		Settings: &format.Settings{Apply: format.ApplyVersion, Vouchers: 2, Retention: defaultRetention},
		Users:    []format.User{{Name: founder.User, Admin: true}},
		Devices:  []format.Device{{Name: founder.Device, Key: founder.key, WrapKey: founder.wrapKey}},
		Rules:    []format.Rule{{Writers: everyone, Readers: &everyone}},
		Keys:     []format.ZoneKey{first.PolicyRecord(0, 0, nil)},
		Charter:  &format.Charter{Number: 1, Roots: []format.RootSet{roots.set}, Admins: []format.PublicKey{founder.key}},
	}}
	grant, err := first.Grant(0, &a.Devices[0])
	if err != nil {
		return nil, err
	}
	grants := []format.Grant{grant}
	a.Delivery = &format.Delivery{Grants: format.HashGrants(grants), Escrow: escrowToRoots(first, 0, a.Charter)}
	rand.Read(a.Prev[:])
	for id, info := range nodes {
		n, err := info.node(id)
		if err != nil {
			return nil, err
		}
		a.Nodes = append(a.Nodes, n)
		a.Charter.Nodes = append(a.Charter.Nodes, n.Key)
	}
	if format.InTwoFailureZones(a.Nodes) {
		return nil, errTwoZones("put a node in a third, or leave /ZONE out of all their names")
	}
	a.Charter.Sign(a.Hash(), roots.key)
	a.Signature = key.Sign(a.Claim(a.Hash()))
	if _, err := state.GenesisPolicy(&a); err != nil {
		return nil, because(ErrInvalid, "%v", err)
	}
	return &format.Genesis{Amendment: a, Grants: grants}, nil
}
