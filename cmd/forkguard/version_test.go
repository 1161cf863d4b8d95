package main

import (
	"net"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/node"
)

func TestClusterStatusShowsVersionsAndDisks(t *testing.T) {
	s := newShell(t)
	s.ok("forkguard dev up c --nodes 1")
	s.holds(s.ok(`bob cluster status | grep -F "$(forkguard --version | cut -d ' ' -f 3)"`), `\d \wiB of [\d.]+ \wiB`)
}

func TestAClientOfAnotherProtocolSaysWhatToUpgrade(t *testing.T) {
	differsAsGuest(t, "a process gives this warning once, so a later guest misses it")
	for words, protocol := range map[string]uint32{"too old": wire.Protocol() + 1, "too new": wire.Protocol() - 1} {
		t.Run(words, func(t *testing.T) {
			s := newShell(t)
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			s.ok("alice found --user alice $(forkguard node init n --addr " + l.Addr().String() + ")")
			key, err := node.ReadKey(filepath.Join(s.dir, "n", "key"))
			if err != nil {
				t.Fatal(err)
			}
			go wire.NewEndpoint(key, nil).Serve(t.Context(), l, []wire.Service{wire.Versions}, func(conn *wire.Conn) {
				wire.ServeOneRPC(conn, func(wire.Kind, []byte) (codec.Value, error) {
					return &wire.Version{Release: "9.9", Protocol: protocol}, nil
				})
			})
			s.holds(s.exits(3, "alice cluster status"), words+`.*"9\.9"`)
			s.background("alice ls / 2>said")
			s.ok("until grep -qs '" + words + "' said; do sleep 0.1; done")
		})
	}
}

func TestAnEarlyGenesisIsNotCalledDamaged(t *testing.T) {
	s := newShell(t)
	early, err := filepath.Abs("../../internal/lab/frozen/testdata/genesis-0cdb90b")
	if err != nil {
		t.Fatal(err)
	}
	s.ok("alice found --user alice $(forkguard node init n --addr 127.0.0.1:7400); head -c 100 genesis >n/genesis")
	s.exits(1, "forkguard node run n", "damaged")
	s.exits(1, "forkguard node run n --genesis '"+early+"'", "0cdb90b", "docs/upgrading.md")
}

func TestAnEarlyHomeIsNotCalledDamaged(t *testing.T) {
	s := newShell(t)
	early, err := filepath.Abs("../../internal/lab/frozen/testdata/journal-0cdb90b")
	if err != nil {
		t.Fatal(err)
	}
	s.ok("forkguard --home h found --user alice $(forkguard node init n --addr 127.0.0.1:7400) && mkdir -p h/state")
	s.ok("head -c 20 '" + early + "' >h/state/journal")
	s.exits(1, "forkguard --home h ls /", "damaged")
	s.ok("cp '" + early + "' h/state/journal")
	s.exits(1, "forkguard --home h ls /", "0cdb90b", "docs/upgrading.md")
	s.ok("! forkguard --home h ls / 2>said && ! grep damaged said && cmp '" + early + "' h/state/journal")
}
