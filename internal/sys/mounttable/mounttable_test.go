package mounttable

import (
	"slices"
	"strings"
	"testing"
)

func TestLinesOfAnyLengthAreRead(t *testing.T) {
	layers := "ro" + strings.Repeat(`,lowerdir+=/a\040b`, 10_000)
	deep := strings.Repeat("/deep", 20_000)
	got, err := parse("30 1 0:40 / /image rw shared:1 master:2 - overlay  " + layers + "\n" +
		`31 30 259:7 /a\134040 /our\040team` + deep + " rw - fuse.forkguard - rw\n")
	want := []Mount{
		{ID: 30, Parent: 1, Minor: 40, Root: "/", Mountpoint: "/image", FSType: "overlay", VFSOptions: layers},
		{ID: 31, Parent: 30, Major: 259, Minor: 7, Root: `/a\040`, Mountpoint: "/our team" + deep, FSType: "fuse.forkguard", Source: "-", VFSOptions: "rw"},
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %.80v and %v", got, err)
	}
}

func TestALineThatIsNoMountIsAnError(t *testing.T) {
	for _, line := range []string{"\n", "30 1 0:40 / /x rw\n", "30 1 0:40 / /x rw - ext4\n", "a 1 0:40 / /x rw - ext4 /dev/a rw\n", "30 1 0:40 - a b c\n"} {
		if mounts, err := parse(line); err == nil {
			t.Errorf("%q gives %v", line, mounts)
		}
	}
}
