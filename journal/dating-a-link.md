# Dating a link, so that it cannot be shown late

## The problem

A writer signed its link before the servers chose its epoch. With two colluding
vouchers they could hide the newest update from a reader, and later show it under
a later epoch, as if it had been slow to arrive. Only the next link gave that away.
An attack that does so got through the code at 64cd3a1 with no error.
Who found it was not recorded.

## Options

- **The writer signs the epoch afterwards.** Servers hide that signature too, and
  say that the writer crashed.
- **A link is good for only so many epochs.** Servers choose how long an epoch takes.
- **The link signs the writer's view, and a read after that view is an alarm.**
  Honest servers then cause alarms, since reads do land between the view and the link.

The third is sound, and only needs honest servers to keep reads out of that gap.
So the writer first takes a turn, its view must hold that turn, and reads wait for
it. The turn needs no signature of its own and is never believed: a forged,
replayed or redated one can stall a read, or bring on the alarm.

## What the first sketch lacked

- **Sizes are not enough.** Servers can answer a read on a fork that is shorter
  than the link's view, pad that fork, and bring the link over. So the reader has
  the view proved to be on its own history: one more round trip for each change
  that it sees. That debt is in its journal, or a timeout would wipe it out.
- **Readers would starve** behind busy writers if they waited for every turn. A
  read is dated by its first ticket, and waits only for a turn older than that.
- **`get -r` and `mount --stale` read an old state as the present**, and that cannot
  wait. Their head now comes from a read that follows every protected directory.
- **Ending a dead writer's turn.** If a waiting reader could cancel it, any user
  could keep a directory from ever being written. So it lapses after 256 epochs,
  which the nodes fill in when idle. A slow writer asks for up to 4,096.

## What it costs

Medians of three runs in turn, before (64cd3a1) and after, with three nodes on one
shared machine. Other changes came in between too.

    go test ./client -run - -bench ProtectedSaves -benchtime 200x

| writers in one directory | before, ms a save | after |
| ---: | ---: | ---: |
| 1 | 6.6 | 9.2 |
| 8 | 5.4 | 9.2 |
| 32 | 6.9 | 11.6 |

A writer that crashes in its turn holds up reads for 1.0 to 1.7 s. Every other
update is one byte longer.

## What it does not close

A link that was signed and then reported as not saved is still a writer's true
signature, and servers can always withhold the answer to a last message. It can now
be shown only to a device that has not read the directory since it was signed.

## Found on the way

**A thief could outrun its revocation.** The amendment must anchor the last link,
and a writer in a loop replaced that link first. With 100 ms added to what the
administrator sends, revoking took 13 to 49 s on busy cores, and nothing
bounded that. After one such loss the administrator now holds the directories
for a moment. The same test takes 4 to 7 s.

**A hostile writer could stall everyone.** Every view waited for every protected directory,
and every read above one waited too. So one writer's turn of 4,096 epochs held up `ls /`,
`get -r /src` and all mounts with `--stale`. Now such reads check the chain and go on, undated,
and a view waits only where it is going. A mount cannot know that, so it learns: its first visit
stands if the directory has not changed since its head, and otherwise waits for the next head.
Following no chain that is not in use would have been simpler, but a cached listing could
then outlive the protection of its directory.

**The checker demanded too much.** It inferred from a file in an open folder which
protected updates a device must be shown. Colluders can break that order, and did
in 1 of 400 attacks here and 1 of 500 at 64cd3a1. The protected folder is now judged
by itself as well, with a new rule that nothing there is shown late. With the
old check of dates planted in the client, that rule failed 2 of 48 attacks.
