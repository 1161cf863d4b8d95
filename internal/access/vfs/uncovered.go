//go:build linux

package vfs

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A cover ends with the mount beneath it, and the next mount would take private writes for shared ones. So the home lists
// the covers in the mount's own namespace, and the next mount changes nothing at such a path until it is covered again.

// coversName is the file in the home that has a quoted path on each line.
const coversName = "covers"

// A coverList keeps that file. Its lock is taken after all others. The zero value keeps nothing.
type coverList struct {
	file string

	mu     sync.Mutex
	lost   []string // with an earlier mount
	stored []string
}

func loadCovers(home string) *coverList {
	c := &coverList{file: filepath.Join(home, coversName)}
	text, _ := os.ReadFile(c.file) // Mostly there is none.
	for line := range strings.Lines(string(text)) {
		if at, err := strconv.Unquote(strings.TrimSpace(line)); err == nil {
			c.lost = append(c.lost, at)
		}
	}
	c.stored = slices.Clone(c.lost)
	return c
}

// NoteCovers lists in a home the paths that were covered on a mount which has been killed.
func NoteCovers(home string, covered []string) error { return loadCovers(home).note(covered) }

// note stores the paths that are covered now.
func (c *coverList) note(covered []string) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lost = slices.DeleteFunc(c.stillLost(), func(at string) bool { return slices.Contains(covered, at) })
	all := deleteItem(slices.Concat(c.lost, covered), "/") // A cover of the whole folder hides no single name.
	if slices.Equal(all, c.stored) {
		return nil
	}
	var text []byte
	for _, at := range all {
		text = fmt.Appendf(text, "%q\n", at)
	}
	if len(all) == 0 {
		err = os.RemoveAll(c.file)
	} else {
		err = durable.WriteFile(c.file, text)
	}
	if err == nil {
		c.stored = all
	}
	return err
}

// stillLost returns lost, unless the user has removed the file. The caller holds mu.
func (c *coverList) stillLost() []string {
	if len(c.lost) > 0 {
		if _, err := os.Stat(c.file); os.IsNotExist(err) {
			c.lost, c.stored = nil, nil
		}
	}
	return c.lost
}

func (c *coverList) lostPaths() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.stillLost())
}

func (c *coverList) errorFor(at string) error {
	return fmt.Errorf("what was mounted on %q has gone with an earlier mount, so nothing there is changed: mount it again, or remove %s", at, c.file)
}

// checkUncovered fails if a name in dir, or dir itself for "", has lost its cover.
func (ns *namespace) checkUncovered(dir *node, name string) error {
	for _, lost := range ns.covers.lostPaths() {
		if meta.IsWithin(path.Join(ns.table.pathOf(dir), name), lost) {
			return ns.covers.errorFor(lost)
		}
	}
	return nil
}

// watchCovers keeps the home's list up to date until stop returns.
func (ns *namespace) watchCovers() (stop func()) {
	if ns.covers.file == "" {
		return func() {}
	}
	for _, lost := range ns.covers.lostPaths() {
		ns.Logger.Warn("a name is uncovered", "error", ns.covers.errorFor(lost))
	}
	return ns.conn.WatchCovers(func(paths []string) {
		if err := ns.covers.note(paths); err != nil {
			ns.Logger.Warn("the next mount will not know what is mounted on this one", "error", err)
		}
	})
}
