# Attacking the client between its parts

## The problem

Each check in `internal/core/verify` had a test, and 42 named attacks ran against real clients. All of those
lie in one reply. What was left is what lies between replies: the servers also choose when each arrives,
and what the policy does meanwhile. `internal/device`, which holds that logic, had no test of its own.

So its code was read as by someone who holds every node's key and one user's. Each suspicion became a test
before it became a fix. The tests in `internal/device` have no session: they hand the device each reply,
and so decide every race (`go test ./internal/device`).

## What broke

| the attack or the accident | what came of it | the fix |
| --- | --- | --- |
| Void an update, change keys, then answer the next one. | The second was made again under the new keys: "copy, then delete" lost the file. | Nothing that was signed in ignorance of a lost update is made again. |
| Change keys, and keep the new one back just once. | The same, as only a void stopped the updates behind. | Any failure in the slow lane stops them. |
| Protect a directory while two updates are in flight. No lie is needed. | The first was refused and made again, after the second had been applied. | A new chain voids what is in flight, as new keys do. |
| Answer a quick read from below a colleague's head, and pass that head in the next reply. | The read returned an old version after a note that covered the new one. | No read is quick while a floor waits. |
| Compare an unsealed note from the branch that lost, before hearing of the new generation. | Its floor was dropped as stale, and that counted as passed: "consistent". | The note is stale. |
| An outage, with notes arriving or commands being run. No lie is needed. | Each added a seal to the journal, which cannot be read back with more than 512. | A seal in flight is waited for, even an earlier run's. |
| Answer an abandoned first read, and only then say which device this is. | The servers' word replaced the policy's. | It no longer does. |
| Vouch that a move into a protected directory succeeded. | Only its source was looked at, so the result rested on vouches. | It is rehearsed, and refused on the device. |
| Vouch for a status that does not exist. | It decoded, and the client has no error for it: a nil dereference. | It is malformed. |
| One node keeps a key back. | No other was asked. | All are. |
| Put reads in an epoch; answer one read 1,024 times; put a huge vector in a note's unsigned genesis. | Memory far beyond the message's size. | Counted, refused and dropped. |
| Put 50,000 forged amendments in a false epoch. | Sorting them out took quadratic time, over a minute, before the alarm was written. | A binary search. |
| As a device: stop reading answers, and send large reads. | A node bounded their number, 4,096, and not their size. | 64 MB a session. |

One fix has no test, as it takes a killed process and then a power cut: structures that a run finds in the
journal are forced to disk before they are sent.

For the third there was a choice. The device could have reported the first update as refused, with no change
to apply. But the second is applied by then, and may be the delete.

## What could not be closed

With enough vouchers, a hidden update to a protected directory can be shown later under a false epoch.
Two ways out were thought through, and neither was built.

- **The writer signs its view, and apply refuses a link placed too long after it.** That bounds the delay
  in epochs, and the servers make the epochs. A device that looks once a day needs one a day, so a bound
  that honest load can meet allows months.
- **The writer signs the epoch afterwards.** Readers must take a link whose writer has crashed before that,
  and the servers can always claim so.

To the reader, a hidden update and a slow one are the same signed bytes. The threat model says what is left.

The same vouchers can backdate a horizon past their false epoch, and a new audit starts there. Only a device
that remembers a recent head below that horizon could tell, and devices keep just their newest.

## Wrong guesses

- That a colleague's head from before the horizon could never be passed, and would block a device for good.
  Nodes keep the history's leaves for ever.
- That a mount's cached listing could outlive a protected directory's update through a parent's hash.
  Reads above such a directory follow its chain too.

## A later reading

Three more got through, each shown by a test that failed first.

- **Two places for one name.** Once files had moved to a place of their own, the end of a path looked
  there first and the way through a directory did not. Outsiders who vouch could put the true protected
  directory in the one and a false one in the other, and its writer signed the false one (`protected-twin`).
  The honest code never makes such a state, so no test of apply could have seen it.
- **A log's oldest version** came from the horizon, and was not held against the chain (`protected-past`).
- **`/proc` gives a system call's number, but not whose.** The mount took a 32-bit `open` for a 64-bit `fstat`,
  and let it past a closed directory.

## A third reading

Lent buffers, the pacer, the main path and `get -r` were read again, and nothing got through there. One older hole did.
A root's key was encrypted with the root's hash as nonce. A writer without the zone's keys could name a secret file's root with a key
that he knew, and whoever restored or copied that entry gave away the secret file's key. Copies now take a random nonce (`TestACopyGivesAwayNoKey`).

**A void update is not a forgotten one.** An idle device signed its first update after a revocation under the old keys, and the history
kept that, so the revoked device could read the very file that replaced a secret. The documents had denied it.

| option | |
| --- | --- |
| read before every save | closes it, for a second round trip on every save |
| read in `put` alone | leaves the API, `mkdir`, `mv` and the mount |
| refuse to sign without an answer | a save that meets an outage could no longer apply later, which `TestNoAnswer` demands |
| keep only the hash of a void update | a new format, and no help against servers that keep what they are sent |
| **read if there has been no answer for 10 s** | free for a busy device; leaves those 10 s, guesses at contents that were encrypted before the read, and servers that stall the read |

We took the last (`TestASaveAfterARevocationGivesAwayNoKey`), and [keys.md](../docs/keys.md) says what is left.
