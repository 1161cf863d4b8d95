# A full disk kept other nodes from draining

Date: 2027-01-09. Status: fixed.

Found by an independent test of disk faults. `node remove` never ended while another node was down to its reserve.

**Cause.** Repair gave the full owner's copy to a stand-in, but dropped nothing until the owner had it too.

**Fix.** A draining node counts the stand-in. That keeps its copy until the owner has room.

**Tests.** `one-full-disk-keeps-any-other-node-from-being-removed`.
