# The first read after a lone import

Date: 2027-01-10. Status: current.

**The problem.** Nobody vouches for what one user imports alone, so the next device replays it all. A node kept each epoch's witness for two minutes. After that it had to rebuild every state, and it applied each epoch twice, one after the other.

**What was done.** A witness now stays until its epoch has been vouched for or has expired, within the same 256 MB. A node that has none, as after a restart, records it beside the step to the next state.
Devices also [replay more side by side](../internal/core/verify/sidebyside.go) now.

A million empty files in directories of 300, with the node and the device in one process on ten cores. Each figure is one run, and the changes were not timed apart.

| seconds until the first `stat` | `bf31d017` | now |
| --- | ---: | ---: |
| the node has the witnesses | 4.3 | 2.7 |
| it has restarted, which before was also the case after two minutes | 8.8 | 6.7 |

    go test ./internal/server/node -run - -bench AfterImport -benchtime 1x -files 1000000 -per-dir 300

**What failed.** One walk cannot give both the witness and the next state, since a recording walk's nodes are only borrowed. That try hung.

**What stands in the way.** In one directory of a million files a witness is about half a megabyte for each thousand files, by estimate, so they do not all stay. Half a million took 9.8 s before these changes, on a crowded machine. That was not timed again.
A restarted node rebuilds states on one core.
