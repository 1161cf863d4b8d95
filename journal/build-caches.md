# A build cache on the public client

Date: 2027-01-08. Status: current.

Build tools want a key-value store. Each entry is one file, so a hit is a verified read, an upload is one atomic update, and the
directory's rule decides who writes. The first version is in f39a399, whose entry of this name has the reasons for the parts that stayed: a GOCACHEPROG in two
halves, a circuit breaker for silence, 202 for a reader's build tool, and trims at a random point of each writer's count.

## What was mended

| fault | now |
| --- | --- |
| A PUT to `cas/HASH` was stored with any bytes. | The reader fails in place of ending, so no update is signed. So too for Go's `OutputID`. |
| Eviction could take the outputs of an action that Bazel had been given. | See below. |
| `cache serve` could be the guest of a go command's back half. When that ended it started again, on another port. | That half gives the home away when a lasting command asks, and becomes its guest. |
| A mistyped path made a cache that everyone could write, in silence. | One warning. `cache create` sets the size last, so a failed one leaves nothing that looks finished. |
| A holder that ended cancelled its guests' saves, and the next go command warned of an earlier update. | Only the servers' silence gives up a signed save. The test passed at a load average over 100, and failed 5 times in 15 at 50. It has passed 50 in 50 since. |
| Twenty trims for each turnover: by calculation, many short jobs pass the free tenth 13% of the time. | Fifty, for 0.7%. |

## Eviction under a running build

Bazel may fetch an action's outputs long after the hit, and fails if they are gone.

| option | verdict |
| --- | --- |
| Never evict what was used in the last hours | A small or busy cache no longer keeps to its size, and readers can record no use. |
| A shared lock on each output | A device has 256, each is an update, and locks stop no removal. |
| Remember the version, and read it after its eviction | Built. [Scratch contents](scratch-directories.md) last 90 minutes. It costs a lookup of each output at the hit, which a build that fetches them needs anyway. |

Bazel 4 with `--remote_download_toplevel` fails without this when the cache is emptied between two builds, and passes with it.

## Round trips

A fresh read takes three or four round trips while every result waits for a seal. A block takes one, and needs no seal. nginx takes one for a hit,
and one more for each of ccache's connections. So the lookup is what must go, and a listing of the cache removes it: an empty entry then takes none, as many of Go's are.

Listing all of a large cache for one short build would cost more than it saves. So each hit pays for one entry for each 50 µs that its lookup waited, up to a limit.
The figures are from `bench/caches.sh`, as a multiple of nginx's time, nearby / from 30 ms. [docs/caches.md](../docs/caches.md#speed) has the present ones.

| change, by itself | without | with | builds, load average |
| --- | --- | --- | --- |
| listing, Go's `net/http` | 1.46 / 2.87 | 1.12 / 0.92 | one, 100 to 125 |
| listing under a lease, sccache | 1.23 / 1.48 | 1.14 / 1.13 | one, 115 to 119 |
| the same, ccache, which reads fast enough for the device to list ahead by itself | 1.35 / 0.83 | 1.21 / 0.78 | one, 97 to 117 |
| a limit of 1,024 entries a hit, not 256; Go, among 50,000 | 1.73 / 1.45 | 1.59 / 1.05 | three, 36 to 51 |

The nearby differences are within the noise.

**A wrong guess** was that leases would do for HTTP. A cache that CI writes five times a second gives none. With 50,000 other entries, and three builds each:

| | Go | ccache | sccache | Bazel | load average |
| --- | --- | --- | --- | --- | --- |
| fresh, the default | 1.59 / 1.05 | 1.74 / 1.99 | 1.44 / 2.13 | 2.84 / 2.57 | 15 to 51 |
| `--stale 10m` | | 1.35 / 0.81 | 1.56 / 1.13 | 1.69 / 1.12 | 28 to 68 |
| fresh, with `settings seal auto`, where a read takes one round trip | 1.37 / 1.00 | 1.49 / 0.92 | 1.43 / 1.06 | 1.30 / 1.06 | 41 to 99 |

Fresh stays the default. The last row suggests that it will meet the aim once every read takes one round trip, and removing a bad entry then works at once.
A busy machine slows nginx's builds too, so that row's nearby figures may flatter. `cache go` always takes old hits, since its local folder keeps entries for days anyway.

**Not tried.** Keeping a listing current with differences; more than 100,000 entries, beyond which the rest are looked up; many jobs that all list at once; Bazel 6 and later,
which download their rules; a link with limited bandwidth. Filling took from 0.8 to 1.6 times as long as with nginx, in single runs, and was not worked on.
