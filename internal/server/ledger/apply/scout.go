package apply

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
)

// maxAheadWeight keeps what has been opened ahead near the size of a core's cache.
const maxAheadWeight = 128

// openAhead has lanes open what the first of some structures will look at, and returns how many those are. It
// stops where the epoch is likely to end, since the next one has a walk of its own.
func (b *epochBuilder) openAhead(structures []*format.Structure) (count int) {
	weight, room := 0, min(maxAheadWeight, b.writer.usualCost.room(b.cost)+laneWeight)
	for ; count < len(structures) && (count == 0 || weight < room); count++ {
		weight += epoch.Weight(structures[count])
	}
	b.before.Version.OpenAhead(&b.walk, waysOf(structures[:count]...), lanesFor(weight))
	return count
}

func waysOf(structures ...*format.Structure) (ways [2][]merkle.Way) {
	files, records := make([]merkle.Way, 0, len(structures)*5/4+1), make([]merkle.Way, 0, len(structures)*5/4+1)
	add := func(path format.Path) {
		if len(path) > 0 {
			files = append(files, merkle.WayTo(path))
		}
	}
	for _, s := range structures {
		if records = append(records, merkle.Way{Tag: state.DeviceTag(s.Device)}); s.Job != nil {
			records = append(records, merkle.Way{Tag: state.TenancyTag(s.Device)})
		}
		for j := range s.Update.Changes {
			c := &s.Update.Changes[j]
			if add(c.Path); c.Action.HasTo() {
				add(c.To)
			}
		}
	}
	ways[layers.FilesRoot], ways[layers.RegistryRoot] = files, records
	return ways
}

func structuresOf(items []epoch.Item) []*format.Structure {
	var all []*format.Structure
	for i := range items {
		for j := range items[i].Entries {
			all = append(all, &items[i].Entries[j].Structure)
		}
	}
	return all
}
