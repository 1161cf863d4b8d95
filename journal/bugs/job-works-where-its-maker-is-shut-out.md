# Jobs worked where their token's maker no longer could

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. After Bob lost `/team`, his jobs still read and overwrote files in `/team/out`, which has readers of its own.

**Cause.** A device needs the keys of every zone on a path, for the tags. A token carries those tags, and nothing else asked whether its maker reads the zones above.

**Fix.** `Policy.MayReach` asks about every zone on the way. The job's client, the nodes' check of queries, the handing out of keys and version 7 of apply all use it.

A new job starts from its token's policy, and a refused read ends its session, so no reply would ever tell it why. It now fetches the administrators' amendments after such a refusal, and fails only the reads that those bar.

**Test.** `job-works-where-its-maker-is-shut-out`, `TestAJobStopsWhereItsMakerIsShutOutOnTheWay`, `TestAJobLosesAndRegainsADirectoryWithItsMaker`.
