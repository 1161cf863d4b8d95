# du dropped a final slash

Date: 2027-01-10. Status: current.

**How it showed.** `du /releases/latest/` counted the symlink, and said 2 bytes. An independent test of daily work found this bug at commit 250a4590.

**The cause.** It cleaned its argument itself, and did not resolve it as the other commands that read do.

**The fix.** It uses their `viewOf`.

**The test.** The scenario `du-counts-the-symlink-for-a-path-that-ends-in-a-slash`.

**The cost.** One more read for a path that ends in a slash.
