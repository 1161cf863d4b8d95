//go:build linux

package mount_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/mount"
)

// While a file has a reader, or with O_SYNC, every append is saved at once. Another
// machine's append could come between any two versions, so none may end within a call.
func TestNoVersionHoldsAPartOfAnAppend(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	root := mountAs(t, cluster, "alice", mount.Options{})
	record := strings.Repeat("r", 3000)
	inOneBuffer := func(fd int) (int, error) { return unix.Write(fd, []byte(record)) }
	inManyBuffers := func(fd int) (int, error) {
		var buffers [][]byte
		for range len(record) / 10 {
			buffers = append(buffers, bytes.Repeat([]byte("r"), 10))
		}
		return unix.Writev(fd, buffers)
	}
	for name, c := range map[string]struct {
		flags int
		write func(fd int) (int, error)
	}{
		"fcntl":       {0, inOneBuffer},
		"writev":      {os.O_APPEND, inManyBuffers},
		"sync fcntl":  {os.O_SYNC, inOneBuffer},
		"sync writev": {os.O_APPEND | os.O_SYNC, inManyBuffers},
	} {
		t.Run(name, func(t *testing.T) {
			const records = 3
			write(t, root+"/"+name, "")
			open(t, root+"/"+name, os.O_RDONLY)
			log := open(t, root+"/"+name, os.O_WRONLY|c.flags)
			_, err := unix.FcntlInt(log.Fd(), unix.F_SETFL, unix.O_APPEND)
			check(t, err)
			for range records {
				_, err := c.write(int(log.Fd()))
				check(t, err)
			}
			check(t, log.Close())
			wantFile(t, root+"/"+name, strings.Repeat(record, records))
			check(t, cluster.Client("bob").Log("/"+name).Each(t.Context(), func(v client.Version) bool {
				if v.Info != nil && v.Info.Size%int64(len(record)) != 0 {
					t.Errorf("a version has %d bytes", v.Info.Size)
				}
				return true
			}))
		})
	}
}
