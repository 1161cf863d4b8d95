package gocache

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"forkguard.dev/forkguard/internal/access/buildcache"
)

// These are the go command's own periods.
const (
	keepUnused = 5 * 24 * time.Hour
	markEvery  = time.Hour
	trimEvery  = 24 * time.Hour
)

// An ID is a SHA-256 hash: of an action's inputs, or of its output.
type ID [sha256.Size]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// A Disk is a local folder of entries, since the go command reads outputs from
// files. Any number of processes may use one.
type Disk string

// An origin says where an entry has come from.
type origin string

const (
	fetched origin = "" // from the shared cache, or nobody knows
	built   origin = "built"
)

// A record says which output an action had.
type record struct {
	Output  ID
	Size    int64
	Written time.Time
	Origin  origin `json:",omitempty"`
	// rested is set if this use is the first to be marked for an hour.
	rested bool
}

func (d Disk) actionPath(action ID) string { return filepath.Join(string(d), action.String()+"-a") }
func (d Disk) outputPath(output ID) string { return filepath.Join(string(d), output.String()+"-d") }

func (d Disk) get(action ID) (r record, found bool) {
	text, err := os.ReadFile(d.actionPath(action))
	if err != nil || json.Unmarshal(text, &r) != nil {
		return r, false
	}
	_, r.rested = markUsed(d.actionPath(action))
	size, _ := markUsed(d.outputPath(r.Output))
	return r, size == r.Size
}

// getIntact is get for an entry whose output still has the hash that names it. A crash or a bad disk can change one.
func (d Disk) getIntact(action ID) (r record, found bool) {
	if r, found = d.get(action); !found {
		return r, false
	}
	return r, d.read(r.Output, func(output io.Reader) error {
		_, err := io.Copy(io.Discard, output)
		return err
	}) == nil
}

// read gives use an output, which ends with an error unless it is intact.
func (d Disk) read(output ID, use func(io.Reader) error) error {
	f, err := os.Open(d.outputPath(output))
	if err != nil {
		return err
	}
	defer f.Close()
	return use(buildcache.CheckHash(f, output.String()))
}

// markUsed keeps a file from being trimmed. Its size is -1 if it is gone.
func markUsed(name string) (size int64, marked bool) {
	info, err := os.Stat(name)
	if err != nil {
		return -1, false
	}
	now := time.Now()
	if now.Sub(info.ModTime()) <= markEvery {
		return info.Size(), false
	}
	return info.Size(), os.Chtimes(name, now, now) == nil
}

// put stores the output that fill writes, or nothing if it fails, or if want is given and is not its hash.
func (d Disk) put(action ID, want []byte, from origin, fill func(io.Writer) (written time.Time, err error)) (record, error) {
	r := record{Origin: from}
	err := d.create(func(f *os.File) (string, error) {
		hash := sha256.New()
		written, err := fill(io.MultiWriter(f, hash))
		r.Written = written
		r.Output = ID(hash.Sum(nil))
		r.Size, _ = f.Seek(0, io.SeekCurrent)
		if err == nil && want != nil && !bytes.Equal(want, r.Output[:]) {
			err = buildcache.ErrWrongHash
		}
		return d.outputPath(r.Output), err
	})
	if err != nil {
		return r, err
	}
	return r, d.create(func(f *os.File) (string, error) { return d.actionPath(action), json.NewEncoder(f).Encode(r) })
}

// dropFetched leaves the output, which a go command may be using.
func (d Disk) dropFetched(action ID) {
	if r, found := d.get(action); found && r.Origin == fetched {
		os.Remove(d.actionPath(action)) // If it stays, it is dropped an hour later.
	}
}

// create has fill write a file, and then gives it the name that fill returns.
func (d Disk) create(fill func(*os.File) (name string, err error)) error {
	f, err := os.CreateTemp(string(d), "partial-")
	if err != nil {
		return err
	}
	name, err := fill(f)
	err = errors.Join(err, f.Close())
	if err == nil {
		err = os.Rename(f.Name(), name)
	}
	if err != nil {
		os.Remove(f.Name())
	}
	return err
}

// Trim removes the files that have been unused for longer than keep, at most once a day.
func (d Disk) Trim(keep time.Duration) {
	marker := filepath.Join(string(d), "trimmed-"+keep.String())
	info, err := os.Stat(marker)
	if err == nil && time.Since(info.ModTime()).Abs() < trimEvery {
		return
	}
	os.WriteFile(marker, nil, 0o600)
	files, _ := os.ReadDir(string(d))
	for _, file := range files {
		info, err := file.Info()
		if err == nil && time.Since(info.ModTime()) > keep {
			os.Remove(filepath.Join(string(d), file.Name()))
		}
	}
}
