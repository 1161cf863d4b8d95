# One node's repeated vouches held up all saves

Date: 2027-01-05. Status: current.

**How it showed.** In an attack on [the check of relayed vouches](honest-nodes-served-false-vouches.md). One node of three sent the others three users' true vouches
again and again, and said that those users would go on vouching. A lone writer at an honest node then saved nothing.
A [reviewer of earlier doubts](../reviews/reviewing-doubts-about-commands.md) found this bug.

**The cause.** The signature covers the vouch, and not the lease that travels with it. A node took each arrival for a sign of life. So it
saw enough vouchers at work, all of them behind, and held new updates back until they would catch up.

**The fix.** A vouch counts as a sign of life only when it goes further than that user's last, or than the vouched head.

**The test.** `TestANodeThatRepeatsOldVouchesHoldsUpNoSaves` in `client`. The fix costs nothing.

**What held, by reading.** The signature covers the device, both sizes, the root and the policy. An early vouch is checked before it counts, however the check races with
the ledger. A vouch for an expired epoch can be checked, since the leaves of the history stay for ever. One from a device that was not yet enrolled at its head is not served.

**What is left.** A dishonest node can still slow the others, for instance by crowding true early vouches out with false ones. That was not run. Nothing is promised about answers from such a cluster.
