# Second readings: many pins, room in the journal, and a silent failure

Date: 2027-01-08. Status: current.

## A note with no window could be called consistent across a fork

[A note leaves out a window](attacking-pins.md) of over about 60,000 pins. Let Alice have the longer history, and no result since the fork. Bob's window then holds her receipt, so he was told "consistent".
Hers rules out his receipt, so she was told "forked". `TestANoteThatLeavesOutItsWindowIsNeverConsistent` showed that.

Such a note is now "unproven" unless it is "forked". It is a floor, so its reader finishes nothing until a server has joined the heads. The price is that honest notes of that size need a server.

## Who can make that many pins

Only administrators enrol devices, and a device with 256 pins gets no more tickets. That is checked when a request arrives, so those in flight can add to it.
Four sessions that kept eight reads each in flight stayed within 32 more (`TestADeviceThatFloodsItsSessionsGetsFewPins`). Saves were only read: each can add a pin, and a session has up to 256 in flight.
So it takes hundreds of devices that are killed at work and never return, or hostile servers, which can deny service anyway. The metric `pins` counts them.

A lower cap once the tally is large was not built. Pins that never end would then slow every busy device for good.
By arithmetic, newcomers still get no answer from about a million pins on.

## Room for an outcome

[Room is taken](../pins-on-the-client.md#room-for-an-outcome) unless the journal's padding has it already. But padding was counted even if the full disk had refused it, which brought the old wait back.
Now only what was written counts (`TestPaddingThatDidNotFitIsNoRoomForAnOutcome`).

By reading, a wait remains: if a later update or a read finds no room, the journal counts as failed, and an earlier update's outcome waits for room too. Nothing is lost.

## Ending a scratch rule

The check in apply was read for nested rules, hard links, renames, symlinks and amendments in the middle of an epoch. Nothing was found.

## Two scenarios that failed with empty logs

Two of the four `save-again-*link*` scripts once failed in a whole run. By themselves, all four passed 30 times each, six at once on four cores of a busy machine.
They always print before they judge the data, so the failure was in the set-up.

Wrong guesses: another cluster took the stopped node's port, or the mount's process ended late, after the backup.

Other scripts call `unshare -m`, which copies every mount that is there. If one does that while these have theirs, `umount` succeeds, but the mount lives on in the copy and holds the home.
`resume` then rightly refuses, and the script hid its message. Doing that on purpose gave the same exit with nothing printed. These scripts now have namespaces of their own.
