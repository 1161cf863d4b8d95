package transfer

import (
	"testing"

	"forkguard.dev/forkguard/internal/sys/mounttable"
)

func TestAMountIsSeenBehindBindfsAndOverlays(t *testing.T) {
	b := boundaryAmong("/", []mounttable.Mount{
		{Mountpoint: "/", Root: "/", FSType: "overlay", VFSOptions: "rw,lowerdir=l/A:/var/lib/B,upperdir=/up"},
		{Mountpoint: "/above", Root: "/", FSType: "fuse", Source: "/home"},
		{Mountpoint: "/home/our team", Root: "/", FSType: mountType},
		{Mountpoint: "/inside", Root: "/", FSType: "fuse", Source: "/home/our team/src"},
		{Mountpoint: "/layers", Root: "/", FSType: "overlay", VFSOptions: `ro,lowerdir=/base:/home/our\040team/src`},
		{Mountpoint: "/both", Root: "/c", FSType: "overlay", VFSOptions: "ro,lowerdir+=/base,lowerdir+=/inside/lib"},
		{Mountpoint: "/other", Root: "/", FSType: "fuse", Source: "/home/photos"},
		{Mountpoint: "/portal", Root: "/", FSType: "fuse", Source: "portal"},
	})
	for local, want := range map[string]string{
		"/above/our team": "/", "/inside/f": "/src/f", "/layers": "/src", "/both": "/src/lib/c",
		"/home": "", "/above": "", "/other": "", "/portal": "",
	} {
		if shown := b.shownAt(local); shown != want {
			t.Errorf("%s shows %q, and not %q", local, shown, want)
		}
	}
}
