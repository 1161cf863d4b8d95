# `join` gave a running mount no new servers

Date: 2027-01-09. Status: fixed.

**Found by** a review of the known issues. All nodes were replaced while a mount was away. A new invitation helped only after a restart, and commands on that home run in the mount.

**Cause.** A client read the invitation once, when it opened the home.

**Fix.** While no node answers, it reads the home's settings again before each attempt. It takes only the addresses and keys to dial: what those nodes say is verified as ever.

**Left.** `settings moved` still needs a restart.

**Test.** `join-gives-a-running-mount-new-servers`.
