# `signon` silenced its home's gateway

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of the connectors. The gateway gave way to the service, and then waited for as long as that ran.

**Cause.** One flag meant both "claims the home" and "will have a mount", and moved commands waited for that mount.

**Fix.** They are two things now.

**Test.** `signon-stops-the-gateway-and-listener-of-its-home`.
