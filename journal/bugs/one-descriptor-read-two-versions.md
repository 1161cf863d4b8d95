# One descriptor read parts of two versions

**How it showed.** A program read half of a file, another machine rewrote it, and the program read the other half from the new version.
A reviewer of the mount found this bug at commit 17496af.

**Cause.** Another program on the mount had seen the file grow, so that its node counted as a log and followed every change. The new descriptor shared that node.

**Fix.** A node that follows a log only for its readers is not given to new descriptors. They get a sibling, which keeps its version until it has seen an append itself.

**Test.** The scenario `reader-gets-two-versions`.

**Cost.** The two nodes do not share cached pages. A log that is open for writing on the same mount is still one node, and a log to all who open it.
