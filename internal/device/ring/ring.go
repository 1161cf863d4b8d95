// Package ring keeps the newest of a stream of records on disk, in bounded
// room, at the cost of one write each and no wait for the disk.
package ring

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// A Ring is two files. When the newer has Half bytes it replaces the older.
// Records carry no checksum: after a loss of power the last may be garbage.
type Ring struct {
	Path      string
	FileBytes int64

	mu sync.Mutex
}

func (r *Ring) older() string { return r.Path + ".older" }

// Each record ends with its length, as well as starting with it, so that a
// torn one is known and those after it can be found.
const framing = 8

// Add appends a record. It keeps no file open, since a process may have thousands of rings.
func (r *Ring) Add(record []byte) error {
	framed := binary.BigEndian.AppendUint32(make([]byte, 0, len(record)+framing), uint32(len(record)))
	framed = binary.BigEndian.AppendUint32(append(framed, record...), uint32(len(record)))
	r.mu.Lock()
	defer r.mu.Unlock()
	// O_NONBLOCK means nothing for a file, but spares package os four calls to set and clear it.
	file, err := os.OpenFile(r.Path, os.O_WRONLY|os.O_CREATE|os.O_APPEND|syscall.O_NONBLOCK, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(framed)
	size, _ := file.Seek(0, io.SeekEnd)
	err = errors.Join(err, file.Close())
	if size >= r.FileBytes {
		err = errors.Join(err, os.Rename(r.Path, r.older()))
	}
	return err
}

// All returns the records, oldest first, and whether older ones may have gone.
func (r *Ring) All() (records [][]byte, wrapped bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, path := range []string{r.older(), r.Path} {
		data, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, false, err
		}
		for wrapped = wrapped || err == nil && path != r.Path; len(data) > framing; {
			n := int(binary.BigEndian.Uint32(data))
			if n == 0 || n > len(data)-framing || int(binary.BigEndian.Uint32(data[4+n:])) != n {
				data = data[1:]
				continue
			}
			records, data = append(records, data[4:4+n]), data[n+framing:]
		}
	}
	return records, wrapped, nil
}

// Sync forces the records to disk.
func (r *Ring) Sync() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, path := range []string{r.older(), r.Path, filepath.Dir(r.Path)} {
		f, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return err
		}
		if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	return nil
}

// Clear forgets every record.
func (r *Ring) Clear() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(os.RemoveAll(r.older()), os.RemoveAll(r.Path))
}
