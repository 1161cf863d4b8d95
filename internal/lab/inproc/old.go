package inproc

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
)

// StartWithoutCharter is Start for a file system that was founded under version 3 of apply.
func StartWithoutCharter(t testing.TB, nodes int, users ...string) *Cluster {
	t.Helper()
	return start(t, nodes, users, func(c *Cluster) {
		var genesis format.Genesis
		c.must(codec.Decode(c.Genesis, &genesis))
		c.must(RefoundWithoutCharter(c.Home(c.admin), &genesis.Amendment))
		c.Genesis = codec.Encode(&genesis)
	})
}

// RefoundWithoutCharter turns a genesis into one of version 3 of apply, and has its founder's home pin that.
func RefoundWithoutCharter(dir string, a *format.Amendment) error {
	key, err := home.Dir(dir).Key(nil)
	if err != nil {
		return err
	}
	a.Settings.Apply = format.ApplySignedPaths
	a.Charter = nil
	a.Signature = key.Sign(a.Claim(a.Hash()))
	return home.Dir(dir).ChangeSettings(func(s *home.Settings) error {
		s.Pin(a.Hash(), a.Nodes)
		return nil
	})
}
