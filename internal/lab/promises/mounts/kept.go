//go:build linux

package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// clockSlack allows for the times of files, which are coarse, and of logs, whose clock is another.
const clockSlack = moment(20 * time.Millisecond)

// keptBytes reports whether all that a failed close or fsync could not save is in a copy in unsaved/.
func (j *judge) keptBytes(e event) bool {
	if e.Unsaved == nil {
		return true
	}
	copies, _ := filepath.Glob(filepath.Join(j.home(machineNamed(e.Machine)), "unsaved", "*", "[0-9]*"))
	for _, name := range copies {
		info, err := os.Stat(name)
		if err != nil || momentOf(info.ModTime())+clockSlack < e.Start {
			continue
		}
		if text, _ := os.ReadFile(name); strings.Contains(string(text), string(e.Unsaved)) {
			return true
		}
	}
	return false
}

// keptChanges are what a mount has put in one folder of unsaved/.
type keptChanges struct {
	at     moment
	copies map[string]string // by path: the file that has its contents, or ""
	// heard is when the last of those concerned was told, and told has the programs whose fsync has reported it.
	heard moment
	told  map[string]bool
}

// reportsLoss reports whether an EIO is that of some deferred changes which were not saved. Until all whom such a loss concerns have
// heard of it, it fails removals, renames, links, and one fsync of each program. Any other call must be on one of its own paths.
func (j *judge) reportsLoss(e event) bool {
	call, _, _ := strings.Cut(strings.ReplaceAll(e.Error, ":", " "), " ")
	for _, k := range j.kept[e.Machine] {
		if k.at-clockSlack > e.End || e.Start-clockSlack > k.heard {
			continue
		}
		if slices.Contains([]string{"rename", "link", "unlink", "remove", "rmdir"}, call) || k.concerns(e.Path) {
			return true
		}
		if call == "fsync" && !k.told[e.Worker] {
			k.told[e.Worker] = true
			return true
		}
	}
	return false
}

// concerns reports whether a path is that of a kept change, or lies above or below one.
func (k keptChanges) concerns(path string) bool {
	for lost := range k.copies {
		if strings.HasPrefix(lost+"/", path+"/") || strings.HasPrefix(path, lost+"/") {
			return true
		}
	}
	return false
}

// timeHeard returns when the mount removed a folder's record of who has yet to hear of its loss.
func timeHeard(folder string) moment {
	info, err := os.Stat(folder)
	if _, unreported := os.Stat(filepath.Join(folder, "unreported")); err != nil || unreported == nil {
		return never
	}
	return momentOf(info.ModTime())
}

func readKept(home string) (all []keptChanges) {
	lists, _ := filepath.Glob(filepath.Join(home, "unsaved", "*", "changes.txt"))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		info, err := os.Stat(list)
		if err != nil || strings.HasPrefix(string(text), "Writes to an open file") { // Those were not deferred, and excuse nothing.
			continue
		}
		k := keptChanges{at: momentOf(info.ModTime()), copies: map[string]string{}, heard: timeHeard(filepath.Dir(list)), told: map[string]bool{}}
		for line := range strings.Lines(string(text)) {
			fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
			for _, field := range fields[1:] {
				if path, isPath := strings.CutPrefix(field, "/"); isPath {
					k.copies[path] = ""
				} else {
					k.copies[fields[1][1:]] = filepath.Join(filepath.Dir(list), field)
				}
			}
		}
		all = append(all, k)
	}
	return all
}

// keptCopy reports whether the machine of an event has said, in unsaved/, that a change
// to a path was not saved since then. It returns the copy of the file, if there is one.
func (j *judge) keptCopy(e event, path string) (copy string, kept bool) {
	for _, k := range j.kept[e.Machine] {
		if file, listed := k.copies[path]; listed && k.at+clockSlack > e.Start {
			return file, true
		}
	}
	return "", false
}
