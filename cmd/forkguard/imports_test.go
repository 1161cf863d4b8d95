package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// layers is the order of docs/code.md. A name stands for all that is below it.
var layers = []string{
	"cmd", "cli", "lab", "serve", "monitor", "web", "share", "transfer", "mount",
	"client", "device", "gossip", "content", "secret", "cache", "ring", "home",
	"node", "bulk", "wire", "verify", "proof", "state", "tree", "format", "codec", "durable", "elapsed", "heap", "spare",
}

func TestImportsPointDown(t *testing.T) {
	const module = "forkguard.dev/forkguard/"
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`,
		module+"cmd/...", module+"client/...", module+"internal/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	depth := func(pkg string) int {
		top, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(pkg, module), "internal/"), "/")
		return slices.Index(layers, top)
	}
	layer := func(name string) int { return slices.Index(layers, name) }
	for line := range strings.Lines(string(out)) {
		words := strings.Fields(line)
		pkg, from := words[0], depth(words[0])
		if from < 0 {
			t.Errorf("%s has no place in the layers", pkg)
		}
		for _, used := range words[1:] {
			to, ours := depth(used), strings.HasPrefix(used, module)
			switch {
			case ours && to < from:
				t.Errorf("%s imports %s, which is above it", pkg, used)
			case ours && to == layer("node") && layer("mount") <= from && from < to:
				t.Errorf("%s is part of the client, and imports %s", pkg, used)
			case layer("verify") <= from && from <= layer("codec") && (used == "os" || used == "net"):
				t.Errorf("%s imports %s, but should know no disk and no network", pkg, used)
			}
		}
	}
}
