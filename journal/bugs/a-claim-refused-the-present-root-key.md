# A claim refused the present root key

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. A colleague's fresh invitation had root keys that had been replaced.

**Cause.** `invite` asked no server, so an idle device pinned an old policy.

**Fix.** It asks first. It still works with no server: after 2 s it warns, and prints what the device knows. At first it also only warned of an alarm that it had just raised, which an independent test found.

**Test.** `root-claim-refuses-the-present-root-key`, `invite-exits-with-0-though-it-raises-the-alarm`.
