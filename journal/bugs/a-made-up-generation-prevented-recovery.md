# A note of a made-up generation prevented recovery for good

Date: 2027-01-05. Status: replaced by [the charter](../the-charter.md).

## How it showed

A node signed a false head of the last possible generation, and a colleague put it in a note. Its reader rightly had an alarm. But `recover` then failed after every `resume`.
A [reviewer of the fixes for forks](../reviews/reviewing-forks.md) found this bug.

A first fix left two more ways. A colleague with a revoked administrator's key could sign that generation's amendment herself. And a node and a colleague could leave
one note for each generation to come, each of which failed one `resume`.

## The cause

A recovered device [must pass the notes](a-version-that-was-read-went-back.md) of its new generation and of all later ones. At first only a node's signature stood behind a note's generation.
Then the device kept one number, the newest generation that any note had shown to be begun. It judged that once, by the policy that it was about to leave, and asked nothing of a note of exactly its new generation.

## The fix

A note carries the amendment that began its generation, with those that its signer's office rests on. A floor of a later generation keeps them. It binds the recovered device
only if they show, by the policy of the chosen history, that an administrator has begun that generation. A key that has lost its office there counts only while the note's author
is still enrolled. So revoking the colleague frees every device that she has stopped, and a thief who revokes an administrator on his branch does not thereby get rid of her colleagues' notes.

A false head of a generation that has truly begun still fails `recover`, but one more `resume` ends that. It takes a hostile node each time, which can raise an alarm in any case.

## The tests

`TestANoteOfAMadeUpGenerationDoesNotPreventRecovery`, `TestAColleagueWithARevokedAdministratorsKeyCannotPreventRecovery` and `TestNotesOfManyMadeUpGenerationsDoNotPreventRecovery`, which now allows one `resume` and not three.
`TestRecoveryRefusesAHistoryThatLacksAComparedNote` and `TestRecoveryRefusesAGenerationThatAComparedNoteHasLeft` show that true notes still bind.

## What it costs

After a `resume`, notes grow by that amendment, and so do floors in the journal. Floors from a journal of version 3 or earlier do not bind a recovered device.

If a note's author and the administrator who began its generation are both revoked on the history that a device recovers on, the device forgets that note, as it forgets those of
its own generation. That looks exactly like a made-up note whose author has been found out. Compare notes again after `recover`.

## A true resumption beside a made-up node

Mallory could put the true resumption beside a head of a node that she had admitted with a revoked key. If Bob had not heard of the revocation, that note failed his recovery even once she was revoked.
A floor now keeps its signers' admissions too, and binds only if those count under the new policy. `TestATrueResumptionLendsNothingToAMadeUpNode` shows that.
An older floor lacks them, so it binds only if the chosen history has its node.
