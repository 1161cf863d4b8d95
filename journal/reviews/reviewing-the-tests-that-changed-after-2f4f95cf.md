# A review of the tests that changed after 2f4f95cf

Date: 2027-01-10. An independent review, up to the commit "Note the fair scheduler in the changelog, the known issues and the promises". Its verdicts are model-labelled.
It read the changes to the tests and scenarios. Those that only follow the split of the ledger were compared by the tests' names, and only sampled.

## The sweep at a resting horizon

Reading found no way for it to free a block of a served state, a snapshot or a present scratch file. `TestASweepAtARestingHorizonSparesEveryServedState` now reads them all back, and fails if the sweep leaves out the served states.
It has one node and no cold history.

**It did free the blocks of an open upload** once retention had grown, and the save was void. Rounds kept their former pace, while the client at once kept its blocks alive by the new period.
Those rounds now spare all that was used after the horizon. `TestAnUploadOutlastsARetentionThatGrows` failed 5 runs of 5 without that. From a retention of one second it can still happen, with the same error.

## Objections

| item | verdict |
| --- | --- |
| A former reader's guesses after `revoke` or a demotion, or in the root's zone, had become a limit | **Refused.** A leaver is the usual former reader, and the means exist. It is an open bug again: `TestALeaverCannotTestGuessesOfNewNames`. |
| `two-zones-of-two-nodes-confirm-only-what-both-hold` had come to wait for the second zone before it crashed that | **Made strict again.** With that wait it would pass though saves were confirmed too early. A third device now saves just before the crash. |
| The mounts' recorder excuses an overtaken rewrite | **Right, but too wide.** The manual allows `EIO` only in named cases, chiefly a lock on the rival's mount. The rule excuses any overlap, even in a run with no locks, where the last to close must win. It should demand a lock on that mount. |
| After a purge has succeeded, a restart brings an expired version back for up to three rounds, and one from just before a snapshot may stay | **Not agreed as limits.** It is what is left of "a purge does not erase a version that has expired", and can be fixed: rewrite those packs, and sweep by the served states. `space.md` is true, but neither has a test that reads the version. |
| With two zones, reads go on in one, and their readers raise the alarm if that zone is then lost | Agreed, as nothing confirmed is lost and `operating.md` says so. With two nodes in each, reads used to stop instead. No test asserts this alarm. |

## Agreed

| item | verdict |
| --- | --- |
| The slow tier, fake time and the seed helper | Mechanical. CI runs both tiers in real time, with the race detector too, and the S3 stores and open bugs with the tag. Seeds keep their counts. |
| The refusals of unattended tokens, two zones, growing files, stale opens, hidden writers, lost purges and mistyped exclusions | Each successor demands the refusal. The model of contents no longer excuses a stale read, but takes `ESTALE` wherever a draft is overtaken. |
| The limits of notes, listeners, root keys, horizons, ports, clocks, a failed grant, old folders, rebuilds, learners, directory locks, `..` and unlocks | Each sentence matches its test, and each test asserts what holds. |
| A founder that goes back with its whole machine | Agreed: it cannot tell. The sentence is wider than the limit, since a copied folder is noticed. |
| Endorsements and sponsors are deleted | Four tests ask less: the alarm now takes `compare --trusted`. That is the price of ending the special cases, and is among the limits. Three others are stricter. |
| Deletes by version, and the trash of a node that has left | Stricter: they replay the real request. The tests of the lifecycle warning went with it. |
| The tests of the flood window | They asserted a deleted mechanism. The ration's cases stay, and `lab/abuse` is unchanged. |
| The bystander's excuse, and the cramped area | The first demands the cause and a copy. The second is stricter, and also judges saves that a quota must refuse. |
| Appends by flag, by AIO and by `pwritev2` | The old demands stay whole through AIO. |
| A span of over 4,096 changes under a quota | Agreed: it fails with an error, and loses nothing. |
| `spoil`, the page's wait, one more save before a view, a new step in the model of the past, a private directory's past | Changes of set-up, or of tests newer than 2f4f95cf. |
| Not declared: the campaign's directories have keys of their own; `TestATrailHoldsNoDescriptor` allows a thousand | The campaign no longer works in the root's zone, which other tests do. The second is newer than 2f4f95cf. |

## Tests without their fixes

| test | without the fix |
| --- | --- |
| `two-zones-are-refused`, `no-token-is-unattended-unless-its-maker-says-so`, `purge-succeeds-while-a-node-may-hold-an-expired-version` | Each fails with the program of 2f4f95cf, for its own reason. |
| `TestAllIsNotWellWhileAnythingIsAmiss` | All four cases fail if the page never needs attention. |
| `TestTheTrashOfANodeThatHasLeftIsEmptied` | It fails if sweeps pass over the trash that others have left. |
