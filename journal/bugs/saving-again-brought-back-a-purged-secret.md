# Saving again brought back a purged secret

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. A file was saved and purged after the backup. `--save-again` uploaded it again, under a new root block.

**Cause.** The list of cut-off saves was never held against the purges that the device knew of.

**Fix.** `recover` drops such contents and their keys from the list, and the write is left as purged. A device that has not worked since the purge cannot know of it.

**Test.** `save-again-brings-back-a-purged-secret`.
