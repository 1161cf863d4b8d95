# Locks, and the largest file, were refused needlessly

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A lost shared lock blocked all other locks of that file on its machine. | A new lock shows the newest version, which the old holder must not see halfway through a read. | It blocks only those that conflict, or that would show other contents. | `lost-lock-blocks-other-locks` |
| `flock` gave `ENOLCK` with no lock held. | The leases of `--writeback` had used up the device's 256 holds. | A lock that finds no room ends the lease that was used longest ago. | `leases-use-up-locks` |
| A sparse file of 16 TiB could not be saved. | A node counted a hole's one block each time that it was repeated. | It counts a run of one block once. | `largest-file-cannot-be-saved` |
| A file with over 4 TB of data could not be saved. | A node allowed an update four million different blocks. | That bound is gone. The one on all blocks, repeated or not, stays. | `TestAllBlocksOfAFileOfFiveTerabytesAreLookedFor` |

Reviewers of the mount found these bugs at commit 17496af.

**Cost.** A lock may wait for a lease's deferred changes. One update's check may be sixteen times as long, in that user's own share of the node.

**What is left.** An update of more than 67 million blocks, which is at least 48 TiB, is [not saved](../../docs/limits.md#one-operation). `TestAnUpdateWithTooManyBlocksFailsItsCheck` shows the refusal.
