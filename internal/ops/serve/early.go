package serve

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// isEarlyGenesis reports whether data begins as a genesis of commit 0cdb90b does. Its settings
// have one number fewer, so its count of nodes stands where later ones end their zero head.
func isEarlyGenesis(data []byte) bool {
	var number, signer, nodes uint64
	var previous format.Hash
	var hasSettings bool
	var s format.Settings
	codec.Decode(data, codec.Func(func(c *codec.Coder) { // fails at the rest, which is not read
		codec.Uint(c, &number)
		previous.Code(c)
		codec.Uint(c, &signer)
		c.Bool(&hasSettings)
		for _, field := range []*uint32{&s.Apply, &s.Vouchers, &s.Retention, &s.Generation} {
			codec.Uint(c, field)
		}
		s.Resume.Code(c)
		codec.Uint(c, &nodes)
	}))
	neverResumed := s.Generation == 0 && s.Resume == format.Head{}
	return s.Apply == 1 && neverResumed && nodes > 0
}
