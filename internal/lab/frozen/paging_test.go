package frozen

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

func visitAll(w *merkle.Walk, trie *merkle.Node) {
	w.Range(trie, nil, func(leaf *merkle.Node, _ []byte) bool {
		visitAll(w, leaf.Children())
		return true
	})
}

func TestFrozenTreesMoveIntoPages(t *testing.T) {
	for _, archive := range fx.Must(filepath.Glob("testdata/*.tar.*")) {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			dir := t.TempDir()
			tar(t, "-xf", archive, "--no-same-owner", "-C", dir)
			var genesis format.Genesis
			ok(t, codec.Decode(fx.Must(os.ReadFile(filepath.Join(dir, "genesis"))), &genesis))
			node := "nodes/0"
			if strings.Contains(archive, "cluster-") {
				node = "n0"
			}
			o := store.Options{Dir: filepath.Join(dir, node, "data", "ledger"), Upgrade: true, TreeMemory: 1}
			l := fx.Must(ledger.Open(o, &genesis))
			for deadline := time.Now().Add(time.Minute); l.Tree.PageStats().Bytes == 0 && time.Now().Before(deadline); {
				time.Sleep(time.Millisecond)
			}
			ok(t, l.Close())

			l = fx.Must(ledger.Open(o, &genesis))
			defer l.Close()
			var w merkle.Walk
			w.Record()
			defer w.Release()
			tip := l.History.Tip()
			for trie, hash := range map[*merkle.Node]format.Hash{tip.State.Files: tip.Header.Files, tip.State.Registry: tip.Header.Registry} {
				before := l.Tree.PageStats().Reads
				visitAll(&w, trie)
				ok(t, w.Err())
				if _, err := merkle.NewParser().Parse(w.Witness(trie), hash); err != nil || l.Tree.PageStats().Reads == before {
					t.Errorf("%d pages were read for a trie: %v", l.Tree.PageStats().Reads-before, err)
				}
			}
		})
	}
}
