package client_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// The node runs in this process, so what that allocates stands for its work, on a machine of any speed.
func TestALogOfColdHistoryDoesNotRebuildItsDirectoryForEachVersion(t *testing.T) {
	openbug.Expect(t)
	const neighbours, versions = 20_000, 20
	cluster := inproc.StartCooling(t, 1, nil)
	alice, bob := as(t, cluster, "alice"), as(t, cluster, "bob")
	alice.apply(client.Mkdir("/small", none), client.Mkdir("/large", none))
	var files []client.Change
	for i := range neighbours {
		files = append(files, client.Write(fmt.Sprint("/large/", i), nil, none))
	}
	for update := range slices.Chunk(files, 500) {
		alice.apply(update...)
	}
	var last uint64
	for range versions + 1 {
		alice.apply(alice.file("/small/f", ""))
		last = bob.apply(bob.file("/large/f", "")).Epoch
	}
	for cluster.Frontend(0).Ledger.Pruner.PrunedTo() <= last {
		alice.apply(alice.file("/busy", ""))
		bob.apply(bob.file("/busy", ""))
	}

	cluster.Stop(0) // or it has those states in memory
	cluster.Restart(0)
	bob.stat("/busy")
	allocatedBy := func(path string) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		seen := 0
		bob.ok(bob.Log(path).Each(bob.ctx, func(client.Version) bool { seen++; return seen < versions }))
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if small, large := allocatedBy("/small/f"), allocatedBy("/large/f"); large > 4*small {
		openbug.Shown(t, "%d versions take %d MB beside %d other files, and %d MB alone", versions, large>>20, neighbours, small>>20)
	}
}
