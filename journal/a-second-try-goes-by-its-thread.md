# The second try of an `open` goes by its thread

**The problem.** `TestAFileThatKeepsChangingAlwaysOpensWholeAndFresh` twice got `ESTALE` on an overloaded machine. [A window was widened](a-file-keeps-its-inode.md#an-open-that-finds-an-old-version-in-use) from one second to five, on a guess.

**The cause.** The guess was right. After refusing an `open`, the mount gave each lookup of that file a node of its own until the window ended. A stall that outlasted it let the second try share a node again, and the kernel has no third.
We cut the window to 0.1 s, and stopped the test's process (servers, writer and six readers) for 0.15 s in each 0.25 s. Two of six runs failed with `ESTALE`, at a load average of about 140.

**The design** (`retry.go`). The second try comes from the thread that was refused, and ends with its next `open`. Until then that thread's lookups of the file get a new node, which no other lookup gets. No clock is involved.
None of six runs failed under the same stalls. That alone proves little, so `TestASecondTryHasANodeToItselfHoweverLateItComes` fixes the order of the requests.
Other threads now go on sharing nodes, and so pages, while a second try is under way.

| option | verdict |
| --- | --- |
| a longer window | any window can be outlasted, and meanwhile no lookup keeps its inode |
| let a second try open any version as new as that of its refusal | not built. If the refusal was itself a second try, the thread's next call would open an old version |
| a node for the refused thread alone | chosen |

**What is left.** A request from outside the mount's PID namespace has thread 0. Nothing then says that a second try is over, so those keep the window of five seconds.
Under `--stale`, the pause in using views after a refusal is also still timed. Both can only fail a call.
