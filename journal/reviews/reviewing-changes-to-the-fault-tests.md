# Reviewing changes to the fault tests

Somebody who wrote none of these changes checked that each is as strict as what it replaced.
[The checker's new excuse](../bugs/the-checker-took-a-faked-state-for-a-merge.md#a-second-reading) was too wide, and [the kill at a seal](../bugs/the-campaign-could-not-kill-a-client-at-its-seal.md) missed the default setting. Both are mended.

## The load on forty nodes, in 16 processes

This is a fair replacement. It was judged from the script and the reports, and not run again. The trace, its seed, the faults and the timeout are the same, and so is the count of operations.
In one process, at a quarter of the peak, the tool issued operations 92 s late and killed the nodes at 222 s instead of 55. In 16, it is under half a second late, and the faults strike on time.

At a twentieth of the peak, the tool was only 2 s late in the run where 15 operations timed out. But the median read took 19 s there, and 73 ms with 16 processes, which fits clients that lacked CPU.
The passing runs do not show that clients which are so short of CPU catch up after a partition.

## Older reproductions of attacks

These are kept outside the repository, and were adapted to the fixed code. Most edits follow a changed signature, or accept that a step of the attack is now refused. No final assertion was weakened.
One subtraction of unsigned numbers, which took less memory for more, was corrected. Two no longer reach what they were written for:

| reproduction | why it now shows little | what covers it |
| --- | --- | --- |
| a request whose file system is changed on its way | It clears the last 32 bytes, which are now part of the signature. | `TestTheSignatureAndTheFingerprintCoverAllOfARequest`, `TestARequestWithAForgedInvitationIsNotApproved` |
| directories nested until a restart crashes | All of its updates are refused, and it does not try smaller steps. | `TestRenamesCannotNestDirectoriesWithoutLimit` |
