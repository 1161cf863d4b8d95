package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"forkguard.dev/forkguard/internal/server/blocks"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/raftlog"
	"forkguard.dev/forkguard/internal/server/rebuild"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A change of cluster is first written down in the data folder, and carried out by the next start before
// anything is opened. Each step can be repeated, so a crash leaves the node in one cluster or the other.
const (
	orderFile   = "rebuild"  // a rebuild.Order
	seededLog   = "log.new"  // the log that goes with that
	rejoinFile  = "rejoin"   // empty
	salvageFile = "rejoined" // empty; it stays until the old log's blocks are stored
)

func storeOrder(data string, order rebuild.Order, tail [][]byte) error {
	log := filepath.Join(data, seededLog)
	// A rejoin that is still due would set aside what the order keeps.
	if err := errors.Join(os.RemoveAll(log), os.RemoveAll(filepath.Join(data, rejoinFile))); err != nil {
		return err
	}
	if err := raftlog.Seed(log, order.Voters, tail); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(data, orderFile), seal(&order))
}

// Rejoin has the node with the given data set its ledger and its log aside at its next start.
// It keeps its blocks, those in the log too, and joins whichever cluster works.
func Rejoin(data string) error { return durable.WriteFile(filepath.Join(data, rejoinFile), nil) }

// reseed carries out what storeOrder and Rejoin have left.
func (n *Node) reseed() error {
	if err := n.carryOut(orderFile, n.followOrder); err != nil {
		return fmt.Errorf("finishing a rebuild: %w", err)
	}
	return n.carryOut(rejoinFile, func([]byte) error {
		if err := errors.Join(durable.WriteFile(n.path(salvageFile), nil), n.takeOverOwnDisks()); err != nil {
			return err
		}
		// Those may be from a history that the others have left.
		if err := n.membership.saveVotersOf(0, n.membership.lastVoters(), raftlog.CommittedVoters{}); err != nil {
			return err
		}
		if err := errors.Join(n.setDataAside("ledger"), n.retireOtherLedgers(), n.setDataAside("log")); err != nil {
			return err
		}
		return errors.Join(os.RemoveAll(n.path(clusterFile)), durable.SyncDir(n.config.DataDir))
	})
}

// carryOut gives do the contents of a file, if that exists, and then removes it.
func (n *Node) carryOut(name string, do func([]byte) error) error {
	data, err := os.ReadFile(n.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if err := do(data); err != nil {
		return err
	}
	return errors.Join(os.Remove(n.path(name)), durable.SyncDir(n.config.DataDir))
}

func (n *Node) followOrder(sealed []byte) error {
	var order rebuild.Order
	if err := unseal(sealed, &order); err != nil {
		return err
	}
	if err := errors.Join(n.reseedLedger(order.Fate), n.retireOtherLedgers()); err != nil {
		return err
	}
	if n.has(seededLog) {
		if err := n.setDataAside("log"); err != nil {
			return err
		}
		if err := durable.Rename(n.path(seededLog), n.path("log")); err != nil {
			return err
		}
	}
	return enterCluster(n.config.DataDir, n.membership, order.Plan)
}

func (n *Node) reseedLedger(fate rebuild.Fate) error {
	options := store.Options{Dir: n.path("ledger"), Logger: n.config.Logger}
	switch {
	case fate == rebuild.SetAside:
		return errors.Join(os.RemoveAll(n.path(takenOverFile)), n.setDataAside("ledger"))
	case fate == rebuild.Kept:
		return store.Renumber(options, raftlog.SeedIndex)
	case n.has("ledger"):
		return store.Renumber(options, 0)
	}
	return nil
}

func enterCluster(data string, m *membership, plan rebuild.Plan) error {
	if err := m.adopt(plan); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(data, clusterFile), seal(&plan.Cluster))
}

// retireOtherLedgers keeps the node from going back to a ledger whose index is one of the old cluster's log.
func (n *Node) retireOtherLedgers() error {
	files, err := os.ReadDir(n.config.DataDir)
	for _, file := range files {
		if name := file.Name(); strings.HasPrefix(name, ownDamaged) || name == "ledger.old" {
			err = errors.Join(err, n.setDataAside(name))
		}
	}
	return err
}

// setDataAside renames a ledger or a log, if there is one. It replaces no other, since any may hold the only copy of some saves.
func (n *Node) setDataAside(name string) error {
	if !n.has(name) {
		return nil
	}
	if err := errors.Join(os.RemoveAll(n.path(sweptFile)), blocks.ForgetUploads(n.path("blocks"))); err != nil {
		return err
	}
	kind, _, _ := strings.Cut(name, ".")
	_, err := n.shelf.put(name, kind+".unused")
	return err
}
