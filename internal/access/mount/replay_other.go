//go:build !linux

package mount

import (
	"context"
	"log/slog"

	"forkguard.dev/forkguard/client"
)

// SaveDeferred does nothing where there are no mounts.
func SaveDeferred(context.Context, *client.Client, string, *slog.Logger) error { return nil }
