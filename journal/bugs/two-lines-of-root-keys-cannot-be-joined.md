# Two lines of root keys could not be joined

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. Each side of a fork had added a root key, and the side that was given up could never recover.

**Cause.** A device followed one line of root keys, and nothing that they could sign joined two.

**Fix.** A device merges the two lines (`MergedRoots`). It starts from its own present keys, and goes through the other line's changes. A removal or a higher threshold always counts.
A new key or a lower threshold counts only if enough of the keys that are left have signed it, and a key that the device knows to be dropped never returns.
`recover` accepts a rival line whose keys are all in that set, with no lower threshold, and otherwise names the key. A `resume` from the side that is given up appends the merged set, so it carries both sides' changes over.
Both commands now list root keys among the policy's differences.

The rule for notes, `BranchesFrom`, would not do. It looks only at the first rival change, and refuses for good a line in which a replaced key stayed for a while.

**What it cannot do.** A key that only a replaced key has added is dropped, even if nobody stole that one: the device cannot tell. The root keys can add it again.
An independent test found that this can leave no key to spare (`a-resume-that-joins-root-keys-leaves-no-spare`). Keeping that key could crown a thief, and refusing would leave the team alarmed, so `resume` goes on and says to add one.
That is still an open bug, `joined-root-keys-lack-a-spare-until-one-is-added`. Having `resume` make a new key itself is left to try.
A device that the chosen history lacks cannot enrol itself with a rival charter, so a device of the chosen side must approve it or resume.

**Test.** `one-side-never-recovers-if-both-changed-root-keys`, `a-resume-joins-the-root-keys-of-both-sides`, `TestARivalCharterSucceedsOnlyIfItUndoesNoWithdrawal`.
