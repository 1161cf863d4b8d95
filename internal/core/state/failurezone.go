package state

import (
	"errors"
	"fmt"

	"forkguard.dev/forkguard/internal/core/format"
)

// checkFailureZones demands that all active nodes have a zone, or none. Nobody could
// say whether a copy on a node without one survives the loss of some zone.
func (p *Policy) checkFailureZones() error {
	var without []format.NodeID
	for _, n := range p.Nodes {
		if n.FailureZone == "" {
			if n.State == format.NodeActive {
				without = append(without, n.ID)
			}
			continue
		}
		if p.Settings.Apply < format.ApplyZones {
			return errors.New("no node can have a zone under this version of apply")
		}
		if err := n.FailureZone.Check(); err != nil {
			return err
		}
	}
	if len(without) > 0 && len(format.FailureZoneSizes(p.Nodes)) > 0 {
		return fmt.Errorf("if one active node has a zone, all need one, and nodes %v would have none", without)
	}
	return nil
}
