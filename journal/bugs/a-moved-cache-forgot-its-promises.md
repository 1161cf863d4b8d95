# A moved cache forgot its promises

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. After `cache serve` had given its home to a mount, an evicted output that it had promised to Bazel gave 404.

**Cause.** The promises were in the memory of whichever process ran the command.

**Fix.** The command's own process keeps them, and its host tells it of each before the hit is answered. Only a path, an epoch and a time travel, and the next host reads the blob at that epoch.
A file in the home would need a key, room and a sweeper.

**Cost.** A hosted cache sends one local message for each promise.

**Test.** `cache-forgets-its-promises-when-a-mount-takes-its-home`, which was seen to fail without the fix.
