# Stopping one command ended others

Date: 2027-01-10. Status: fixed.

**Found by** independent tests of daily work and of `sync`. Stopping a `sync --watch` interrupted an unrelated `put`, and ended a second `sync --watch`.

**Cause.** The host's signal cancelled its guests, and only a guest that a mount had moved was sent on.

**Fix.** The process stays in service until the guests that end by themselves have. All that can move are then sent on, as they are if it is killed. See [the decision](../a-home-and-its-guests.md).

**Test.** `TestGuestsOutlastTheirHost`, `TestAStoppedHostFinishesAStreamAndServesMeanwhile`, `TestAHostDoesNotWaitForTheReaderOfItsOwnOutput`.

**What it broke.** See [what failed](../a-home-and-its-guests.md#what-failed). Each case has a scenario, such as `a-stopped-mount-gives-up-its-locks` and `a-mount-restarts-beside-an-idle-guest`.

**Cost.** A stopped command can exit late. It says why after three seconds, at a terminal or after a signal. At first it always did, which put a line in the output of scripts on a slow machine.
