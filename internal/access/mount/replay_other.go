//go:build !linux

package mount

import (
	"context"
	"log/slog"

	"forkguard.dev/forkguard/client"
)

// SaveDeferred does nothing where there are no mounts.
func SaveDeferred(context.Context, *client.Client, string, *slog.Logger) error { return nil }

// Unreported returns nil where there are no mounts.
func Unreported(*client.Client, string) error { return nil }

// FencedByEarlierMounts returns ctx where there are no mounts.
func FencedByEarlierMounts(ctx context.Context, _ string) context.Context { return ctx }

// CheckEarlierLocks returns nil where there are no mounts.
func CheckEarlierLocks(string) error { return nil }

// EarlierLocks returns none where there are no mounts.
func EarlierLocks(string) []string { return nil }

// KeepDeferredReplacements does nothing where there are no mounts.
func KeepDeferredReplacements(*client.Client, string, *slog.Logger) error { return nil }
