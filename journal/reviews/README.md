# Reviews and checks

Independent reviews of the code and the tests, and records of checks against the promises, roughly from oldest to newest.

- [Checking the promises after the fixes](checking-the-promises-after-the-fixes.md)
- [Reviewing the fixes for commands, transfers and recovery](reviewing-commands.md)
- [A review of the fixes for forks, notes and protected directories](reviewing-forks.md)
- [Reviewing keys, revocation and turns](reviewing-keys.md)
- [Reviewing lapsing leases, pauses and updates that are left out](reviewing-limits.md)
- [Reviewing the fixes for storage and commands again](reviewing-storage-and-commands-again.md)
- [Reviewing the fixes for blocks, backups and full disks](reviewing-storage.md)
- [Reviewing the fixes of the log, founding and membership](reviewing-the-log.md)
- [Reviewing the mount](reviewing-the-mount.md)
- [The work that CI refused](the-refused-work.md)
- [Settling the doubts about commands, devices and hostile users](reviewing-doubts-about-commands.md)
- [Reviewing the nodes' storage and start-up again](reviewing-the-nodes-again.md)
- [Reviewing the reviewers' fixes](reviewing-the-reviewers-fixes.md)
- [Reviewing changes to the fault tests](reviewing-changes-to-the-fault-tests.md)
- [Testing the system from outside](testing-the-system-from-outside.md)
- [Trying to make two mounts lose a write](trying-to-make-two-mounts-lose-a-write.md)
- [Checking the promises after the redesigns](checking-the-promises-after-the-redesigns.md)
- [Trying to break rebuilds and catching up](trying-to-break-rebuilds-and-catching-up.md)
- [Trying to break transfers and counts](trying-to-break-transfers-and-counts.md)
- [attacking-zones-slow-nodes-and-caches](attacking-zones-slow-nodes-and-caches.md): a scratch file left its rule, and what held.
- [attacking-pins](attacking-pins.md): five faults that a review of pins found.
- [checking-the-promises-with-pins](checking-the-promises-with-pins.md): three bugs of the mount, and four tests that had become weaker.
- [second-readings](second-readings.md): a wrong verdict with many pins, room in the journal, and scenarios that failed silently.
- [checking-the-promises-with-tokens](checking-the-promises-with-tokens.md): the recorders, and the tests that were changed.
- [testing-the-guards](testing-the-guards.md): planted roots, spoilt signatures, and what tokens withstood.
- [breaking-what-nodes-store](breaking-what-nodes-store.md): parcels, paging, cold history and purging together.
- [testing-the-walkers-leases](testing-the-walkers-leases.md): a first link that waited for ever.
- [testing-the-window](testing-the-window.md): a lock lost behind a burst, and a pool taken for an overload.
- [A heap that seemed to grow with the number of jobs](a-heap-that-seemed-to-grow-with-jobs.md)
- [One list of promises](one-list-of-promises.md)
- [The campaign and all recorders, at 6944dbc0](the-last-check-after-c5aac43.md)
- [The campaign's runs up to 6944dbc0, and what it found](the-campaigns-runs.md)
- [The recorders' rule of patience contradicts the promise on rewrites](patience-contradicts-the-promise-on-rewrites.md)
- [A review of the tests that changed after 764f3a3, and of open bugs](reviewing-the-tests-that-changed-after-764f3a3.md)
- [A review of the tests that changed after 939509c, and of open bugs](reviewing-the-tests-that-changed-after-939509c.md)
- [A review of changed tests, and of bugs said to have no fix](reviewing-the-tests-that-changed-after-c5aac43.md)
- [The mount's new tests, without their fixes](the-mounts-new-tests-without-their-fixes.md)
- [Two leads on nodes that were no bugs](two-leads-on-nodes-that-were-no-bugs.md)
- [What the fixes after c5aac43 cost](what-the-fixes-after-c5aac43-cost.md)
- [Deleted tests and their successors](deleted-tests-and-their-successors.md)
- [The model of contents was relaxed](the-model-of-contents-was-relaxed.md)
- [A review of the tests that changed after 2f4f95cf](reviewing-the-tests-that-changed-after-2f4f95cf.md): an upload that a longer retention made void, and a limit that is an open bug again.
- [Trying the new features in pairs](trying-features-in-pairs.md): guards for short commands, which the gateway and `sync` outlast, and one disk that counted as two.
- [Trying sign-on, failover and the faster paths](trying-sign-on-and-failover.md): tokens that open private directories, and why a window of 248 weakens no promise.
