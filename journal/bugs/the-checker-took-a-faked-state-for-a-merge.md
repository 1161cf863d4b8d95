# The checker took a state that colluders had faked for a merge of forks

**How it showed.** One of 1,000 attacks, a `protected-reannounce` with 16 colluding users, failed at 9c6ed43 with `forks merged`.
A device listed the protected folder, and was denied its last update. It then read the open folder, and saw a later update by the same writer.
Its next read in the protected folder raised the alarm, and the notes said "forked".
The fault campaign found this bug.

**The cause.** Both answers fit the one false state that this attack makes: the true tree, less the last protected update. Two vouchers can make a device
accept that, as [the threat model](../../docs/threat-model.md) says. The checker knew this case only if the open folder had been read first. In the other order it saw two branches.

**The fix.** The checker finds the case in either order. It is excused on the same terms as before: vouchers colluded, the attack had struck that user and had not ended,
and no earlier save had counted the update. Without those it is a violation. The protected folder is still judged by itself with no excuse.

**The test.** `TestAProtectedFolderIsOvertakenInEitherOrder`. The record that failed was judged again, and now has this one case and no violation.

**The cost.** The checker excuses one more order of two answers. Clients and nodes are unchanged.

## A second reading

**The system kept its promises.** In the record, the listing ran from 316 to 357 ms, and lacked an update that was saved at 284. From 362 ms the device saw that writer's later updates in the open folder.
Its next read in the protected folder, at 540 ms, raised the alarm, and each of its comparisons said "forked". It was never shown the hidden update.
Before any of the fixes, the threat model promised that forks never join only while too few vouchers collude. With more, it named "merged forks" outside protected directories, and said that an update inside one can be hidden for good.

**But the new excuse was too wide.** It asked only that the *denied* answer came during the attack. The answer that overtook it could come afterwards, from honest servers, which is a real merge.
A record made by hand passed in that way. For the attacks whose false answers are taken out of the record first, such as `random`, that was all that the excuse could add.

Now the last answer that showed more of that writer's updates must also have been asked for during the attack. `TestAnOvertakenAnswerExcusesNoMergeAfterTheAttack` failed before, and passes.
The record still has its one case and no violation from the checker. It does not hold the time at which the attack ended, but the false branch still answered at 540 ms. The 1,000 attacks were not run again.
