//go:build linux

package meta

import (
	"errors"
	"strings"

	"forkguard.dev/forkguard/client"
)

// IsWithin reports whether a path is dir or lies below it.
func IsWithin(at, dir string) bool {
	rest, found := strings.CutPrefix(at, dir)
	return found && (rest == "" || rest[0] == '/' || dir == "/")
}

// IsMissing reports whether err is a verified answer that nothing is at a path.
func IsMissing(err error) bool {
	return errors.Is(err, client.ErrNotExist) || errors.Is(err, client.ErrNotDir)
}

// IsElsewhere reports whether err says that a path does not hold what a change expected.
func IsElsewhere(err error) bool {
	return IsMissing(err) || errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrIsDir)
}
