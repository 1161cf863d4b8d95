package main

import (
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestANoteUnderOtherRootKeysIsJudgedOnlyOnItsAuthorsWord(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	source := fx.Must(device.ParseNote(s.ok("forkguard dev up c --nodes 1 >/dev/null; bob ls / && bob note")))
	root, node := fx.Key("other root"), fx.Key("other node")
	author := verify.Client{Key: fx.Key("author")}
	author.Head = source.Head
	author.Head.Header.Tickets[0]++
	author.Head.Signature = node.Sign(author.Head.Head().Claim(source.FS, 0))
	note := author.HeadNote(source.FS)
	note.Charter = &format.Charter{Number: 1, Roots: []format.RootSet{fx.Roots(1, root)}, Nodes: []format.PublicKey{node.Public()}}
	note.Charter.Sign(source.FS, root)
	if err := os.WriteFile(filepath.Join(s.dir, "theirs"), []byte(device.FormatNote(note)), 0o600); err != nil {
		t.Fatal(err)
	}
	s.exits(1, "bob compare theirs", "other root keys", "compare --trusted")
	s.exits(2, "bob compare --trusted 127.0.0.1:1", "not an address")
	s.prints("alice note | bob compare --trusted -", "consistent\n")
	s.exits(4, "bob compare --trusted theirs", "ALARM")
}
