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

An update takes three round trips (rehearse, save, confirm against the chain),
and two writers of one protected directory race: the loser makes its link again,
unseen by its user. That suits release keys, and would not suit a build folder.

When the last writer of a directory is revoked, its link would be worth nothing,
so the amendment that revokes it must anchor that link. Apply refuses one that
does not.

Only this design was built; the comparison is of mechanism, not of speed.
