# `cache go` published a damaged output

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the commands. One byte changed in a writer's local folder, and a colleague with a sound disk built a wrong program.

**Cause.** Only an output's size was checked, though its name is its hash. The files are not synced either, so a crash can do the same.

**Fix.** An output leaves the folder only through `Disk.read`, which checks its hash: before each local hit, and again as it is uploaded. A damaged one is a miss. Each local hit now costs a SHA-256 of its output.

**Test.** `go-cache-publishes-a-damaged-output`.
