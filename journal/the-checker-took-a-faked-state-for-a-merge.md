# The checker took a state that colluders had faked for a merge of forks

**How it showed.** One of 1,000 attacks, a `protected-reannounce` with 16 colluding users, failed at 9c6ed43 with `forks merged`.
A device listed the protected folder, and was denied its last update. It then read the open folder, and saw a later update by the same writer.
Its next read in the protected folder raised the alarm, and the notes said "forked".

**The cause.** Both answers fit the one false state that this attack makes: the true tree, less the last protected update. Two vouchers can make a device
accept that, as [the threat model](../docs/threat-model.md) says. The checker knew this case only if the open folder had been read first. In the other order it saw two branches.

**The fix.** The checker finds the case in either order. It is excused on the same terms as before: vouchers colluded, the attack had struck that user and had not ended,
and no earlier save had counted the update. Without those it is a violation. The protected folder is still judged by itself with no excuse.

**The test.** `TestAProtectedFolderIsOvertakenInEitherOrder`. The record that failed was judged again, and now has this one case and no violation.

**The cost.** The checker excuses one more order of two answers. Clients and nodes are unchanged.
