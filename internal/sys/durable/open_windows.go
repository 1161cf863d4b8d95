package durable

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/windows"

	"forkguard.dev/forkguard/internal/sys/owneronly"
)

// errNotOffered is what a disk says that cannot sync a folder.
const errNotOffered = windows.ERROR_INVALID_FUNCTION

func create(path string) (*os.File, error) {
	os.Remove(path) // If that fails, so does the next.
	return owneronly.Create(path)
}

// openDir opens for writing, without which Windows flushes nothing.
func openDir(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|windows.O_FILE_FLAG_BACKUP_SEMANTICS, 0)
}

func openIn(root *os.Root, name string) (*os.File, error) {
	return openDir(filepath.Join(root.Name(), name))
}

// renameOpen returns a file that is open under the new name, at its end. Windows renames no file that is open,
// nor over one, so it also waits a little for readers and virus scanners.
func renameOpen(f *os.File, to string) (*os.File, error) {
	err := f.Close()
	for pause := time.Millisecond; err == nil; pause *= 2 {
		err = Rename(f.Name(), to)
		isInUse := errors.Is(err, windows.ERROR_ACCESS_DENIED) || errors.Is(err, windows.ERROR_SHARING_VIOLATION)
		if _, isRename := err.(*os.LinkError); !isRename || !isInUse || pause > time.Second {
			break
		}
		err = nil
		time.Sleep(pause)
	}
	if err != nil {
		return nil, err
	}
	f, err = os.OpenFile(to, os.O_WRONLY, 0)
	_, notAtEnd := f.Seek(0, io.SeekEnd)
	return f, cmp.Or(err, notAtEnd)
}
