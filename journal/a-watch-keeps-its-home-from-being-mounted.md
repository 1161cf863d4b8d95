# A watch keeps its home from being mounted

Date: 2027-01-09. Status: open.

**Found by** an independent test of commands. `mount` gave up while `watch` ran on the same home.

**Cause.** A mount must hold the home itself, and only `cache go` gives way.

**State.** Not tried yet. Start the mount first.

**Test.** `watch-keeps-its-home-from-being-mounted`, which is expected to fail.
