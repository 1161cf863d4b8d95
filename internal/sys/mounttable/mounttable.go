// Package mounttable reads Linux's table of mounts: see proc_pid_mountinfo(5).
//
// A line may have any length. An overlay lists all of its layers in one, so a reader with a limit
// would let any container on the machine hide all other mounts.
package mounttable

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Own is the table of this process's mount namespace.
const Own = "/proc/self/mountinfo"

// A Mount is one line of a table.
type Mount struct {
	ID, Parent   uint64
	Major, Minor uint32 // of its device
	Root         string // the path within its own file system that it shows
	Mountpoint   string // where it shows that
	FSType       string
	Source       string
	VFSOptions   string // the file system's own, with the kernel's escapes
}

// Read returns the mounts of a table. Without /proc it fails with [io/fs.ErrNotExist].
func Read(name string) ([]Mount, error) {
	text, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	mounts, err := parse(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return mounts, nil
}

func parse(table string) (mounts []Mount, err error) {
	for line := range strings.Lines(table) {
		const leadingFields = 6 // Optional ones follow, and then a dash and three more.
		fields := strings.Split(strings.TrimSuffix(line, "\n"), " ")
		dash := slices.Index(fields, "-")
		var m Mount
		if _, err := fmt.Sscanf(line, "%d %d %d:%d", &m.ID, &m.Parent, &m.Major, &m.Minor); err != nil || dash < leadingFields || len(fields) < dash+4 {
			return nil, fmt.Errorf("line %d does not describe a mount", len(mounts)+1)
		}
		m.Root, m.Mountpoint = unescape(fields[3]), unescape(fields[4])
		m.FSType, m.Source, m.VFSOptions = unescape(fields[dash+1]), unescape(fields[dash+2]), fields[dash+3]
		mounts = append(mounts, m)
	}
	return mounts, nil
}

var octalEscape = regexp.MustCompile(`\\[0-3][0-7]{2}`)

func unescape(field string) string {
	return octalEscape.ReplaceAllStringFunc(field, func(escape string) string {
		value, _ := strconv.ParseUint(escape[1:], 8, 8) // It has matched.
		return string([]byte{byte(value)})
	})
}
