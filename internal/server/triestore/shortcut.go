package triestore

import "forkguard.dev/forkguard/internal/core/merkle"

// A shortcut says that two tries differ only in two subtries, at the same place. A commit learns that of each
// run that it stores. It spares a Differ most of the branches, which have left the cache by then.
type shortcut struct {
	from [2]ref // before and after. A flush may replace either, and the shortcut is then not found
	to   [2]Trie
}

// shortcutOf returns all of an edited run's but the new refs. It reports false if its old end has been kept, and has no ref any more.
func shortcutOf(run *merkle.Node) (s shortcut, ok bool) {
	old := run.Unedited()
	s.from[0] = ref(old.Ref())
	if _, end := old.Run(); end != nil {
		s.to[0] = Trie{end.Hash(), ref(end.Ref())}
		return s, end.Ref() != 0
	}
	return s, true
}

// takeShortcuts readies those between two versions, if the one follows the other and nobody has taken them before.
func (d *Differ) takeShortcuts() {
	if d.versions[1].number != d.versions[0].number+1 {
		return
	}
	taken := d.versions[1].shortcuts.Swap(nil)
	if taken == nil {
		return
	}
	d.shortcuts = make(map[[2]ref]*[2]Trie, len(*taken))
	for i := range *taken {
		s := &(*taken)[i]
		d.shortcuts[s.from] = &s.to
	}
	for i := range *taken { // the processor can wait for all of these at once
		for side, t := range (*taken)[i].to {
			d.touched += d.readers[side].touch(t.ref)
		}
	}
}
