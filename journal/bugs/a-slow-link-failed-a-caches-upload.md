# A slow link failed a cache's upload at its end

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of earlier fixes. At 1 Mbit/s, 6 MB got 503 after 51 s, when nearly all had arrived.

**Cause.** Progress was counted in bytes written to the socket. Its buffer took longer than the cache's 3 s to drain.

**Fix.** A falling count of unacknowledged bytes is progress too. Only Linux is asked for that.

**Test.** `slow-links-carry-large-files`.
