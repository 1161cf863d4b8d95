package heap

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheLimitOfEveryKindOfControlGroupIsFound(t *testing.T) {
	for name, test := range map[string]struct {
		groups string
		files  map[string]string
		want   int
	}{
		"a container":  {"0::/\n", map[string]string{"memory.max": "500\n"}, 500},
		"a service":    {"0::/system.slice/a.service\n", map[string]string{"system.slice/a.service/memory.max": "500\n"}, 500},
		"a soft limit": {"0::/\n", map[string]string{"memory.max": "max\n", "memory.high": "450\n"}, 450},
		"its slice": {"0::/a.slice/b.service\n", map[string]string{
			"a.slice/memory.max": "400\n", "a.slice/b.service/memory.max": "max\n", "a.slice/c.service/memory.max": "1\n",
		}, 400},
		"version 1": {"5:cpu:/x\n4:memory:/a/b\n0::/\n", map[string]string{
			"memory/a/b/memory.limit_in_bytes": "300\n", "memory/memory.limit_in_bytes": "9223372036854771712\n",
		}, 300},
		"a container of version 1": {"4:memory:/docker/abc\n", map[string]string{"memory/memory.limit_in_bytes": "200\n"}, 200},
		"no limit":                 {"0::/a\n", map[string]string{"a/memory.max": "max\n"}, math.MaxInt},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(test.groups)}}
		for file, text := range test.files {
			root["sys/fs/cgroup/"+file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := groupLimit(root); got != test.want {
			t.Errorf("%s: got %d, want %d", name, got, test.want)
		}
	}
}

func TestThePartsOfABudgetFitInIt(t *testing.T) {
	const usualBuffers = 2560 << 20
	for whole := 256 << 20; whole < 1<<40; whole += whole / 7 {
		b := divide(whole)
		live := b.Tree + b.Tree/TreePerIndex + b.buffer(usualBuffers, 0)
		room := b.room(survivors{live: uint64(live), scanned: uint64(live)})
		if live+int(room) > whole {
			t.Errorf("with %d MB, %d MB may be live, and %d MB garbage", whole>>20, live>>20, room>>20)
		}
	}
}

func TestTheRoomForGarbageFollowsTheWorkOfACollection(t *testing.T) {
	const mib, gib = 1 << 20, 1 << 30
	for _, test := range []struct {
		whole int
		last  survivors
		want  uint64
	}{
		{32 * gib, survivors{live: 4 * gib, scanned: 10 * mib}, 512 * mib},
		{32 * gib, survivors{live: 4 * gib, scanned: 200 * mib}, 1200 * mib},
		{32 * gib, survivors{live: 4 * gib, scanned: gib}, 2 * gib},
		{8 * gib, survivors{live: 4 * gib, scanned: gib}, 512 * mib},
		{8 * gib, survivors{live: 7*gib + 212*mib, scanned: gib}, 100 * mib},
	} {
		if got := divide(test.whole).room(test.last); got != test.want {
			t.Errorf("with %d GiB and %+v, the room is %d MiB, want %d", test.whole/gib, test.last, got/mib, test.want/mib)
		}
	}
}
