# A claim refused the present root key

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. A colleague's fresh invitation had root keys that had been replaced.

**Cause.** `invite` asked no server, so an idle device pinned an old policy.

**Fix.** It asks first. It still works with no server: after 5 s it warns, and prints what the device knows.

**Test.** `root-claim-refuses-the-present-root-key`.
