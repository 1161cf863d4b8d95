package client

import "forkguard.dev/forkguard/internal/device/home"

// HasPassphrase reports whether the key in a home is under one now.
func HasPassphrase(dir string) bool { return home.Dir(dir).HasPassphrase() }
