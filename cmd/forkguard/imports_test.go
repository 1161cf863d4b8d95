package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// layers is the order of docs/code.md. A package may import its own layer and the later ones.
var layers = []string{"cmd", "cli", "lab", "ops", "access", "client", "task", "device", "server", "rpc", "core", "sys"}

const module = "forkguard.dev/forkguard/"

// layerOf returns the name of the folder that puts one of our packages in its layer.
func layerOf(pkg string) string {
	inside := strings.TrimPrefix(strings.TrimPrefix(pkg, module), "internal/")
	layer, _, _ := strings.Cut(inside, "/")
	return layer
}

func TestImportsPointDown(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`,
		module+"cmd/...", module+"client/...", module+"internal/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(out)) {
		words := strings.Fields(line)
		pkg := words[0]
		if !slices.Contains(layers, layerOf(pkg)) {
			t.Errorf("%s has no place in the layers", pkg)
		}
		for _, used := range words[1:] {
			if why := forbidden(layerOf(pkg), used); why != "" {
				t.Errorf("%s imports %s, but %s", pkg, used, why)
			}
		}
	}
}

// forbidden returns why a layer may not import a package, or "" if it may.
func forbidden(from, used string) string {
	if !strings.HasPrefix(used, module) {
		if from == "core" && (used == "os" || used == "net") {
			return "the core knows no disk and no network"
		}
		return ""
	}
	to := layerOf(used)
	switch {
	case slices.Index(layers, to) < slices.Index(layers, from):
		return "that is a higher layer"
	case to == "server" && slices.Contains([]string{"access", "client", "task", "device"}, from):
		return "a client needs nothing of the server"
	case from == "access" && !slices.Contains([]string{"access", "client", "sys"}, to):
		return "front ends use the public client alone"
	case from == "core" && to != "core":
		return "the core stands alone"
	}
	return ""
}
