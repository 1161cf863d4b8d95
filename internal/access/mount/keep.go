//go:build linux

package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"forkguard.dev/forkguard/internal/sys/durable"
)

// keepUnsaved writes a new folder with a list of changes, and a copy of each file
// that they would have written. It keeps all that it can, on disk, and returns the folder.
func keepUnsaved(home, report string, tickets []*ticket) (string, error) {
	return keepChanges(home, report, tickets, func(t *ticket) io.Reader { return bytes.NewReader(t.data) })
}

// keepDraft is keepUnsaved for the contents of one file.
func keepDraft(home, report, at string, contents io.Reader) (string, error) {
	return keepChanges(home, report, []*ticket{newTicket(actionWrite, at)}, func(*ticket) io.Reader { return contents })
}

func keepChanges(home, report string, tickets []*ticket, contents func(*ticket) io.Reader) (string, error) {
	parent := filepath.Join(home, unsavedDir)
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return parent, err
	}
	dir, err := os.MkdirTemp(parent, time.Now().Format("2006-01-02T150405-"))
	if err != nil {
		return parent, err
	}
	var errs []error
	var list bytes.Buffer
	fmt.Fprintf(&list, "%s\n\n", report)
	for i, t := range tickets {
		fmt.Fprintf(&list, "%s\t%s", t.action, strings.Join(t.paths, "\t"))
		if t.action == actionWrite {
			name := fmt.Sprintf("%04d-%.60s", i, path.Base(t.paths[0]))
			if err := keepFile(filepath.Join(dir, name), contents(t)); err != nil {
				errs = append(errs, err)
				name = "(no copy could be kept)"
			}
			fmt.Fprintf(&list, "\t%s", name)
		}
		fmt.Fprintln(&list)
	}
	errs = append(errs, durable.WriteFile(filepath.Join(dir, "changes.txt"), list.Bytes()))
	errs = append(errs, durable.SyncDir(parent), durable.SyncDir(home))
	return dir, errors.Join(errs...)
}

// discardKept removes what an attempt to keep changes has left in a folder, if it made one.
func discardKept(home, dir string) {
	if dir != filepath.Join(home, unsavedDir) {
		_ = os.RemoveAll(dir) // At worst a partial copy stays beside the whole one.
	}
}

// keepFile writes a whole copy or none.
func keepFile(name string, contents io.Reader) error {
	out, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, contents)
	if err := errors.Join(err, out.Sync(), out.Close()); err != nil {
		return errors.Join(err, os.Remove(name))
	}
	return nil
}
