# A late close moved a file's times backwards

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. The last of two machines to close changed a file, and gave it an earlier ctime and mtime, so tools that go by time missed the change.

**Cause.** A draft was saved with the time of its last write, even onto a later version.

**Fix.** A draft that follows a newer version takes the present time (`redate`). An mtime that a program has chosen stays. Times are still by each machine's own clock.

**Test.** The scenario `late-close-moves-times-backwards`.
