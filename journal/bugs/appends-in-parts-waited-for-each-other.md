# Two appends in parts waited for each other, and were torn

**How it showed.** Two programs on one mount had opened a log at different versions, and each called `writev` with 601 buffers. Both waited five seconds or more, and their records were torn.
A tester of the mount's fixes found it.

**Cause.** Before each request, the mount saves what was written through the file's other versions, and [a save waits for the rest of an append](small-appends-were-torn.md).
Once both first parts were in, each second part waited for the other, until the mount gave up and saved half a record.

**Fix.** A request that continues an append saves no other version first. Its first part has done that.

**Test.** The scenario `appends-in-parts-wait-for-each-other-and-tear`. It needs two calls to meet, so it can miss the bug.

**Cost.** None that is known.
