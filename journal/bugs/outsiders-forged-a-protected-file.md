# Outsiders forged a protected file through an ID, a lease or a stray leaf

Date: 2027-01-05. Status: current.

## How it showed

The servers and two users who may not write in a protected directory had a reader shown their own key there, in three ways. In one of them a
writer's mount saved it under her signature. A trie of empty branches also made a listing panic.
A reviewer of the defences against hostile servers found these bugs at commit 17496af.

## The cause

The chain was checked for queries inside the directory, and these answers came from outside it.

- A mount took two entries with one ID for one file, though outsiders can give their own entry any ID.
- `Own` asked for a lease above the directory and believed a yes, which rests on vouches. The cache then answered unchecked.
- Nothing checked that a witness's leaves lie where their tags say. A listing showed a symlink that no lookup finds.

## The fix

- `Info.Chain` says which protected directory holds an entry, by the device's own policy. A mount takes entries for one file only if that is the same.
- `Own` refuses by the device's own policy, as the leases that a device takes by itself already did.
- The parser refuses a leaf off its tag's path, and a branch that is seen to hold fewer than two leaves.
- A diff looks up each directory on the way to a protected one. It could show a symlink in the place of a protected directory's parent.

## The tests

In `lab/hostile/branch/protected_test.go`: `TestAForgedIDLeadsNoMountToOverwriteAProtectedFile`, `TestNoForgedLeaseServesAProtectedDirectory`,
`TestAStrayLeafDoesNotDivertTheWayToAProtectedDirectory`, `TestAListingOfEmptyBranchesDoesNotPanic` and `TestADiffFromAboveShowsNoFalseWayToAProtectedDirectory`.
`TestMalformedWitnesses` has four more shapes. Its deepest and its largest witness now end in stubs, so that only the limits refuse them.

## What it costs

One comparison of a few bytes for each leaf of a witness.
