# A restarted node began to collect garbage too early

**How it showed.** `TestANodeThatIsDownWheneverARoundIsDueFreesBlocks` began to fail in CI: a single node that was up for only four seconds at a time freed nothing.
A run of CI found this bug.

**The cause.** Since [a founder waits for later nodes](a-founder-started-a-second-history.md), a sole voter is ready only a second after its start.
Its first round of collection came just before that and failed, and the next attempt had to wait its turn.

**The fix.** The collector begins as soon as its node is ready, and notices the checkpoint that a round waits for within 20 ms.
`TestNoRoundBeginsBeforeTheNodeIsReady` shows it, and the fix costs nothing.
