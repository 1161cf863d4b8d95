# The end of a log: failed syncs, an idle log, and a panic

**A failed sync was forgotten at a restart.** Linux marks pages clean when their write fails. The log wrote them again while it ran, but a new process read them from the cache, synced nothing, and counted on them.
Each record says whether all before it had been synced, so opening now writes each segment again from the last such record. That is usually one record. Writing whole segments would cost up to 140 MB at each start, for nothing.
Reading that code showed a second fault: if a zeroed segment became ready between a failed sync and its retry, the record was stored twice, and the log read as damaged.

**Three voters with damage in their last entry waited for ever.** A record's anchor names a committed entry, but not where the log ends, so the loss of one record looked like the loss of any number.
A record now also says if the log ends at its anchor, and a log that has been idle for a second writes one such record. That is one sync for each pause, and none under load.
It helps only if the ledger's checkpoint has reached that entry. Otherwise the voters still wait, and `node rebuild` goes on from their ledgers.

**A Raft panic left a live process with a dead log**, so the service manager never restarted it. The process now ends. A log that has stopped because of its history keeps its process, since a restart would
not help and `cluster status` should say why. It fails `/healthz`.
