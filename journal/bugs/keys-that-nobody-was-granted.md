# Keys that nobody was granted

2027-01-05

## How it showed

One hostile node passed a `revoke` on without its grants. The honest nodes applied it, the command succeeded, and nobody could read
any file again. A stolen administrator's key could do the same by announcing a key and granting it to nobody, or by sending nonsense
in place of the stored grants. Every later `revoke` then failed.
Reviewers of the defences against hostile servers and users found these bugs at commit 17496af.

## The cause

Grants travelled unsigned beside an amendment, and nodes stored whatever came, over what they had. A new key had to hold the one
just before it, so one missing link ended the chain.

## The fix

- An amendment signs the hash of its grants. Honest nodes order it as void if it comes with any others.
- Nodes serve the first grant of each key to a device, and drop those of keys that do not exist yet.
- A new key leads to every earlier one that its maker can get, and passes over the others. It holds up to seven secrets, and an
  amendment announces several keys where that is too few.
- Passing over a key is dangerous if servers can withhold a true one: the files under it would drop out of listings. So an amendment also holds its
  new secrets in an escrow for the administrators. A key that is missing there was kept back by its maker. For a key from before a device was an
  administrator's there is no such proof, and it is passed over only if its maker is no administrator any more.
- A client refuses a chain that does not reach the zone's first key. It used to work under it with other tags, so the zone looked empty.
- An enrolled device with an unusable wrap key is passed over. It used to fail every revocation.
- A revocation whose grants exceed one request sends the rest in amendments that change nothing. Revoking a device again replaces every key,
  which mends an interrupted one.

The escrow leaves out administrators whom the same amendment appoints, because the history shows even a failed amendment to every user.

## The tests

`TestAnAmendmentIsVoidWithoutTheGrantsThatItSigned` in `internal/server/ledger`, and `client/rekey_test.go`.

`TestAChainEndsWhereNoSecretPrecedes` demanded that a chain may end early, which was the bug. `TestAChainMustReachTheFirstSecret` replaces it.

## The cost

The format of an amendment has a new optional part, so older programs cannot read new amendments. Older data is still read.
An amendment grows by 34 bytes, and one with new keys by the size of [its escrow](files-were-saved-under-a-thiefs-key.md).

## What is left

[Writers now refuse](files-were-saved-under-a-thiefs-key.md) a key that a thief has kept from an administrator. A directory to which he gives readers of its own, with a first key that no administrator gets, stays unusable until its rule is removed.
