package gossip

import (
	"math/rand/v2"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

const (
	maxKnownPeers  = 32 // addresses that a device remembers
	maxSharedPeers = 4  // and passes on in each exchange
	// One round in seedEvery goes to an address from the settings, so that a
	// colleague who fills the book with accomplices cannot wall a device in.
	seedEvery = 8
)

// A peer is where a device is said to listen. Whoever answers there is checked.
type peer struct {
	Key  format.PublicKey
	Addr string
}

func (p *peer) Code(c *codec.Coder) {
	p.Key.Code(c)
	c.String(&p.Addr, 300)
}

// addressBook is a random sample of the devices that listen.
type addressBook struct {
	mu    sync.Mutex
	peers []peer
}

func (b *addressBook) learn(self format.PublicKey, peers []peer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, p := range peers {
		switch i := slices.IndexFunc(b.peers, func(old peer) bool { return old.Key == p.Key }); {
		case p.Key == self:
		case i >= 0:
			b.peers[i] = p
		case len(b.peers) < maxKnownPeers:
			b.peers = append(b.peers, p)
		default:
			b.peers[rand.N(maxKnownPeers)] = p
		}
	}
}

func (b *addressBook) forget(p peer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.peers = slices.DeleteFunc(b.peers, func(old peer) bool { return old == p })
}

func (b *addressBook) sample() []peer {
	b.mu.Lock()
	defer b.mu.Unlock()
	rand.Shuffle(len(b.peers), func(i, j int) { b.peers[i], b.peers[j] = b.peers[j], b.peers[i] })
	return slices.Clone(b.peers[:min(len(b.peers), maxSharedPeers)])
}

func (b *addressBook) pick(seeds []string) (peer, bool) {
	learnt := b.sample()
	switch {
	case len(seeds) > 0 && (len(learnt) == 0 || rand.N(seedEvery) == 0):
		return peer{Addr: seeds[rand.N(len(seeds))]}, true
	case len(learnt) > 0:
		return learnt[0], true
	}
	return peer{}, false
}
