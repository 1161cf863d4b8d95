# A claim refuses the present root key

Date: 2027-01-09. Status: open.

**Found by** an independent test of recovery. A colleague's fresh invitation had root keys that had been replaced.

**Cause.** `invite` asks no server.

**State.** The error now says that the invitation may be old. `invite` still works offline.

**Test.** `root-claim-refuses-the-present-root-key`, which is expected to fail.
