# A forked `go build` under a countersigned token succeeded, and so did its retry

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. `ls` exited with 3 on a history that nobody confirmed, but `go build` took its packages from there and exited with 0. A second build took them from the local folder.

**Cause.** The front of `cache go` took the back's exit code 3 for a harmless outage. A local hit started no back, and `Confirm` knew only the results of its own run.

**Fix.** Success needs a yes, and not the absence of a no. Before it answers `close`, a job's front asks a back for `ConfirmHome`, which covers all that the home was ever given. That also holds for entries that a killed or a concurrent build fetched, which setting entries aside until their own build's end would have needed more state for. A job's build that has only local hits now opens the home once.

**Test.** `go-build-succeeds-on-a-fork-under-a-countersigned-token`, `second-go-build-uses-unconfirmed-entries`.
