# Copies of a home

2027-01-05. People restore homes from backups, and bake them into the images of build machines.

## What was wrong

Five scripts on real clusters showed it.

- The first save of a restored home failed as "not saved", because its counter had been used.
- Two copies that ran 100 `put`s each saved 17 of the 200.
- A saved update was called "not saved". Once its epoch had been pruned, the node answered with the device's latest
  structure, and the client took that to mean that its own had lost.
- In a protected directory the same mistake contradicted the chain, and raised a lasting alarm against honest servers.
- A copy that was forked and served a stale file was called "consistent". The verdict rests on the later vector counting the
  earlier note's seal, and the twin's seals had raised the same counter.

Who found it was not recorded.

## The choice

**A counter for each copy** was weighed on paper only. Copies would never wait for each other. But a stamp names its
writer by the slot, so permissions, `log`, the ledger's index and pruning would all need a map from slots to devices. A copy that does not
know itself to be one would still find its counter used, so everything below would be needed as well. And two copies can claim one
slot on two branches, so notes would need a table of whose slot is whose. Short-lived jobs will want such slots, with keys of their own.

**A shared counter** was built. It adds one byte to a counted structure, and nothing else until a home is copied. It has three parts.

### Dropped or unknown

An update is signed again only if it is proved not to be in the history: the node shows the structure that took its
counter. If that has been pruned, it shows the device's last expired structure, which pruning always keeps. One that is older than the
update's own view proves as much. Without that second rule, the first save from an old image would end as "unknown".
Anything else is unknown, and the user is told so. A link is looked up in its chain, which never expires.

Only the run that signed an update signs it again. If the journal's updates were signed again too, two copies with one journal would both do it.

My first version refused a rival that was one of the client's own pending structures. Pruning can keep exactly such a one, so
honest nodes would have been called liars. I found that by reading, and `TestAnExpiredUpdateBeforeAKeptOneAccusesNobody` holds it.

### Taking turns

Signing again is not enough. By the time a loser has heard of the latest structure, a busy twin has made the next. With the client deaf to
`yield`, `TestBusyCopiesOfAHomeTakeTurns` had not finished after 40 s; with it, each case takes 1 to 2 s.
A lost structure leaves no trace in the history, so the winner cannot notice by itself, and the nodes tell it.
On paper I also tried a structure that takes the counter whatever it is. It could be ordered twice, so I dropped it.

Two mounts, four writers on each, files saved in 5 s on a busy machine, one run each. No save failed.

| directories | two devices | two copies of one home |
| --- | --- | --- |
| plain | 2,184 and 2,166 | 1,428 and 1,405 |
| protected | 263 and 265 | 205 and 151 |
| one of each | not run | 1,153 plain and 163 protected |

Twelve copies that each ran ten `put`s at once saved all 120, in 0.8 s, or 4.1 s in a protected directory.

### Declarations

The forked home can be the original, which has no way to know that it was copied. So the copy must leave a mark in the state, and
the mark must be in a colleague's note, since there may be no server to ask.

| the mark | what became of it |
| --- | --- |
| a flag for each device | Two jobs from one image, on two branches, both set it. Tried as a mutant: the simulator found "consistent" across a fork at seed 76. To distrust every flagged device instead would leave a restored home needing a server for ever. |
| a count for each device | On paper: the same two jobs both count to one. It would also double the vector, which is hashed for every epoch. |
| one count for everybody | On paper: any copy anywhere would spoil the notes of ordinary homes. |
| the hash of each device's last declaration | Chosen. The vector counts declarations, so a node cannot hide one, and sends none while the count stands still. |

In 20,000 schedules with 17,360 copied and 1,119 restored homes, no verdict was wrong. 1,744 pairs of sealed notes across a fork were "unproven".
With the table ignored, seed 29 fails.

## What it costs, and what is left

- The table takes about 10 bytes for each device that has ever declared, in every note and in every reply with a whole vector.
  After a recovery every device has, so that is 40 KB with 4,000 devices. I wanted to spare recovered devices the declaration. They need it: a structure
  that was in flight before the split can take the same counter on another branch of the new generation.
- A client that has missed declarations by 16 devices or more is sent the whole table. At first 17 by any one device were enough:
  see [attacking-the-changes](attacking-the-changes.md).
- A disk image that is rolled back keeps its identity. The threat model says what follows.
