package resave

import (
	"path"
	"slices"
)

// keepPrivate has each change wait, when it is saved again, for the readers that its file had got by the end
// of the history that was cut off. Its directory may have been made private only after the change.
func keepPrivate(list []CutOff, lastZoneDepth func(name string) int) {
	moved := lastNames{}
	for i, x := range slices.Backward(list) {
		last := moved.of(x.target())
		list[i].change.ZoneDepth = max(x.change.ZoneDepth, uint16(lastZoneDepth(last)))
		if x.Op == "rename" {
			delete(moved, x.To)
			moved[x.Path] = last
		}
	}
}

// lastNames gives, for each path that is renamed later, where it ends up.
type lastNames map[string]string

func (moved lastNames) of(name string) string {
	for dir := name; len(dir) > 1; dir = path.Dir(dir) {
		if to, isMoved := moved[dir]; isMoved {
			return to + name[len(dir):]
		}
	}
	return name
}
