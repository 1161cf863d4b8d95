# `user sync` revoked people who stay, and kept leavers

Date: 2027-01-10. Status: fixed.

**Found by** an independent test against outside services and formats. Okta's report has display names under `User`, Entra ID leaves `mail` empty without a mailbox, and Microsoft 365 calls a leaver `Block credential`.

**Cause.** One column of names was chosen by its heading for all rows, and whoever was not found there counted as gone. An unknown heading of status was passed over.

**Fix.** A user is looked for in all columns of names. An address is sure, and a bare name beside one is only a hint. Nobody is revoked for absence while a hint or a nameless row could be he, and rows that disagree are refused. A column that looks like a status is read or refused. Each refusal names its column.

**Test.** `TestOnlyLeaversAreRevoked`, with 24 files that were made up in the shape of those exports.

**Cost.** Some files now need `--user-column` or `--status-column`.
