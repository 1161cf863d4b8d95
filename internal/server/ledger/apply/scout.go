package apply

import (
	"runtime"
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/triestore"
)

const (
	// groupWeight is enough for the processor to wait for many records at once.
	groupWeight = 8
	maxScouts   = 2
)

// Scouts read what an entry's structures will look at, from memory or from disk, ahead of the goroutine that
// applies them. That goroutine reads for itself whatever they have not got to. They change nothing.
type scouts struct {
	version *triestore.Version
	groups  [][]*format.Structure
	taken   atomic.Int64 // of the groups
	running sync.WaitGroup

	reached, left int // the groups that applying has begun, and the structures that are left of the last
}

func startScouts(version *triestore.Version, items []epoch.Item, structures int) *scouts {
	s := &scouts{version: version}
	group, weight := make([]*format.Structure, 0, structures), 0
	for i := range items {
		for j := range items[i].Entries {
			structure := &items[i].Entries[j].Structure
			group = append(group, structure)
			if weight += epoch.Weight(structure); weight >= groupWeight {
				s.groups = append(s.groups, group)
				group, weight = group[len(group):], 0
			}
		}
	}
	if len(group) > 0 {
		s.groups = append(s.groups, group)
	}
	for range min(len(s.groups)-1, maxScouts, runtime.GOMAXPROCS(0)-1) {
		s.running.Go(func() { s.readUpTo(len(s.groups)) })
	}
	return s
}

// next is called before each structure.
func (s *scouts) next() {
	if s.left == 0 {
		s.left = len(s.groups[s.reached])
		s.reached++
		s.readUpTo(s.reached)
	}
	s.left--
}

func (s *scouts) readUpTo(groups int) {
	for i := s.taken.Load(); i < int64(groups); i = s.taken.Load() {
		if s.taken.CompareAndSwap(i, i+1) {
			s.version.Warm(waysOf(s.groups[i]...)...)
		}
	}
}

func waysOf(structures ...*format.Structure) []triestore.Ways {
	files := triestore.Ways{Root: layers.FilesRoot, Paths: make([]format.Path, 0, len(structures))}
	records := triestore.Ways{Root: layers.RegistryRoot, Tags: make([]format.Tag, len(structures))}
	for i, s := range structures {
		records.Tags[i] = state.DeviceTag(s.Device)
		for j := range s.Update.Changes {
			c := &s.Update.Changes[j]
			if files.Paths = append(files.Paths, c.Path); c.Action.HasTo() {
				files.Paths = append(files.Paths, c.To)
			}
		}
	}
	return []triestore.Ways{files, records}
}
