# Resume without vouches stopped at lost history

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. With `settings vouches no` and a lost block of cold history, `resume` and `recover` ended in "no answer".

**Cause.** The device's successor starts with an empty memory, and had to replay from the genesis.

**Fix.** It [starts from the chosen head](nobody-gets-past-a-backups-last-epochs.md) if the servers have lost what comes before.

**Test.** `resume-without-vouches-gets-no-answer-once-old-history-is-lost`, which fails at 939509c.
