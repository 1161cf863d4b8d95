//go:build !linux

package mount

import (
	"context"
	"log/slog"

	"forkguard.dev/forkguard/client"
)

// SaveDeferred does nothing where there are no mounts.
func SaveDeferred(context.Context, *client.Client, string, *slog.Logger) error { return nil }

// KeepDeferredReplacements does nothing where there are no mounts.
func KeepDeferredReplacements(string, *slog.Logger) error { return nil }
