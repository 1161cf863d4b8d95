package ledger

import "fmt"

// AwaitFlush returns once the flush that the last checkpoint began has been written.
func (l *Ledger) AwaitFlush() { l.Tree.awaitFlush(false) }

// RootUsage describes the layers of the root directory.
func (l *Ledger) RootUsage() string { return fmt.Sprint(l.Tree.dirUsages[rootDir]) }
