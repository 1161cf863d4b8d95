# A test of the log gave up on saves that were only slow

**How it showed.** `TestLeaderIsReplaced/cut` failed once on an overloaded machine: a node did not save within 30 s.
That test found this bug; who ran it was not recorded.

**Cause.** A proposal may be lost, so the tests' `save` makes another every 200 ms. It then forgot the earlier one, so no save counted while every commit took longer than that.
With each sync delayed by 250 ms, the test failed in the same way, while all five connected nodes were ready and had applied 258 entries. The log was not at fault.

**Fix.** When a proposal that was given up is applied after all, `save` doubles its wait. The first wait and the 30 s are as before, and with the same delay the test passes.
Counting that late proposal instead would leave later ones on their way, which some tests cannot have.

**Test.** The old `save` also demanded a commit within 200 ms, which a real clock cannot judge on a busy machine. The simulation's scenario `cut-leader` now demands that of twenty saves in a row, on its own clock, until the saving node has applied each.
