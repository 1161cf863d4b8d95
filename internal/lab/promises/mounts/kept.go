//go:build linux

package main

import (
	"os"
	"path/filepath"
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
}

func readKept(home string) (all []keptChanges) {
	lists, _ := filepath.Glob(filepath.Join(home, "unsaved", "*", "changes.txt"))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		info, err := os.Stat(list)
		if err != nil || strings.HasPrefix(string(text), "Writes to an open file") { // Those were not deferred, and excuse nothing.
			continue
		}
		k := keptChanges{at: momentOf(info.ModTime()), copies: map[string]string{}}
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
