# The parts of a ledger

2027-01-10

## The problem

`Ledger` had 222 methods and 46 fields in one package. Eight other types embedded a pointer to it, so any of them could reach any
field. The lock of the recent epochs was taken by applying, checkpoints, catching up and the queries of old states.
Applying in lanes, and a tip that sessions read without that lock, would each have had to be checked against all 11,000 lines.

## The decision

Twelve types, each with its own data, in fourteen packages whose imports point one way. [The map of the code](../internal/server/ledger/README.md#the-parts-of-a-ledger) lists them.
`Ledger` only holds them. The largest are `tip.History` (75 methods), `archive.Past` (59) and `store.DB` (53).
Nothing that is stored, hashed or sent has changed. No speed was measured: the steps of applying and replying are the same, but for one more pointer to follow.

The order was: put every use of a lock or a cache behind a method; give each method and field to one type; and only then move them to packages.

## What was considered

- **Keeping the 70 or so exported methods on `Ledger`, as forwards.** No caller would have changed. But the type would have stayed as large as its
  callers saw it, and nothing would show which part a caller needs. So some 470 calls now name their part.
- **Only the five packages of the plan**: apply, tip, checkpoint, archive and catchup. They would import each other in circles.
  Applying and checkpoints both need the tries, all five need the keys, and both checkpoints and the archive make undo logs.
  So `tree`, `store`, `undo`, `layers` and `epoch` lie below them.
- **`View` in the archive**, where old states are made. But the tip needs it for the replay of a recent epoch. It pointed to
  its source of old directories only to read one flag, so it now holds that flag, and lives in `epoch`.

## What is left

- A published epoch is immutable, but `History` is not: readers still share a read lock, and hold it while they read old hashes from Pebble.
  That lock is now private to `tip`, so a snapshot behind an atomic pointer can replace it there.
- `store` exports its keys and its Pebble handle, since pruning and giving work on raw records.
- Most tests need a whole ledger, and so stay in package `ledger`.
