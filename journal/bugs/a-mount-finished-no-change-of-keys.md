# A mount finished no change of keys

Date: 2027-01-09. Status: fixed.

**Found by** reading the code. After a killed `revoke`, the administrator's next command is to give the tokens their new keys. If that was `mount`, their jobs failed until she ran another.

**Cause.** Only commands that end by themselves called `FinishKeyChange`.

**Fix.** A command that stays, such as `mount`, `watch` or `listen`, calls it beside its work when it takes the home.

**Test.** `a-mount-finishes-an-interrupted-change-of-keys`, which failed without the fix.
