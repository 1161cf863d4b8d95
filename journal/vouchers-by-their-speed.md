# Vouchers by their speed

Date: 2027-01-10. Status: current. It adds to [choosing-vouchers](choosing-vouchers.md).

## The problem

A voucher must carry the whole history: about 2.1 KB an update, so 50 Mbit/s at the peak and 500 at ten times. Nodes chose among waiting devices by nearness and by lot.
A laptop on a slow link was sent at least 1 MiB before it counted as full, in replies of up to 1 MiB, and its own operations waited behind those. After a rest of some seconds it was asked again.
A build machine that had fallen behind got the same 1 MiB, which has too few epochs to keep its cores busy.

## The options

| | why not |
| --- | --- |
| Devices state their speed | They do not know their links, and a hostile one would say what it likes. |
| Nodes send a probe | It costs a slow link just what is to be spared, for each of 25,000 devices. |
| Prefer those that have proved fast | The seats would go round among a few, and whoever has fast machines could hold them. |
| **Ration each by what it has shown, and remember who fell behind** | Chosen. Every replay is a measurement already. |

- A device may have 250 ms of work at its recent speed, besides two round trips, and 128 KiB in any case. While it keeps up, that speed is only a lower bound, so the ration grows as TCP's window does. One reply has up to 4 MiB.
- The same holds for what it replays by itself when vouches are late. Once they come it is spared the rest.
- One that is dismissed as late has shown its limit, if the work lasted 200 ms and had 128 KiB. It is passed over while the history grows faster. The limit counts double after each 30 s, so a hiccup is soon forgotten.
- If the quorum lacks a voucher and a node has only such devices, it leaves the seat to other nodes for 100 ms. Then it asks its fastest.

## Figures

One node, three fast devices and one on 8 Mbit/s each saved 20 times a second for 18 s, while a fifth added about 5 MB a second to the history. Spot checks were patched out, since so small a team checks everything.
The old code had six runs, and each step of the new one three. The fast devices' p99 was 4 to 10 ms in all.

| the slow device | before | seats rationed | its own replays too |
| --- | --- | --- | --- |
| MB that it was sent | 2.2; 2.0; 1.6; 2.1 | 0.9; 1.1 | 0.9; 1.4 |
| p99 of its saves, ms | 269; 223; 172; 271 | 77; 251 | 179; 225 |
| other runs, with 3.6 to 4.0 MB and a p99 of 3 s | two | one | one |

So it is sent about half as much, and **its waits are not shown to be shorter**. In `TestLargeWitnessesDoNotStallADeviceOnASlowLink`, on a crowded machine, its longest wait was 1.3 to 3.6 s (median 1.5) in six runs, against 2.7 to 3.2 in four.
The choice among many nodes has only a unit test.

## What failed, and wrong guesses

- **That the runs with a p99 of 3 s came from what a device replays by itself.** They stayed once that was rationed. The set-up ends with one epoch of 3 MB, which takes that link 3 s, so it is probably that epoch.
- **That a device which does not carry the demand should never be a spare.** A burst outruns every device, and then no spare stands ready when the laptop is one of the quorum.
  `TestLargeWitnessesDoNotStallADeviceOnASlowLink` failed once with waits of 6 to 10 s, on a machine with no idle core. That this was the cause is not shown, since it did not come again.
  The spare seat now goes to one that falls short by up to four times, if no faster one is found.

## What this does not reach

A device that is [stalled by its spot checks](bugs/a-user-can-stall-a-device-through-its-spot-checks.md), or that [accepts no vouches](bugs/a-user-starved-a-replaying-device.md), needs those epochs whoever vouches. Both bugs stay open.
An epoch cannot be split, so a laptop may still be sent one of several MB.
