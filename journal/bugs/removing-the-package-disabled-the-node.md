# Removing the package disabled the node

Date: 2027-01-09. Status: fixed.

**Found by** a comparison of the code with outside documents. After a removal and a new install, the node would not start at boot.

**Cause.** `prerm` ran `systemctl disable --now`.

**Fix.** It only stops the node. A purge removes the link that enables it.

**Test.** `TestOnlyAPurgeOfThePackageDisablesTheNode`, with a stand-in for `systemctl`.
