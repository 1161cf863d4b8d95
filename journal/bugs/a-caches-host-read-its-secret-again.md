# A cache's host read its secret again

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. `cache serve --secret-file /dev/stdin` ended when its home was mounted.

**Cause.** A host runs a command from its start, and so opened that path in its own process.

**Fix.** Only the command's own process reads the file. The secret goes over the home's socket, and is on no command line.

**Test.** `cache-serve-ends-when-a-mount-rereads-its-secret`, which was seen to fail without the fix.
