# Lying about pins

## The problem

The hostile servers, the simulators and the campaign attacked quick reads and seals, which pins replace. Ported as they were, several attacks would have passed without striking anything.

## How a branch lies

A branch now keeps its own table of pins, orders a victim's reads as releases, and gives receipts. So a plain fork looks like an honest cluster, and only notes can show it.
The other choice was to serve branches from real ledgers, which take pins and bases on trust. The simulator does that. But a ledger forks by replaying its log and cannot hold a false tree,
and a second builder of replies shows that the client does not depend on the habits of the first.

| old attack | now | what changed for the victim |
| --- | --- | --- |
| `quick-hide`, `quick-rejoin` | a receipt in a made-up epoch, right after the victim's own head | It is given the old answer, which its seal used to stop. That is a fork like any other, so the test demands "forked" on both sides, where it had demanded only "not consistent" of devices that sealed later. |
| `quick-unsigned` | a false signature on that receipt | Nothing. |
| `withhold-seals` | swallows releases too | Reads go on, and notes still prove the fork. Only what waits for a seal, or follows one, stalls. |

The old `quick-hide` put its epoch on top of the true history. That is now `base-falls`, and is rejected. Nine more attacks are new; docs/attacks.md lists them.

## The simulator

Its oracle demands "forked", on both sides and with no seal, of any two devices that finished on different branches, unless the earlier one's home has a copy.
It also reads old notes late, has colleagues try to frame honest servers, and cuts a device's power after it has signed a release.

Nine checks were taken out of the real verifier, one at a time. The usual 600 schedules noticed each:

| without | first seed | what the oracle said |
| --- | ---: | --- |
| a release's signature | 1 | a forged history was accepted |
| a ticket for an absent head | 5 | a false alarm |
| `seen` | 6 | an old note raised an alarm |
| absence as proof | 8 | a fork was "unproven" |
| signing only a view that is on disk | 8 | the same |
| a release's view | 20 | a merged history was accepted |
| the receipt's signature | 133 | a damaged receipt was accepted |
| "no base falls" | 157 | a stale read on no fork |
| the device in a receipt's ticket | 224 | a fork was "unproven" |

## What was found

- An audit from a horizon began its replay with an empty tally, and so raised a false alarm on the first true epoch. Tests of backdated horizons showed it.
- In 150 attacks of the campaign, two of 48 recoveries waited for ever. In the one that was examined, the successor's first seal was never answered. It fits a bug that was fixed meanwhile:
  a seal with a used counter waited for vouches of empty epochs, which nobody is sent. The next 48 recoveries passed.

## Wrong guesses

- `early-ack` first ran on a branch. But a save reads first, and that read forked the victim, so the attack left an alarm where it should leave nothing. It now keeps back a real node's receipt.
- An attack that withheld every receipt was stopped by the same check as `stale-read`, and was dropped.
- `stale-read` still failed as tampering, but for a missing header and not for its ticket. Its test noticed only because it names the check. Hand-made notes and replies in other tests lacked tallies in the same way, and now have them.
- The campaign's kill at a release found nothing to strike 31 times in 31: with at most 64 devices, none is sent. That fault now enrols more.
