# Holding the root keys

The charter takes three powers from administrators' keys. This entry is about the other side: where the root keys live, how they sign, and what they must be able to mend.
No speed was at stake, so the options were judged by cases, not by measurements.

## Where they live

| option | what goes wrong |
| --- | --- |
| In the home, with advice to move it | Nobody does. Homes are copied to second machines and to backups, so the root key would be stolen with the key that it is to outrank. |
| One key, apart | `serve` on a laptop, and the laptop is lost: nobody can add a node or end an alarm again. |
| Two keys, both in files | The second has no passphrase, and lies beside the first. That makes the first one's passphrase useless. |
| Two keys; at a terminal the second is only shown | Chosen. A script has nobody to show it to, so there it is a file, with a loud line. |

The home keeps a path, so that a small team's commands need no new flag. A home that has none tries the files beside it: after `join` on the founder's machine that is where the key is, and finding it gives
no access that the file's mode does not. The root keys must always outnumber their threshold.

## How a signature travels

A step could end by submitting a signed file, or by being repeated with it. The first needs the request to hold the whole amendment, which goes stale whenever anybody enrols a user, and holds grants that
must be made for the policy of that moment. So the request holds only the charter, and the command is repeated. It drafts the charter again, and takes signatures only for exactly that one.
Replayed, foreign and stale requests then need no checks of their own: they do not match.

A command can run inside the process that holds the home, such as a mount. That has no terminal, and may serve a container. So it never opens a root key. It answers with the request, and the process that the user started signs it and asks again.

A device keeps each charter that it has had signed before it submits it, as servers can apply one whatever they answer. A repeated command finds it there and asks nobody again.
The first charter is the exception: of two administrators who race, the loser would otherwise trust root keys that the file system never had.

## What the escrow must cover

A thief who demoted every other administrator owed an escrow to nobody, and files saved under his key were lost with their writers' devices. Writers now demand an escrow to the root keys.

The first draft of the rule was "to the root keys of the amendment that announced the key". A thief can submit a signed change of root keys himself, and replace no zone key. The new root key would then open nothing, and the old may be gone.
So the key in use is checked against the root keys of today.

The escrow to administrators stays, because it lets a revocation mend a thief's keys with no root key at hand. What goes is the second amendment after a reappointment, and the ten seconds that writers waited for it: a demoted administrator's
way back is now the root key, which opens the keys made meanwhile.

A root key that is elsewhere opens escrows through a request too, and encrypts each secret to the device that the request names in words. A thief's escrow may hold junk, so an answer that opens nothing still counts as one.

## Resuming without a handover

After a restore, the resumer had to be an administrator both in her own policy and on the restored history. The handover let a former administrator appoint her under an alarm. It failed if that changed an anchor, if the resumer's device was newer than the backup,
or if a colleague had missed the change of office. Now the resumer takes office with a charter that names her as its bearer. That amendment brings no keys and revokes nobody, so it needs no anchor; it leaves out of the charter
those whom she knows to have lost their rights. `root claim` is the same step by itself. With `--alone` it lists nobody else, which is what ends the race with a thief.

The plan was that `recover` should refuse only a history that admits a key which it knows as revoked. That was not done. The root keys sign what the resumer shows them, and she may have missed a theft that a colleague has seen.
`TestRecoveryWaitsUntilAThiefsGrantsAreWithdrawn` has such a case: the thief is revoked on the chosen history, and a device that he enrolled there is not. The weaker rule would let the colleague save secrets for it.
The resumer's carry-over needs the same comparison of policies anyway, so the stricter rule costs ten lines.

## The first charter of an old file system

Bringing it with any amendment would close the window soonest. But a build machine that adds a user to a group would then make the only root keys, on a disk that is thrown away. So ordinary amendments only warn.
`root init` makes them, and so does a step that cannot do without.
