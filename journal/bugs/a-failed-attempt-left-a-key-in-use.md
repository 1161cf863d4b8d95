# A failed attempt to add a reader left his key in use

Date: 2027-01-09. Status: fixed for later saves, and a limit for earlier ones, where no atomic fix is possible.

**Found by** a review of the limits that the manual states. An administrator enrols a device or adds a reader, and the amendment fails. Hostile servers could pass on its grants, which then opened all later saves too.

**Cause.** Grants travel with their amendment. Keys were replaced only when the policy lost a reader, and it had never named this one.

**Fix.** The home records each such offer before it is signed. Once no amendment is under way, an offer whose device is no reader, of a secret that is still in use, makes the device replace the keys. After an interruption its next command does.
It costs a synced file for each enrolment or new reader, and a whole `rekey` after a failure.

**Two attempts to close the leak of earlier saves have failed.** Both send the grants with a second amendment.

| attempt | what broke | why |
| --- | --- | --- |
| ea748e17: the administrator's home remembers what it owes. | After a kill between the two, another administrator's repeat exited with 0, and the reader had no key. With no fault at all, her running `watch` ended, and her mount gave `EIO`. | No other device knew of the debt, so the repeat had nothing to change. And between the two she was a reader with no grant, which looks like servers that withhold it. |
| 881bd0af: the policy lists who awaits keys. Any administrator's next change delivers them, and until then she is refused as no reader. | Those two cases pass, and so does the test of the leak. But after a kill between the two she is listed as a reader and cannot read, until an administrator comes back. | The change is still made of two steps. |

**No fix can keep the promise** that each change of the policy is atomic, and that no administrator need be online. Say that one does, and take the request by which the change applies.
Its sender may never return, so what the servers hold by then, with the reader's own key, must open the zone's past. Servers that drop or refuse the request hold the same bytes.
We keep that promise: a kill is an ordinary fault, while the leak takes hostile servers, and gives only what an administrator has signed for, to the one whom she named.

**What remains.** He may decrypt what was written before the new keys, like any former reader. If the device never runs again, or is no longer an administrator's, nothing is replaced; in the second case it warns. `root claim` records no offer.

**Test.** `TestAFailedAttemptToAddAReaderOutdatesTheKeyThatItSent`. `TestANewReaderNeedsNoAdministratorToComeBack` fails at 881bd0af. `TestAFailedAttemptToAddAReaderSendsOnlyWhatWasSignedFor` holds the limit.
