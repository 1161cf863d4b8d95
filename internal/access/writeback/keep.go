//go:build linux

package writeback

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

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/kept"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A Keeper writes in a home's unsavedDir. Under a passphrase it shows neither names nor contents there.
// Without one the key would lie beside them, so they are plain files.
type Keeper struct {
	client *client.Client
	home   string
}

// NewKeeper returns that of a client's home.
func NewKeeper(c *client.Client, home string) Keeper { return Keeper{c, home} }

func (q *Queue) keeper() Keeper { return Keeper{q.client, q.home} }

func (k Keeper) write(out io.Writer, contents io.Reader) error {
	if !client.HasPassphrase(k.home) {
		_, err := io.Copy(out, contents)
		return err
	}
	encrypted, err := kept.Encrypt(k.client, out)
	if err != nil {
		return err
	}
	_, err = io.Copy(encrypted, contents)
	return errors.Join(err, encrypted.Close())
}

// replace writes a small file durably.
func (k Keeper) replace(name string, contents io.Reader) error {
	var stored bytes.Buffer
	if err := k.write(&stored, contents); err != nil {
		return err
	}
	return durable.WriteFile(name, stored.Bytes())
}

// keepUnsaved writes a new folder with a list of changes, and a copy of each file
// that they would have written. It keeps all that it can, on disk, and returns the folder.
func (k Keeper) keepUnsaved(report string, tickets []*Ticket) (string, error) {
	return k.keepChanges(report, tickets, func(t *Ticket) io.Reader { return bytes.NewReader(t.Data) })
}

// KeepDraft is keepUnsaved for the contents of one file.
func (k Keeper) KeepDraft(report, at string, contents io.Reader) (string, error) {
	return k.keepChanges(report, []*Ticket{NewTicket(ActionWrite, at)}, func(*Ticket) io.Reader { return contents })
}

func (k Keeper) keepChanges(report string, tickets []*Ticket, contents func(*Ticket) io.Reader) (string, error) {
	parent := filepath.Join(k.home, unsavedDir)
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return parent, err
	}
	dir, err := os.MkdirTemp(parent, time.Now().Format("2006-01-02T150405-"))
	if err != nil {
		return parent, err
	}
	// What is encrypted has other names, so that no script takes it for the file itself.
	isEncrypted := client.HasPassphrase(k.home)
	listName := "changes.txt"
	if isEncrypted {
		listName = "changes"
	}
	var errs []error
	var list bytes.Buffer
	fmt.Fprintf(&list, "%s\n\n", report)
	for i, t := range tickets {
		fmt.Fprintf(&list, "%s\t%s", t.Action, strings.Join(t.Paths, "\t"))
		if t.Action == ActionWrite {
			name := fmt.Sprintf("%04d", i)
			if !isEncrypted {
				name += fmt.Sprintf("-%.60s", path.Base(t.Paths[0]))
			}
			if err := k.keepFile(filepath.Join(dir, name), contents(t)); err != nil {
				errs = append(errs, err)
				name = "(no copy could be kept)"
			}
			fmt.Fprintf(&list, "\t%s", name)
		}
		fmt.Fprintln(&list)
	}
	errs = append(errs, k.replace(filepath.Join(dir, listName), &list))
	errs = append(errs, durable.SyncDir(parent), durable.SyncDir(k.home))
	return dir, errors.Join(errs...)
}

// DiscardKept removes what an attempt to keep changes has left in a folder, if it made one.
func DiscardKept(home, dir string) {
	if dir != filepath.Join(home, unsavedDir) {
		_ = os.RemoveAll(dir) // At worst a partial copy stays beside the whole one.
	}
}

// keepFile writes a whole copy or none.
func (k Keeper) keepFile(name string, contents io.Reader) error {
	out, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	err = k.write(out, contents)
	if err := errors.Join(err, out.Sync(), out.Close()); err != nil {
		return errors.Join(err, os.Remove(name))
	}
	return nil
}
