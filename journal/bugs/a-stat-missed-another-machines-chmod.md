# `stat` missed another machine's `chmod` while a second program looked at the file

**How it showed.** Bob changed a file's mode or times. A `stat` that Alice began afterwards showed the old ones about one time in ten, if another program on her machine was calling `stat` on that file.
A tester of the clients found it, with no fault.

**Cause.** Every lookup brings a file's attributes, and the kernel may keep them for a quarter of a second. But it ignores those of an answer if it has taken in another since it asked.
So the other program's older answer could displace the fresh one.

**Fix.** When a read finds that only a file's attributes have changed, the mount has the kernel drop them before it answers a lookup. The kernel then ignores all answers that are under way, and asks again.
As it ignores their size too, an `open` of such a file first [has it learn that](a-lock-holder-read-zeros-past-the-end.md), if the size has ever changed behind its back.

**Test.** `TestAStatShowsAnotherMachinesChmodWhileOthersStatTheFile`.

**Cost.** One notice to the kernel and one more request from it, for each such change. No more round trips.

## A bug in the fix

A tester of the fix found that with `--allow-other`, the first call after another machine's `chown` obeyed the former owner, who could still change the file's mode, or remove it from a sticky directory.
The kernel asks again only for `stat` and for the rights in a mode. It takes the owner and the setuid and setgid bits as it has them, and it had ignored the answer with the new ones.

That was worse than the first bug, so the fix is undone for a lookup that brings a new owner, group, setuid bit or setgid bit (`TestTheFirstCallAfterAnotherMachinesChownObeysTheNewOwner`).
It is also undone for one that brings another number of links. The same tester found that `unlink` counted down from the old number, and told inotify that a file with another name was deleted (`TestRemovingOneNameAfterAnotherMachinesLinkEndsNoWatch`).
Another tester found the reverse: inotify was not told when the last name went (`TestRemovingTheLastNameAfterAnotherMachinesUnlinkEndsAWatch`).

## What is left

After such a change, a call that runs beside another program's lookup of the file can still get the old attributes (`TestAStatShowsAnotherMachinesChownWhileOthersStatTheFile`, expected to fail).
Having the kernel take the new ones through the file's secret name, between the drop and the answer, was not tried: that lookup needs the root's lock, which the call that is being served may hold.

A tester of the last fix showed the effect on rights with a program that only appends to the file. The former owner's `chmod` succeeded in 22 of 71 tries, and in 32 of 68 before any of these fixes
(`former-owner-may-chmod-beside-an-appender`, expected to fail). The mount could check the caller against the owner that it knows, and not leave that to the kernel. There was no time to try that.
