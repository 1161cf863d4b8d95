//go:build linux

package vfs

import (
	"os"
	"runtime"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
)

// idleThread returns one that makes no call on files until the test ends.
func idleThread(t *testing.T) uint32 {
	id := make(chan int)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		id <- syscall.Gettid()
		<-t.Context().Done()
	}()
	return uint32(<-id)
}

// The kernel would report success for the rename, and send no request.
func TestTheSecondLookupOfARenameThatHasLostStartsItAgain(t *testing.T) {
	none := client.Attr{}
	file := client.Write("/job", nil, none)
	for name, c := range map[string]struct {
		before  []client.Change
		written bool
	}{
		"file":                       {before: []client.Change{file}},
		"directory":                  {before: []client.Change{client.Mkdir("/job", none)}},
		"linked file":                {before: []client.Change{file, client.Link("/job", "/link")}},
		"over a file":                {before: []client.Change{file, client.Write("/taken", nil, none)}},
		"unsaved writes":             {before: []client.Change{file}, written: true},
		"unsaved writes over a file": {before: []client.Change{file, client.Write("/taken", nil, none)}, written: true},
	} {
		for kind, thread := range map[string]uint32{"visible": idleThread(t), "hidden": 0} {
			t.Run(name+", "+kind, func(t *testing.T) {
				b := newLockBench(t)
				b.applyAsBob(c.before...)
				bystander := b
				b.thread, bystander.thread = thread, 1
				if c.written {
					b.write(b.openToWrite(b.fs.table.nodes[bystander.walkTo("job")]), "text")
				}
				lookups := 1
				if bystander.walkTo("taken") != 0 {
					lookups = 2 // The kernel checks the name that it has, and then looks it up anew.
				}
				source := b.walkTo("job")
				bystander.walkTo("job")
				b.applyAsBob(client.Rename("/job", "/taken"))
				if thread == 0 {
					lookups = 5 // Any number of others may ask first.
				}
				for range lookups {
					var out Entry
					status := b.fs.Lookup(&Request{Node: Root, Caller: Caller{PID: thread}}, "taken", &out)
					getsOwnNode := thread == 0 && !c.written
					if getsOwnNode && (status != 0 || out.Node == source) || !getsOwnNode && status != syscall.ESTALE {
						t.Fatalf("the old name gave node %d, and the new one %d, %v", source, out.Node, status)
					}
				}
				if b.walkTo("job") != 0 || thread != 0 && b.walkTo("taken") != source {
					t.Error("on the second try, the entry has not moved with its node")
				}
			})
		}
	}
}

func TestTheTwoLookupsOfARenameBetweenLinksGiveOneNode(t *testing.T) {
	b := newLockBench(t)
	b.applyAsBob(client.Link("/lock", "/link"))
	if b.walkTo("lock") != b.walkTo("link") {
		t.Error("the names have a node each")
	}
}

func TestAThreadThatAViewHasLedToADirectoryWalksAgainOnlyAfterAnotherMachinesRename(t *testing.T) {
	for by, want := range map[string]syscall.Errno{"this mount": 0, "another machine": syscall.ESTALE} {
		t.Run(by, func(t *testing.T) {
			b := newStaleBench(t)
			b.applyAsBob(client.Mkdir("/d", client.Attr{}), client.Mkdir("/d/sub", client.Attr{}))
			b.thread = 1
			walker := Caller{PID: uint32(os.Getpid())}
			dir := b.walkTo("d")
			b.wantOK(b.fs.GetAttr(&HandleRequest{Request: Request{Node: dir, Caller: Caller{PID: b.thread}}}, new(Attr)))
			var sub Entry
			b.wantOK(b.fs.Lookup(&Request{Node: dir, Caller: walker}, "sub", &sub))
			if want == 0 {
				b.wantOK(b.fs.Rename(&RenameRequest{Request: Request{Node: Root}, NewDir: Root}, "d", "e"))
			} else {
				b.applyAsBob(client.Rename("/d", "/e"))
				b.walkTo("e")
			}
			if got := b.fs.Mkdir(&MakeRequest{Request: Request{Node: sub.Node, Caller: walker}}, "new", new(Entry)); got != want {
				t.Errorf("its mkdir has ended with %v, want %v", got, want)
			}
		})
	}
}

func TestALookupThatDoesNotFollowThatOfTheOldNameIsNoRenames(t *testing.T) {
	b := newLockBench(t)
	b.thread = idleThread(t)
	b.applyAsBob(client.Mkdir("/new", client.Attr{}))
	dir := b.walkTo("new")
	b.walkTo("lock")
	b.applyAsBob(client.Rename("/new", "/current"))
	var out Entry
	b.wantOK(b.fs.Lookup(&Request{Node: Root, Caller: Caller{PID: b.thread}}, "current", &out))
	if out.Node != dir {
		t.Error("the directory has a second node")
	}
}
