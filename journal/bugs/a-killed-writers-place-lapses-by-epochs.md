# A killed writer's place in a queue lapses by a count of epochs

Date: 2027-01-10. Status: open.

**How it showed.** An independent test of the client found it. With nodes 40 ms apart, killed writers of a protected directory held up the next for 97 s, where eight are promised.

**Cause.** A place lapses after 4,096 epochs. The nodes make empty ones for it, but the log commits only about two in a round trip, and at most 83 a second in a crowd.

**What a fix needs.** Neither a node nor a client can shorten that, since the count is part of how updates are applied. A place would have to lapse as a lease does, once a quorum has said that its last renewal is a term old. That needs a new version of the rules, and waits for the next one. We found this by reading, and built nothing.

**Test.** The scenario `killed-writer-holds-up-a-protected-directory-for-minutes-on-slow-nodes` is expected to fail.
