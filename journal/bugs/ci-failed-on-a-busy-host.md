# CI failed on a busy host

A commit that had passed `.ci/run` twice failed it with 18 tests of three packages, all under the race detector. Most had run into a deadline.
The machine was a virtual one, whose host took a fifth to a quarter of its CPU time.
A run of CI found these bugs.

## Causes in the way that CI ran

- `go test` ran 32 packages at once, each with up to 32 tests that start whole clusters. The run queue was several times as long as there were cores.
  `.ci/run` now runs six packages at once on 32 cores, each with eight threads, and the longest first.
- The race detector maps its shadow memory anew for every large allocation. Each page then faults, and each fault waits for every virtual CPU that the process runs on,
  including those that the host has paused. Half of the time of the client's tests went there. `.ci/run` now tells the detector to clear that memory instead, which checks the same.

Neither change touches a test's limits, timing, workload or seeds.

## Causes in the program

Slowness also showed real bugs, which have entries of their own.

- The log's tests failed because [a slow node never caught up](a-slow-node-never-caught-up.md).
- A newcomer waited because [a break was not confirmed](a-break-was-not-confirmed-when-its-witness-was-busy.md).
- A voter did not compact because [a donor held entries that nobody needed](a-donor-held-entries-that-nobody-needed.md).

## Tests that were wrong

- `TestClientsCannotMakeTheCallsOfNodes` took any error for a refusal, and failed if a late ping closed the connection between two nodes during its call.
  It now repeats a call that was cut short, and demands a refusal in words.
- `TestARoundThatCannotListAPackRefillsNobody` failed once later. Before the emptied node had made any request, it took two empty requests for equal, and then asked about an empty one.
  It now waits for a real request.
- [Those of the client and of garbage collection](tests-failed-on-a-machine-that-was-short-of-cpu.md) are described apart.
