# Modelling pins

## The problem

Pins take the seal out of every result, and must keep P5: one exchange of notes shows a fork. A first model of reads, saves, releases and power cuts held.
It left out locks, protected directories, generations, evidence, the cap, and homes that sealed under an older program. It also let a revocation end pins,
which it knew to hide a fork. Each of these was modelled before its code was written.

## Promela or Go

The claim is "whichever tally the servers have sent, the verdict is forked". Go works that out as a set in each state. Promela would have to make the tally
part of the state. So this model has its own search of 130 lines, and the leases and locks stay in Promela, with receipts in place of seals.

The first search kept whole states, packed. This one keeps 64-bit fingerprints. Three scopes are the same in both, and give the same counts: 874,303, 348,781 and 109,805 states.

## What it found in the first design

| the first design | what goes wrong | the rule now |
| --- | --- | --- |
| Nothing special at the upgrade. | Bob sealed on a branch without pins, and has no receipt. Alice only reads on the other, so her vector is from before the fork. Nothing clashes. | A first receipt needs a vector from after the upgrade. |
| That rule alone. | Bob's vector is the later one, and Alice has raised no counter. | A head without pins cannot follow one with them. |
| Those two. | Bob upgrades, and is given a newer vector but no result. | His note keeps the old vector until he has a receipt. |
| A device that seals needs no receipt. | The same old vector of Alice's. | Every result has a receipt. |
| Receipts are judged within one generation. | A reader whom a resume cuts off is told "unproven", where a seal gave "forked". | They are judged across it, so pins must outlive a restore. |
| A note is stale by its head. | A colleague puts a receipt that an honest restore cut off into a new note, and frames the nodes. | A receipt is stale by its own generation. A device that recovers forgets its own. |
| The cap is on reads. | One save, sent again and again, pins every epoch. | It is on all tickets. |
| A release is checked by its signature. | Servers with a revoked key release that device's pins. | The device must be enrolled. |
| Evidence is a receipt and a tally. | Any earlier tally convicts honest nodes, and so does one from across a restore. | The tally is later, and of the same generation. |
| A protected read seals first. | Nothing, but it is not needed. | A second ticket, once the base covers the first, is enough. |

These were first argued on paper, and the model then gave a counter-example for each. All 42 rules have one.

## A limit

A job's pins end with it, and the plan was that its last seal makes up for that. It does not: a colleague who only reads has an old vector, so the verdict can be "unproven". It is never "consistent".
If the end of a job left `seen` as it was and set a flag, a `seen` that falls would show the fork. [Countersigning jobs](countersigning-jobs.md) takes that up.

## Wrong guesses

- The upgrade was first modelled as an amendment. Then the policy rules out an old head, and "pins never stop" is not needed. But a file system without root keys cannot raise its version,
  so the header says its own form, and servers choose on each branch when to change it. That needs all three rules above.
- Random walks were to show that the old vector must be kept. A million of them, 30 million states, missed a way of 20 steps. The test now spells it out. So the walks are weak evidence.
- Letting both devices seal, and take a vector at any time, made several searches too long for CI. With one sealer that takes only the vectors which matter, the upgrade has 758,000 states where it had 4.8 million.

## Cost

The searches in CI take 30 s of CPU, and the largest has 874,000 states. Those of `-deep` held too: the largest has 43 million, and all took 13 minutes on three cores of a busy machine.
