# A job's build failed beside its own upload

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the clients. With healthy servers, a job's `go build` failed as "not confirmed" if its `put` or `get` held the home for over 3 s.

**Cause.** The cache asked its back half for the confirmation. That stays for the whole build, so no `put` takes it as a guest, and "no answer" counted as "no".

**Fix.** The confirmation is a short command of its own, after the back has been closed. Any holder of the home runs it, as it would `note`. A build that cannot be confirmed now waits twice for `--timeout`.
Letting the back wait for the home was not built: `go run . | forkguard put -` would then never end.

**Test.** `jobs-go-build-fails-beside-its-own-upload`, which failed without the fix.
