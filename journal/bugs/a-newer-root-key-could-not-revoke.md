# A root key that was newer than a private directory could not revoke a stolen laptop

2027-01-10

**How it showed.** An independent test of root keys made a directory with files private, replaced both root keys, and then took over on a new device with `root claim --alone`.
`revoke`, `approve` and `rekey` all failed there with "this device lacks key 0". The stolen laptop stayed enrolled, and read what was saved afterwards.

**The cause.** There were two. A change of root keys put only each zone's next secret in escrow, and that leads back only to the zone's break.
And every change of keys demanded all of a zone's secrets, although the next key leads to none from before a break.

**The fix.** Each amendment that replaces all keys puts the secrets from before a break in escrow to the present root keys again. So one `rekey` mends a file system of an earlier release.
A change of keys now needs only the secrets that the next key must lead to, and warns if the device lacks others.

**The tests.** `TestARootKeyThatIsNewerThanABreakOpensItsPast` and `TestAnAdministratorWhoLacksAHiddenPastCanRevoke` in `client`.

**The cost.** About 80 bytes for each root key and each break, in every such amendment. The format is the same, and earlier releases pass over those entries.
