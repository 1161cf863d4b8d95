# A rename after a child's close published an empty file

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. Over a quota, "write, then rename into place" succeeded, and an empty file replaced the good one.

**Cause.** A child's `close` had been refused, which took the name from the node. The rename then saved a second node, which had no draft.

**Fix.** Rename and link share `publish`, which saves every node of the file, and fails while a handle has lost writes unknowingly. A directory's rename does so for the files below it whose save has failed.
A handle that ends in that state leaves its loss to the file, since `cmd >tmp && mv tmp file` never sees a `close` fail. The next such rename then fails, once. That note is in memory, so it ends with the mount.

One lasting error for each file was rejected: it would break `TestAFileIsSharedThroughAFailedSync`.

**Test.** The scenario `rename-after-a-childs-close-publishes-an-empty-file`.
