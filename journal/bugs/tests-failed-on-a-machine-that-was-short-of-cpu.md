# Tests of the client and of garbage collection failed on a machine that was short of CPU

**How it showed.** Under `go test -race -short ./...`, on a virtual machine whose host was busy, ten tests of `client` ran into their deadlines, and a few others failed in their own ways.
Those tests found these bugs; who ran them was not recorded.

**Cause of the deadlines.** Most of those tests need under 15 seconds of CPU, and no client or node was stuck. The race detector maps its shadow memory anew for every large allocation.
Each page of it then costs a fault and a TLB shootdown, which waits for every virtual CPU that runs the process, even one that the host has taken away.
One test with a 48 MB file caused 1.5 million TLB flushes, and spent half of its CPU time in them. As many tests as there were cores shared that one process.

**Fix.** CI sets `GORACE=clear_shadow_mmap_threshold=1073741824`, which checks the same and leaves 78,000 flushes. The mount's tests pass it on to the processes that they start.
The client's tests run eight at a time on any machine, and the mount's at most eight. The mount's tests no longer start their clusters before their turn to run.
Three tests that are about sizes, and are slow under the race detector, run only without `-short`.
Four tests that fail if a lock is not renewed in time run alone. Two tests that make hundreds of reads only as a means no longer wait for a seal after each.
Nor does the function that reads until it has a lease: that takes twelve reads in two seconds, and a starved test spent 90 seconds trying.

**Tests that were wrong.**

- `TestAHostileWriterStallsOnlyThoseInItsDirectory`: its hand-made client gave up when the node hung up once. It now connects again, as any client does.
- `TestDevicesComeBackAfterTheRetentionPeriod`: a client that is made deaf gives up its connection after half a second. It could not finish another handshake, so updates that it had not sent by then were never sent. It now hears handshakes, and nothing else.
- `TestANodeThatIsDownWheneverARoundIsDueFreesBlocks`: it restarted the node until two checkpoints, which come at random times, happened to fit into four seconds. Now the node's calendar stands still while the node is up, and the first restart must free the blocks.
- `TestSharedUpdatesKeepFilesApart`: it closed a file that cannot be saved just before the mount ended. The kernel releases a file some time after its close, so the mount could report it as still open. One more round now follows.
- `TestAForgedIDLeadsNoMountToOverwriteAProtectedFile`: its false servers never answered the mount's question about what had changed. So it waited out its minute, and then checked nothing. They now refuse in a way that ends the call.

**Cost.** None outside the tests.

## A second reading

Someone else checked these changes, and took the guarded behaviour out of the system for the first three.

- `TestANewcomerDoesNotWaitOutABreakThatAnIdleUserCanConfirm` failed if nobody was asked to confirm, but had come to pass if every newcomer waited for a term.
  Now one must read in less than a term, as before. A slow machine may take more newcomers for that, while one who waits can never be so quick.
- `TestANodeThatIsDownWheneverARoundIsDueFreesBlocks` failed without the diary, but had come to pass if a round began before the node was ready. `TestNoRoundBeginsBeforeTheNodeIsReady` now shows that.
- `TestUsersAreAskedAgainUntilABreakIsConfirmed` fails if users are asked only once, or once the break is confirmed. It now also demands the first two questions within half a second.
- By reading, the others are as strict as before. The reads that wait for no seal are only a means, the tests that `-short` skips run in CI's plain pass, and the test of the nodes' calls now demands a refusal where any error did.
- `TestAgainstAModel` spends 22 seconds in ten revocations, each of which outlasts a term by design, and the rest on its thousand steps.
  Each step has a deadline of its own, but the revocations share one that begins with the test. For a while each had its own, which was looser.
  The shared one is back, and the test now runs alone.
- `TestNodesThatRestartOftenFreeBlocks` was slow [for a reason in the nodes](rounds-waited-for-a-checkpoint-by-chance.md).
