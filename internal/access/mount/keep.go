//go:build linux

package mount

import (
	"bytes"
	"errors"
	"fmt"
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
			if err := keepFile(filepath.Join(dir, name), t.data); err != nil {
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
func keepFile(name string, data []byte) error {
	out, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = out.Write(data)
	if err := errors.Join(err, out.Sync(), out.Close()); err != nil {
		return errors.Join(err, os.Remove(name))
	}
	return nil
}
