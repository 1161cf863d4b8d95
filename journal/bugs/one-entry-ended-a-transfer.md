# One entry ended a transfer

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. A full directory ended `put -r`, and a freed scratch file `get -r`.

**Cause.** The list of errors that concern one entry lacked both.

**Fix.** It has them, and conflicts. Under a full quota every file is now tried and named, which takes longer than stopping did.

**Test.** `put-stops-at-one-full-directory`, `get-of-a-snapshot-stops-at-a-freed-scratch-file`.
