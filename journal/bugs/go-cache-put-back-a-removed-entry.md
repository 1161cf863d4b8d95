# `cache go` put back an entry that had been removed

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of the connectors. A writer uploaded, under its own name, an entry that it had only fetched.

**Cause.** The local folder did not record where an entry came from.

**Fix.** It does. A fetched entry that the shared cache lacks is dropped, so the next build makes it afresh. One that this machine built is still uploaded again, as it would be after a rebuild.

**Test.** `TestGoDoesNotPutBackWhatItOnlyFetched`.
