# An unattended job can succeed on a branch that is thrown away

Date: 2027-01-09. Status: a limit of tokens that are asked to be unattended.

**Found by** a review of the limits that the manual states. Each case has a twin with honest servers, in which the one who must decide gets the very same bytes.

**The job exits with 0.** Let nobody but the job be connected. Honest servers serve it, and it must succeed, since that is what an unattended token is for.
Hostile servers copy their data first, serve it in just that way from the copy, and delete the copy. No check in the job can tell these apart.
Only a word from somebody else can, and a job that waits for that is a countersigned one. [That is the default](../two-kinds-of-token.md) wherever the policy names somebody to wait for.
Such a token is now [made only on request](../two-kinds-of-token.md#nobody-gets-the-weaker-kind-unasked). Test: `no-token-is-unattended-unless-its-maker-says-so`.

**Its report is lost.** To a listener, a job whose datagram was dropped is the same as no job. The job could send it until it is acknowledged, but whoever runs the network drops those too,
and to the job that is the same as a listener that is down. If it then fails, it is a countersigned job again. If it succeeds, the fork is as hidden as before.
Against chance loss, it sends to three listeners. A device sends its receipt again with every command. Test: `TestAForkWhoseReportWasLostIsFoundByTheDevicesNextOne`.

**Across a `resume`, the listener only warns.** Let an honest cluster serve a job, lose its disks, and be restored from a backup of just before. Its receipt is the one that hostile servers would give a job which they keep before that resume.
Anybody can send it again later, so an alarm for it would let anybody stop a listener after each honest restore. Only the time differs, and no receipt can prove that:

| the time is signed by | then |
| --- | --- |
| a node | hostile nodes give an earlier one |
| the job | any holder of a token, or a fast clock, can accuse honest servers |
| a listener, in a value that the job must fetch first | servers or the network withhold it, and an unattended job must go on |

Test: `listener-only-warns-of-a-job-that-is-kept-before-a-resume`.
