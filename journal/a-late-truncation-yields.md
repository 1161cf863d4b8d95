# A truncation that is saved late yields

## The problem

`open(O_TRUNC)`, some writes and `close` are one update, so that others see the old version or the new. The truncation therefore takes effect long after its call,
and erased what a lock's holder on another machine had saved in between. Patches saved it early when some related program seemed to want a lock, and three tests still lost data.

## Options

| | |
| --- | --- |
| Save each truncation when it is called | Exact, and what JuiceFS does. But every rewrite then shows an empty file, and a crash leaves one. |
| Hold a lock of the mount's own until the save | Two more operations for each rewrite, and the other machine's lock would wait for this one's `close`. |
| On a conflict, read from the history whether the other save had fences | Needs no stored field and covers `put`, but each race of two plain rewrites pays for a read of the past. Added later, for saves that the counts miss. |
| Fail whenever another machine has saved first | Two machines that rewrite one file would see errors where the last used to win. |
| **Count in the entry the saves that must not be erased** | Chosen. |

Every save of an existing file is now conditional on the version that it follows, which also removed two of the three ways to save. That costs nothing without a conflict, and one refused update and a read with one.
The hidden attribute `forkguard.saves` has two counts: appends, and edits under a lock. A truncation notes the newest version when it is called. `O_TRUNC` has just read that, and `ftruncate` costs one read. [The manual](../docs/mount.md#when-another-machine-saves-first) has the outcomes.

A truncation that has yielded is remembered. A shell's `> file` closes a descriptor before it writes, and its text would otherwise land in the other machine's version.

## Wrong guesses

- **A third count, of rewrites under some other lock.** It put the attribute on every file that a mount made while it held any lock, and still missed `put`. A truncation with no bytes after it
  now yields to any save, which needs no count.
- **Every truncation can be overtaken.** One under a range lock yielded to a neighbour's save of its own range, and the file kept its tail. The recorder's `large` workload has that case.
  The next guess, that one stands if its file is locked, was wrong for a shared lock and for one of the other kind. Now it stands only if it is saved within its call, as it is under any partial lock.
- **After a lock, a program goes on from what it is shown.** `open("w")`, `flock`, write then left the tail of a file that another machine had renamed into place. That holds only after a counted save.

## Writes at the end

`RWF_APPEND` cannot be told from a write at the end. A draft with nothing else goes after another machine's append, which is right for an append and loses nothing otherwise.
Two programs that each fill an empty file would not want both texts, so there the second `close` fails. So it does after any other change.

## Rewrites under another file's lock

At first a rewrite was counted only if the lock's own process had written it, so that an unrelated lock would not fail a plain race. `flock LOCK cp NEW FILE` and `put` were then still replaced.
Nothing says which programs work under a lock, so now the history decides: a write whose update had any fence is not replaced.

## What is left

Of two plain rewrites that race, the later `close` fails with `EIO` if the other mount held any lock, or deferred its save under a lease. That is the price of not guessing.
The history is read by path, and at first a rewrite that came before a rename was missed. Now a history that does not lead back to the truncation counts as one with such a write.
So the `close` also fails after another machine's plain rewrite and a rename.
[A later design](bugs/an-overtaken-rewrite-is-ordered-first.md) let those rewrites succeed, but [lost writes](an-overtaken-rewrite-fails.md).
