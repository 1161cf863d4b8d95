# A closed socket delivered a failed removal

Date: 2027-01-10. Status: current.

**How it showed.** The link failed just as `rm -r` sent its update, and the command exited 3. Twelve seconds later a colleague saved in
the directory. When the link returned, her file was deleted, though no process of the first user was left.
An independent test of the core found this bug at commit 250a4590.

**The cause.** [Withdrawal](a-failed-removal-landed-much-later.md) governed what a device sends, but not what its kernel had yet to
send. A socket that is closed in order goes on retransmitting for minutes.

**The fix.** A session's socket has a linger of zero from its start, so it is emptied by a close and by a kill alike. Only a device with
nothing in flight closes in order, so that its last release still arrives. A process that lives on also ends a session that was given a removal
whole, once that is stale, and sends it redacted on the next.

We did not have nodes refuse old removals. A removal whose caller still waits may be of any age, and the two clocks need not agree.
`TCP_USER_TIMEOUT` is Linux's alone, and would also end the sessions of a node that pushes back. Bytes that a proxy or a paused node has
already taken count as being with the servers.

Our first fix passed its unit test and failed the scenario: the client counts traffic in a wrapper, which hid the socket. The test now dials through it.

**The test.** `TestASocketThatMayHoldAStaleRemovalIsReset`, and the scenario `failed-rm-is-delivered-by-its-closed-socket`.

**The cost.** Two system calls for each session. A node sees a reset where a client with unanswered updates has gone.
