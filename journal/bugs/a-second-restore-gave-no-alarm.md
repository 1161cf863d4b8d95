# A second restore gave no alarm

**How it showed.** The `recovery` profile of the [cluster's recorder](../../internal/lab/promises/README.md) restores the servers twice. Eight of eight devices had
run `recover` after the first restore, and nothing since. After the second, each of their commands exited with 3 and said "this device lacks key 1, which it is owed".
None raised the alarm that a rollback must give. Nothing false was shown, and `recover` still worked.
The cluster's recorder found this bug, in [a check of the promises](../reviews/checking-the-promises-after-the-fixes.md).

**The cause.** `resume` replaces every key, and `recover` does not fetch the new ones. The next command asks for them before it makes any verified read.
The servers have only the keys of another history, so `find` in `client/keys.go` gives up, and the device never compares its head with theirs.

**The fix.** A missing key is reported only after a verified read, as being no reader already was. That read raises the alarm. It costs one read and a second search where a key is truly missing.

**The test.** `second-restore-gives-no-alarm`
