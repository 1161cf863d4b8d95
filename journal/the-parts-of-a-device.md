# The parts of a device

Date: 2027-01-08. Status: current.

**The problem.** `Device` had about 300 methods, and embedded ten structs, so every method saw every field. Nothing said which code keeps which invariant, and pins change most of them.

| option | |
| --- | --- |
| a package and a lock for each job | not built. One reply moves the head, settles saves, answers reads and fills the cache, and a result must not be given out between those steps |
| a type for each job, around one core and one mutex | chosen |

The core has the verified memory, the journal and the mutex. Around it are the session, reader, pipeline, serial lane, gate, sealer, releaser, holder, leaser, spot checker, history and evidence.
Each opens with what it keeps true. A use of another part's state now names that part, so it shows in review. The compiler does not forbid it.
The split was mechanical, and changed no behaviour. It was not timed.

**Found beside it.** After a session ended, each waiting read was sent again with its whole batch: 200 reads took 40,000 queries. Busy nodes ended sessions, so overload fed itself.
Reads that share a structure now share a frame again, and a busy node can decline a request and keep the session.
