# New nodes were ready with no blocks

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the nodes. One node grew to three, and stopped before it had copied its blocks. Both new ones passed `/readyz`, and replacing the first disk on that signal lost a file.

**Cause.** A refill does without one silent node or zone, since the others have copies. That is false if the others are all new.

**Fix.** A node that was added notes so on its disk until its first refill is over, and says so when it is pinged. It does without silent nodes only once a node that has been filled has sent it its share. Waiting for all would keep the successor of a dead node unready.

**Test.** `TestNewNodesAreNotRefilledWhileTheOnlyOldOneIsSilent`, which was seen to fail without the fix.
