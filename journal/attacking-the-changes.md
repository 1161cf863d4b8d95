# Attacking the changes

Rounds in which a reviewer had to break what had just changed, with exploits that run.

## Vouches, places, copies and keys

2027-01-05, on commit 81836dc. A reviewer who had not written the code attacked vouching, placed amendments, marks, invitations, old states of
protected directories, notes, copies of a home and the encryption. Each finding has a test that failed before its fix.

| severity | what happened | fix |
| --- | --- | --- |
| serious | The servers put a revoked key's update in front of its revocation, in the same epoch. The policy's hash stayed the same, so a newcomer whose invitation was from after the revocation read a forged file. He must have been enrolled before it. | A place covers the structures before it in its epoch. |
| serious | Headers are not chained, so the true header from before a revocation could follow false ones. The same newcomer read a forged old state. | A place covers the root of the history, and not one header. |
| serious, but slow | One user could make 2^32 declarations, and the next would wrap the vector's slot, which no client can follow. The test starts from a full slot; on paper, filling it takes days. | The slot stops there. Notes then need a server to say "consistent". |
| serious, but rare | Two copies of a home that removed one protected file at the same head signed the same link. The loser found it in the chain, and raised the alarm against honest servers. | A device signs no link once its vector shows that another copy has gone on. |
| serious | `log` showed an outsider's file in a directory that became protected later, if it came and went within one epoch. | Such revisions are refused, as old states are. |
| moderate | A revoked administrator's key could declare all before its revocation expired, and an audit reported that as an administrator's word. | The audit says `NOT AUDITED`. Refusing such marks was weighed on paper: a true horizon would become tampering whenever its dater is revoked. |
| moderate | With 17 declarations, one device made everybody's next save reply carry the whole table of copies: 3,155 bytes for 300 devices. One declaration added 40,611 bytes to a journal with 4,000. | The recent declarations are of 16 distinct devices, and the journal takes only new ones. A user with 16 devices can still do the first. Notes always carry the table. |
| minor | A newcomer that had not yet connected printed an invitation that named the genesis. | It passes its own on. |

Three limits were found by reading, and only written into the documents. The grants of an amendment that failed stay with hostile servers. A `diff` or
`restore` from above can be made to pass over a protected directory. A former reader who may still write can test one guess against a `put -r`.

These held, by reading and not by running: vouches and marks under an old policy against a device that has seen the revocation; framing the servers with an
unsigned place; saving an update twice through a false rival; "consistent" for copies on two branches; reuse of a block whose key an outsider knows;
guesses against a redacted update; and stalling a read to stretch the confirmation of keys.

The model in Spin takes any two true headers to be one, and did not show the first two. Nor did the simulator.
