# The manual put `cache serve` on a fixed port

Date: 2027-01-09. Status: a limit for a port that the user fixes.

**Found by** a review of the manual. Another local account could take port 9090 first. The server then failed in the background, and builds got that account's outputs.

**Cause.** The example had `--listen`, though the default is a free port.

**Fix.** The manual and the help read the address that the server prints.

**Why `--listen` cannot be fixed.** The harm is done by two other programs, while no Forkguard runs: the build tool calls a port, and a stranger answers. A `cache serve` that finds its port taken already fails.
Only the tool could tell them apart, by TLS, which ccache does not speak. Refusing fixed ports would take a documented flag away. A port below 1024 is safe, where the account may bind one.

**Test.** `the-manuals-cache-is-not-at-a-port-that-others-can-take`, and `a-cache-whose-fixed-port-is-taken-fails`.
