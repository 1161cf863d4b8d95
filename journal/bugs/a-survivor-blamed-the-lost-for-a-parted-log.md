# A survivor blamed the lost nodes for a voter whose log had parted

**How it showed.** A node got a vote in a history that was given up before anything was saved in it. Later it and the last true voter were started with `--lost`.
Both waited for ever, and said that the lost nodes did not answer. A tester of the log found it.

**Cause.** [Only ledgers were compared](a-survivor-followed-a-voter-of-another-history.md), and one continued the other. The survivor deferred to the other's newer list of voters, and that node to the survivor's newer log.

**Fix** (`internal/server/raftlog/lost.go`). In one history, a log that ends in a later term has the changes of voters that were committed before. A survivor whose log does not says that the histories differ, and names the node.
It goes on once that node is named as lost too. Only the message is new.

**Test.** `TestASurvivorNamesAVoterWhoseLogAloneHasParted`.

**Cost.** None. The other node still blames the lost ones.
