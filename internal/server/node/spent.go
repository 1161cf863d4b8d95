package node

import (
	"bufio"
	"fmt"
	"os"

	"forkguard.dev/forkguard/internal/sys/fileid"
)

// A file system's own rollback brings neverRanName back as the very same file. So the texts that
// have been used are also listed in the machine's memory, which lasts just as long as they count.
// Where that cannot be done, the other checks stand alone.

func spentPath() string { return fmt.Sprint("/dev/shm/forkguard-founders-", os.Geteuid()) }

// openSpent takes only a plain file of this account, since anybody can make one there.
func openSpent(flags int) (*os.File, bool) {
	if f, err := os.OpenFile(spentPath(), flags|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		return f, true
	}
	info, err := os.Lstat(spentPath())
	if err != nil || !info.Mode().IsRegular() || fileid.StatOf(info).IsAnothers || fileid.StatOf(info).Links > 1 {
		return nil, false
	}
	f, err := os.OpenFile(spentPath(), flags, 0)
	return f, err == nil
}

func noteSpent(line string) {
	if f, ok := openSpent(os.O_WRONLY | os.O_APPEND); ok {
		f.WriteString(line)
		f.Close()
	}
}

func isSpent(line string) bool {
	f, ok := openSpent(os.O_RDONLY)
	if !ok {
		return false
	}
	defer f.Close()
	for lines := bufio.NewScanner(f); lines.Scan(); {
		if lines.Text()+"\n" == line {
			return true
		}
	}
	return false
}
