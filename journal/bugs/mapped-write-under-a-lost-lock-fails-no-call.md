# A mapped write under a lost lock failed no call

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. Mapped writes under a lost lock were dropped, but the writer's unlock and `close` succeeded.

**Cause.** The pages were refused before any draft or handle knew of them.

**Fix.** As for [a full home](close-confirms-a-mapping-whose-pages-were-refused.md), and the unlock fails too. The kernel still gives its own error to the next `close`, which can be a reader's.

**Test.** The scenario `mapped-write-under-a-lost-lock-fails-no-call`.
