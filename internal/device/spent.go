package device

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A note proves a fork by its author's counter, which the other branch must be unable to reach. But
// a successor starts from the counter on the chosen history, and its key may have signed later ones on heads of
// that history: its predecessor's last window, and the seals of successors that were given up. The servers
// could order those on another branch. So a successor seals until its counter is beyond them all.

// spentFile holds the highest counter of a successor that was given up.
const spentFile = "spent"

func readSpent(dir string) (uint32, error) {
	data, err := os.ReadFile(filepath.Join(dir, spentFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil || len(data) != 4 {
		return 0, err
	}
	return binary.BigEndian.Uint32(data), nil
}

// keepSpent notes the counters of earlier successors, before their folders are used again.
func keepSpent(dir string) error {
	spent, err := readSpent(dir)
	if err != nil {
		return err
	}
	highest := spent
	for _, folder := range []string{successorDir, chosenDir} {
		highest = max(highest, highestCounter(filepath.Join(dir, folder)))
	}
	if highest == spent {
		return nil
	}
	return durable.WriteFile(filepath.Join(dir, spentFile), binary.BigEndian.AppendUint32(nil, highest))
}

// highestCounter returns 0 for a folder with no journal that can be read. That must not prevent recovery.
func highestCounter(dir string) uint32 {
	if _, err := os.Stat(dir); err != nil {
		return 0
	}
	_, m, _, _ := openJournal(dir)
	return m.Settled + uint32(len(m.Pending))
}

// skipSpent has a successor seal until its counter is one that d's key has never signed on its history.
func (d *Device) skipSpent(ctx context.Context, next *Device) error {
	spent, err := readSpent(d.config.Dir)
	if err != nil {
		return err
	}
	d.mu.Lock()
	signed := d.verifier.NextCounter() - 1
	d.mu.Unlock()
	next.mu.Lock()
	defer next.mu.Unlock()
	// Whatever d signed more than a window later has a view that was cut off.
	spent = max(spent, min(signed, next.verifier.Settled+wire.MaxWindow))
	for next.verifier.Settled <= spent {
		for next.verifier.NextCounter() <= spent+1 && len(next.pipeline.inFlight) < next.config.Window {
			if _, err := next.pipeline.signCounted(format.Structure{Op: format.OpSeal}, &Draft{}); err != nil {
				return err
			}
		}
		if err := next.sealer.awaitSeals(ctx, func() bool { return len(next.pipeline.inFlight) == 0 }); err != nil {
			return err
		}
	}
	return nil
}
