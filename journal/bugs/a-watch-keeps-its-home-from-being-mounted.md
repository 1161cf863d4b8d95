# A watch kept its home from being mounted

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. `mount` gave up while `watch` ran on the same home.

**Cause.** A mount must hold the home itself, and no command gave way to it.

**Fix.** A mount claims the home over its socket. `watch`, `web`, `listen`, `audit --follow` and `cache serve` then give it up, with their guests, and go on as the mount's guests. They move again when that ends.
Each carries a bookmark: `watch` the last epoch that it has printed, and the servers their secret. A server's port stays open in its own process, which lends it to each host.

**What failed.** An independent test of this fix found that a moved command ended with a killed mount, and `listen` with one that had taken its port. The guest now gets each bookmark at once, and goes on from the last.
`listen` leaves its port to the mount until that ends (`watch-ends-with-a-killed-mount-that-took-its-home`, and the scenario on the listener).

**What was not built.** As a guest of `watch`, the mount would end with that. Listening anew on the same port would leave a moment in which another account can take a build cache's port.

**Left.** Nothing moves under an alarm, for a mount of another account or container, or while `mount --at` or a command that streams its input runs there: those would end (`mount-of-the-past-keeps-its-home-from-being-mounted` is expected to fail).
Three ways to mend that were weighed, and none was built:

| option | |
| --- | --- |
| Mount the past anew in the other process | Its open files and working directories die. |
| Run the present as its guest | A signal to the past would end the present. And a home's locks and deferred changes pass from one mount to the next by the end of a process, so a holder that outlived its mount would not be fenced. |
| Hand over `/dev/fuse` with all nodes and handles | Right, and as large as a feature. |

**Test.** `watch-keeps-its-home-from-being-mounted`.
