# Resume without vouches stops at lost history

Date: 2027-01-09. Status: open.

**Found by** an independent test of recovery. With `settings vouches no` and a lost block of cold history, `resume` and `recover` end in "no answer".

**Cause.** The device's successor starts with an empty memory, and must replay from the genesis.

**State.** Not tried yet. It could start from the last head that both histories hold.

**Test.** `resume-without-vouches-gets-no-answer-once-old-history-is-lost`, which is expected to fail.
