# Resuming on a branch that a thief has amended

2027-01-05

## The problem

Bob is an administrator, his laptop is stolen, and Alice revokes it. The servers roll back to before that. There the thief
enrols Eve and makes her an administrator. `resume` revoked Bob again, but looked only at people whom Alice's policy knew. So
Eve stayed, was given every new key, and could revoke Alice. A test showed it, with the thief acting after Alice had seen the head.
Who found it was not recorded.

## Options

| option | outcome |
| --- | --- |
| Refuse if anything was amended after the chosen head | On paper only. The thief can act before the head as well, and can then block `resume` for ever. |
| Always reset the policy to the administrator's | On paper only. IDs are never reused, and it would revoke for good all whom an honest administrator enrolled on the other side of a fork. |
| Reset only if a usurper has amended the branch | Chosen. A usurper is a signer that the device knows to be revoked or demoted, or one that owes its rights to such a signer. |

The edit is made anew for each policy that it is signed against, so a last-moment amendment is seen too.

Listing what else a usurper can do found more than devices. He can change the key that another device's secrets are wrapped
to, swap two users' names, add a wide rule inside a narrow one, remove a rule, put a future user's ID among a zone's readers,
lower the number of vouchers, shorten retention, and add nodes and snapshots. The old code matched users by name. Now an ID
from before the split means the same on both sides, and only later ones are matched by name. If he has lifted protection from
a directory that is not empty, that cannot be undone, and `resume` refuses.

## Other devices

The administrator who signs may never have heard of the theft, while a user has. That user cannot demand the policy that it
had, since true administrators go on enrolling people. So it walks the branch's amendments, and keeps the rights that its own
policy had withdrawn or that a usurper gave. It refuses while any of those stands. Withdrawing a right clears it, even if it is
then given again.

## Wrong guesses

- I took an amendment by a true administrator for a new decision. But the servers can order her old "make Bob an administrator"
  again in another epoch, and leave out the demotion. Only the first amendment after the split can be such a repeat, since each
  later one names a place. It is now compared with the device's own.
- I first told rights apart by their wording. "User 7 may read" then turned into another right when user 7 was enrolled, and
  was cleared. They are told apart by ID.

## Undoing less

Three rounds of [attacks](attacking-the-changes.md) each found edits that looked harmless after the reset, and were not. The reset listed what
is dangerous, and the list was never complete. Now there is a list of what is safe: people, settings and newer keys, and only before any true
administrator has amended the branch. Anything else by a usurper makes both `resume` and `recover` refuse. The code that undid his nodes and
snapshots, and that looked for keys which hide a rule, is gone.

Refusing every branch that a usurper has touched was weighed on paper. It is simpler still. But an administrator who was demoted after a backup,
and who enrols somebody after its restore in good faith, would cost everybody a second restore. So would the thief's plainest moves, to enrol a
friend or to resume by himself. The price of what was chosen is of the same kind: a thief who can reach the nodes can spoil each restore, so the operator must keep him out until `resume` is done.

## What is left

What the thief wrote in files stays, in protected directories too, and `resume` says to check them. A user can be held up by
a right that was withdrawn and given again, if it saw only the first of those.
