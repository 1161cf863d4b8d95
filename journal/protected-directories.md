# A writer signs what a protected directory holds

## The problem

A protected directory must not rest on vouches. The starting design gives it a
hash chain of updates that readers replay from the last root that a writer
signed. Writing down what that needs showed how much it is: witnesses kept for
every link, a way for writers to leave signed roots afterwards, and per-device
counters inside the chain so that an old update cannot be replayed into it.

## The choice

The writer asks for a witness of its update (`Rehearse`), runs apply on it, and
signs the resulting root in a link that names the link before it. Apply accepts
the update only if it leads to exactly that root. A reader then checks one
signature and that the chain extends what it saw before. Nothing is replayed,
however long the writers have been away, and an old update cannot be used again,
because it fits at one place in the chain.

This is why an entry's version is (device, counter, change) and not an epoch:
the writer must be able to compute the root before the update is ordered.

## What it costs

An update took three round trips (rehearse, save, confirm against the chain), and
[a fourth came later](dating-a-link.md),
and two writers of one protected directory race: the loser makes its link again,
unseen by its user. That suits release keys, and would not suit a build folder.

When the last writer of a directory is revoked, its link would be worth nothing,
so the amendment that revokes it must anchor that link. Apply refuses one that
does not.

## After an hour of other traffic

    go test ./internal/server/node -run Protected -v -hour -timeout 1h

This writes 1.4 million epochs with 10.8 million updates by 4,000 users straight
into a stopped node's ledger, which takes 12 minutes, and has two users vouch for
the result. The node then starts, and real clients read a protected file that was
replaced before the traffic, with its writer offline. One run, on busy cores:

| reader | first read, with its connections | received | epochs replayed |
| --- | ---: | ---: | ---: |
| had read the older version | 9.7 ms | 6.4 KB | 4 |
| a new device | 24 ms | 357 KB, mostly the policy | 3 |

With 2,000 epochs and 14 users the first took 5.2 ms and 4.5 KB.

Only this design was built; the comparison is of mechanism, not of speed.
