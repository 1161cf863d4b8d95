# A large pool that starts slowly is refused

Date: 2027-01-09. Status: open.

**Found by** [a test of the window](../reviews/testing-the-window.md).

**Cause.** While a pool grows, its calls come just as an overload's do. And refused workers call again, which kept the refusals going for ever.

**State.** The second half is fixed: every 3 s refusals stop, until the backlog has grown by a sixteenth. The first is not. Independent callers can make the very same calls at the same times, and then go on,
so a rule that spares every pool must spare an overload for as long as a pool may take to start. A higher threshold would only move the case. `Options.NeverShed` says which it is.

**Test.** `TestRefusalsEndOnceAPoolHasStarted`. `TestALargePoolThatStartsSlowlyIsNotShed` is expected to fail.
