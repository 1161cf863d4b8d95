// Forkguard is a shared file system that catches its servers when they lie.
package main

import (
	"os"

	"forkguard.dev/forkguard/internal/cli"
)

func main() { os.Exit(cli.Main()) }
