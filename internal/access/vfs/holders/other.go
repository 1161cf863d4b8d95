//go:build !linux

package holders

import "context"

// Fenced returns ctx where there are no mounts.
func Fenced(ctx context.Context, _ string) context.Context { return ctx }

// Describe returns none where there are no mounts.
func Describe(string) []string { return nil }
