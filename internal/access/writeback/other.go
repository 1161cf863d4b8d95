//go:build !linux

package writeback

import (
	"context"
	"log/slog"

	"forkguard.dev/forkguard/client"
)

// SaveDeferred does nothing where there are no mounts.
func SaveDeferred(context.Context, *client.Client, string, *slog.Logger) error { return nil }

// Unreported returns nil where there are no mounts.
func Unreported(*client.Client, string) error { return nil }

// KeepDeferredReplacements does nothing where there are no mounts.
func KeepDeferredReplacements(*client.Client, string, *slog.Logger) error { return nil }
