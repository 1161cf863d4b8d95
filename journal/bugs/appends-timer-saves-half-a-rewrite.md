# An append's timer saved half a rewrite

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. A rewrite that began within a quarter of a second of an append was published unfinished. After a kill, that half had replaced the file.

**Cause.** The timer saved whatever draft the node had when it fired. So could a lookup, an open or a read, between seeing appends and taking the node's lock.

**Fix.** All of them now ask under the node's lock whether the draft still has appends (`flushIf`). An append that joins an open rewrite still saves that, as its own `close` would: it has nowhere else to go.

**Test.** The scenario `appends-timer-saves-half-a-rewrite`.
