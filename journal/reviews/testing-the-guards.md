# Testing the guards of tokens, purges and transfers

Date: 2027-01-08. Status: current.

The new code was read for ways to gain a right or destroy data. The suspects were then tried on clusters of one node.

## A purge erased other files' history

Any writer of a leaked path, a job included, could save another file's root block there. That takes no key, since hashes are not secret.
Present files were spared, but the purge erased that block from snapshots and from the next backup, and its plan did not say so.

| option | why not |
| --- | --- |
| take only versions that decrypt | a reader of a protected release can still plant it |
| spare whatever any snapshot has under another name | a later copy of the leak would survive, and old versions outside snapshots would not |
| **spare what another file had first** | chosen |

So the plan reads the records up to the last version, the state at the horizon, earlier snapshots, and the indexes of their large files. That was not timed on a long history.
If both files are in the oldest state, nothing says which was first, so the administrator decides. What a directory held at the horizon, before it became protected, cannot be read and is passed over.
One who may write the other file can still rename it through the leaked path. Its versions are then in the plan's list.

## Spoilt signatures

Only each signer's last amendment in a batch is checked, so servers can spoil the other signatures. Two users of a device's kept amendments still relied on them.
The comparison of branches for `resume` and `recover` then made no objection to a withdrawn membership that the other branch gives again. It now goes by the policy's hashes.
And the bisection that cuts a bad amendment off the evidence could cut off all accepted ones too. It now starts at the accepted policy.

## Smaller finds

- `rekey`, the documented remedy for a leaked token, did not exist.
- A purged root that was also an index inside another kept version looked lost, so the collector freed nothing. With a snapshot, that was for ever.
- A purge's walk of an old state failed if a directory had held files then, and has become protected since.
- A job's update outside its token was refused, but nodes first recalled the leases there.
- `put -r --delete /src .`, typed for `get`, took `.` for the root and would have emptied the file system.

## Not found

- Each of the 5,760 bits of four amendments was flipped in turn. No changed edit was accepted. The 1,798 flips that passed left the policy's hash alone, or were in the last amendment's unsigned place.
- A listener got 17,918 true, cut and altered receipts of devices and jobs, and raised no alarm.
- Under `fork`, `fork-marker` and `fork-void`, jobs of both kinds and a forked device were all told "forked".
- About 60 commands under tokens gave no right beyond them. Pasted tokens worked, and damaged ones were refused clearly.

Quotas, and the guards of other jobs' slots, were only read.
