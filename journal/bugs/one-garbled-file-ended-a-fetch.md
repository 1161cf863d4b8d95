# One garbled file ended `get -r`

Date: 2027-01-05. Status: current.

**How it showed.** [The fuzzer](fuzzing-the-commands.md) stored a file with a wrong key or an impossible size. `get -r` of its directory stopped there with exit 1, and fetched few of the honest files.
The fuzzer of the commands found this bug.

**The cause.** Only [an impossible symlink](one-impossible-symlink-ended-a-fetch.md) was skipped.

**The fix.** A file that its writer has garbled is skipped too. It is named, the rest is fetched, and the exit code is still 1.

**The test.** The second seed of `FuzzCommandsOnAHostileWritersEntries` in `client`. The fix costs nothing.
