package ledger

import (
	"fmt"

	"forkguard.dev/forkguard/internal/server/ledger/layers"
)

// AwaitFlush returns once the flush that the last checkpoint began has been written.
func (l *Ledger) AwaitFlush() { l.Tree.AwaitFlush(false) }

// RootUsage describes the layers of the root directory.
func (l *Ledger) RootUsage() string { return fmt.Sprint(l.Tree.Usages[layers.RootDir]) }
