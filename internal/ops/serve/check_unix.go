//go:build unix

package serve

import "golang.org/x/sys/unix"

func mayWrite(dir string) error { return unix.Access(dir, unix.W_OK) }

func checkSystem() error { return nil }
