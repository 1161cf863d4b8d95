//go:build linux

package writeback

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/kept"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// A loss is in the home before its changes leave the log, and stays until all whom it concerns have heard of it.
// It lies in the folder that keeps those changes, so whoever removes that while no mount runs has heard too.

const unreportedName = "unreported"

// A lossError says that some deferred changes were not saved, and are kept in a folder.
// Their cause is not wrapped: its errno would mislead the call that reports it.
type lossError struct {
	report    string
	folder    string
	overQuota bool // which programs do expect of a later call
}

func (e *lossError) Error() string {
	return fmt.Sprintf("%s; they are kept in %s, and removals fail until their directory has been synced", e.report, e.folder)
}

func (e *lossError) Unwrap() error {
	if e.overQuota {
		return client.ErrOverQuota
	}
	return nil
}

// unreported says who has yet to hear of one loss. It is stored by encoding/gob, so its fields must keep their names.
type unreported struct {
	Report    string
	OverQuota bool
	Untold    bool
	Processes []uint32
	Paths     map[string]lostPath
}

// Unreported returns a loss of deferred changes that no fsync has reported to those concerned, or nil.
// It comes before a removal or a rename on a home that has no mount.
func Unreported(c *client.Client, home string) error {
	return NewKeeper(c, home).LoadLosses().Unheard()
}

// storeLoss records that nobody has heard that some tickets were not saved.
func (k Keeper) storeLoss(e *lossError, tickets []*Ticket) error {
	l := NewLosses(k)
	for _, t := range tickets {
		l.Add(t, e)
	}
	return l.partOf(e).store(k, e.folder)
}

// storeAll brings the home up to date. The caller holds mu.
func (l *Losses) storeAll() {
	l.stored = slices.DeleteFunc(l.stored, func(e *lossError) bool {
		left := l.partOf(e)
		_ = left.store(l.keeper, e.folder) // At worst the next mount reports it again.
		return left.isEmpty()
	})
}

// partOf returns what is left of one loss. The caller holds mu.
func (l *Losses) partOf(e *lossError) *unreported {
	u := &unreported{Report: e.report, OverQuota: e.overQuota, Untold: l.untold == error(e), Paths: map[string]lostPath{}}
	for process, err := range l.byProcess {
		if err == error(e) {
			u.Processes = append(u.Processes, process)
		}
	}
	for at, lost := range l.byPath {
		if lost.err == error(e) {
			u.Paths[at] = lost.lostPath
		}
	}
	return u
}

func (u *unreported) isEmpty() bool { return !u.Untold && len(u.Processes) == 0 && len(u.Paths) == 0 }

func (u *unreported) store(k Keeper, folder string) error {
	name := filepath.Join(folder, unreportedName)
	if u.isEmpty() {
		return os.Remove(name)
	}
	var data bytes.Buffer
	if err := gob.NewEncoder(&data).Encode(u); err != nil {
		return err
	}
	return k.replace(name, &data)
}

// LoadLosses returns those that earlier mounts and commands have left unreported in a home.
func (k Keeper) LoadLosses() *Losses {
	hasEnded := func(process uint32) bool { return proc.Thread(process).HasEnded() }
	l := NewLosses(k)
	for _, folder := range Unsaved(k.home) {
		u := k.readUnreported(folder)
		if u == nil {
			continue
		}
		e := &lossError{u.Report, folder, u.OverQuota}
		l.stored = append(l.stored, e)
		if u.Untold {
			l.untold = e
		}
		for _, process := range slices.DeleteFunc(u.Processes, hasEnded) {
			l.byProcess[process] = e
		}
		for at, lost := range u.Paths {
			lost.Processes = slices.DeleteFunc(lost.Processes, hasEnded)
			l.byPath[at] = loss{e, lost}
		}
	}
	return l
}

// readUnreported returns nil if a folder has no such loss. One that cannot be read concerns the whole tree.
func (k Keeper) readUnreported(folder string) *unreported {
	data, err := os.ReadFile(filepath.Join(folder, unreportedName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	var plain io.Reader
	if err == nil {
		plain, err = kept.Open(k.client, bytes.NewReader(data))
	}
	u := new(unreported)
	if err != nil || gob.NewDecoder(plain).Decode(u) != nil {
		return &unreported{Report: "some deferred changes were not saved", Untold: true, Paths: map[string]lostPath{"/": {}}}
	}
	return u
}
