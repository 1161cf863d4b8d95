# The manual put `cache serve` on a fixed port

Date: 2027-01-09. Status: open for a port that the user fixes.

**Found by** a review of the manual. Another local account could take port 9090 first. The server then failed in the background, and builds got that account's outputs.

**Cause.** The example had `--listen`, though the default is a free port.

**Fix.** The manual and the help read the address that the server prints. The tools cannot tell who answers plain HTTP, so `--listen` keeps that risk, and says so.

**Test.** `the-manuals-cache-is-not-at-a-port-that-others-can-take`.
