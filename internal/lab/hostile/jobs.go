package hostile

import (
	"math/rand/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// deviceOf returns the key of a connection's device. A job is treated like the device that made its token.
func (s *Server) deviceOf(conn *wire.Conn) format.PublicKey {
	key := conn.Peer
	if job, ok := conn.Job(); ok {
		s.home(key).Use(func(h *branch.History) {
			if maker := h.Tip().State.Policy.Device(job.Token.Maker); maker != nil {
				key = maker.Key
			}
		})
	}
	return key
}

// offerSlot gives a job on a branch a counter there.
func (l *link) offerSlot() error {
	offer := wire.Offer{Slot: format.FirstJob + rand.N(format.DeviceID(format.MaxJobs))}
	l.branch.Use(func(h *branch.History) {
		tip := &h.Tip().State
		offer.Counter = tip.Counter(new(merkle.Walk), offer.Slot)
		offer.Last = tip.Device(new(merkle.Walk), offer.Slot).Last
	})
	return l.client.Send(wire.KindOffer, &offer)
}
