package store

import (
	"regexp"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A badBlockFS refuses to read a block of a table again once its checksum has failed. At each such failure Pebble
// searches for a flipped bit, which takes over a tenth of a second, and one block holds hundreds of records.
type badBlockFS struct {
	vfs.FS
	failures sync.Map // from a tableBlock to Pebble's error
}

type tableBlock struct {
	path   string
	offset int64
}

// Pebble names the block only in the text of its error.
var badChecksum = regexp.MustCompile(`block (\d+)/\d+: \w+ checksum mismatch`)

func (d *badBlockFS) note(damage pebble.DataCorruptionInfo) {
	match := badChecksum.FindStringSubmatch(damage.Details.Error())
	if match == nil {
		return
	}
	if offset, err := strconv.ParseInt(match[1], 10, 64); err == nil {
		d.failures.LoadOrStore(tableBlock{damage.Path, offset}, damage.Details)
	}
}

func (d *badBlockFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return badBlockFile{f, name, d}, nil
}

type badBlockFile struct {
	vfs.File
	path string
	disk *badBlockFS
}

func (f badBlockFile) ReadAt(p []byte, offset int64) (int, error) {
	if failure, isBad := f.disk.failures.Load(tableBlock{f.path, offset}); isBad {
		return 0, failure.(error)
	}
	return f.File.ReadAt(p, offset)
}
