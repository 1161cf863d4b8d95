# A leaver whose address passed to a newcomer kept his access

Date: 2027-01-10. Status: fixed.

**Found by** the manual, which called it a limit.

**Cause.** People were matched by name alone, and the name was in both exports.

**Fix.** The home remembers each user's ID in the directory, with his devices. A user who has another ID and still one of those devices is revoked. The sign-on service's record could not serve: only its user may write there, and Entra ID's `sub` is not its `objectId`.

**Left.** Two exports with no IDs are the same bytes whether or not the address has passed on, so no program can tell. Nor does closing an account revoke anything before the next run, since a device needs no provider.

**Test.** `TestAnAddressThatPassesToANewcomerRevokesTheLeaver`.

**Cost.** The file `roster-accounts` in the home.
