package format

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func pathOf(names ...byte) (path Path) {
	for _, name := range names {
		path = append(path, Tag{0, name, name})
	}
	return path
}

func listOf(paths ...Path) TouchList {
	var touches []Touch
	for _, path := range paths {
		touches = append(touches, TouchOf(path))
	}
	return NewTouchList(touches)
}

func TestAListMeetsWhatIsAboveAtOrBelowItsPaths(t *testing.T) {
	path := rapid.Map(rapid.SliceOfN(rapid.ByteRange(0, 2), 0, 6), func(names []byte) Path { return pathOf(names...) })
	rapid.Check(t, func(t *rapid.T) {
		changed, asked := rapid.SliceOfN(path, 0, 6).Draw(t, "changed"), path.Draw(t, "asked")
		list := listOf(changed...)
		want := slices.ContainsFunc(changed, func(p Path) bool { return p.Within(asked) || asked.Within(p) })
		if list.Meets(asked) != want {
			t.Errorf("%q meets it: %v", list, !want)
		}
		if again := listOf(slices.Concat(rapid.Permutation(changed).Draw(t, "order"), changed)...); again != list {
			t.Errorf("in another order, and twice, the list is %q and not %q", again, list)
		}
	})
}

func TestALogFindsTheLastEpochWhoseListMeetsARead(t *testing.T) {
	path := rapid.Map(rapid.SliceOfN(rapid.ByteRange(0, 1), 0, 7), func(names []byte) Path { return pathOf(names...) })
	query := rapid.Custom(func(t *rapid.T) Query {
		kind := rapid.SampledFrom([]QueryKind{Stat, List, Ping}).Draw(t, "kind")
		return Query{Kind: kind, Path: path.Draw(t, "asked"), Shallow: rapid.Bool().Draw(t, "shallow")}
	})
	rapid.Check(t, func(t *rapid.T) {
		var log TouchLog
		lists := make([]TouchList, rapid.IntRange(0, 3*leastRoom).Draw(t, "epochs"))
		var known uint64
		for i := range lists {
			lists[i] = listOf(rapid.SliceOfN(path, 0, 2).Draw(t, "changed")...)
			log.Add(uint64(i), &Summary{HasList: true, Touches: lists[i]})
			known = max(known, rapid.Uint64Range(0, uint64(i)).Draw(t, "forgotten"))
			log.ForgetBefore(known)
		}
		queries := rapid.SliceOfN(query, 1, 3).Draw(t, "queries")
		to := rapid.Uint64Range(0, uint64(len(lists))).Draw(t, "to")
		least := rapid.Uint64Range(0, to).Draw(t, "least")
		want, bytes := to, 0
		for want > max(least, known) && !lists[want-1].MeetsAny(queries) {
			want--
			bytes += len(lists[want])
		}
		if got := log.Untouched(least, to, queries); got != want || log.Bytes(want, to) != bytes {
			t.Errorf("the log gives %d, with %d bytes from there, and the lists give %d and %d", got, log.Bytes(got, to), want, bytes)
		}
	})
}

// Its last touch would otherwise swallow the start of the next list.
func TestAListThatIsCutShortHidesNothingInALog(t *testing.T) {
	var log TouchLog
	hidden := listOf(pathOf(1))
	log.Add(0, &Summary{HasList: true, Touches: "\x02\x09"})
	log.Add(1, &Summary{HasList: true, Touches: hidden})
	if got := log.Untouched(0, 2, []Query{{Path: pathOf(1)}}); got != 2 {
		t.Errorf("a read of what the second list has may be answered at size %d", got)
	}
	if got := log.Untouched(0, 2, []Query{{Path: pathOf(3)}}); got != 1 {
		t.Errorf("another read may be answered at size %d", got)
	}
}

func TestATouchIsTheSameForAFileAndADirectory(t *testing.T) {
	if name := (Tag{1, 2, 3}); !listOf(Path{name.File()}).Meets(Path{name}) {
		t.Error("it is not")
	}
}

func TestALongListIsCutToTheDepthThatFits(t *testing.T) {
	var inOneDir, atTheTop []Path
	for i := range MaxTouchList {
		name := Tag{0, byte(i), byte(i >> 8)}
		inOneDir = append(inOneDir, append(pathOf(1, 2), name))
		atTheTop = append(atTheTop, Path{name})
	}
	if got := listOf(append(inOneDir, pathOf(3, 4, 5))...); got != listOf(pathOf(1, 2), pathOf(3, 4)) {
		t.Errorf("the files of one directory give %q", got)
	}
	if got := listOf(atTheTop...); got != TouchesAll {
		t.Errorf("files at the top give %q", got)
	}
	deep := pathOf(make([]byte, 200)...)
	if list := listOf(deep); !list.Meets(deep) || !list.Meets(deep[:100]) || list.Meets(pathOf(0, 1)) {
		t.Errorf("a deep path gives %q", list)
	}
}

func TestAListThatIsCutShortMeetsEverything(t *testing.T) {
	list := listOf(pathOf(1), pathOf(2, 2))
	if list.Meets(pathOf(3)) || !list[:len(list)-1].Meets(pathOf(3)) {
		t.Error("it does not, or the whole one does")
	}
}

func TestAShallowQueryPassesChangesFurtherDown(t *testing.T) {
	for kind, deepest := range map[QueryKind]int{Stat: 3, List: 4} {
		for depth := range 6 {
			changed := pathOf(1, 1, 1, 1, 1)[:depth]
			if meets := listOf(changed).MeetsAny([]Query{{Kind: kind, Path: pathOf(1, 1), Shallow: true}}); meets != (depth <= deepest) {
				t.Errorf("a change %d names deep meets a query of kind %d: %v", depth, kind, meets)
			}
		}
	}
}

func TestOnlyAnAmendmentMeetsAPing(t *testing.T) {
	ping, root := []Query{{Kind: Ping}}, []Query{{Kind: Ping}, {Kind: Stat}}
	if list := listOf(pathOf(1)); list.MeetsAny(ping) || !list.MeetsAny(root) || !TouchesAll.MeetsAny(ping) || TouchList("").MeetsAny(root) {
		t.Error("a ping meets a path, or passes an amendment")
	}
}

func TestTheLeafOfAHeaderBindsItsList(t *testing.T) {
	h := Header{Number: 5, Pinning: true, Listing: true, Touches: listOf(pathOf(1))}
	empty, unlisted := h, h
	empty.Touches = ""
	unlisted.Touches, unlisted.Listing = "", false
	summary := h.Summary()
	if h.Leaf() == empty.Leaf() || empty.Leaf() == unlisted.Leaf() || resent(t, &summary).Leaf() != h.Leaf() || unlisted.Summary().HasList {
		t.Error("two of them share a leaf, or a summary does not give its header's")
	}
}
