# After a rollback, a node that had been away served a third history

**How it showed.** Old disks were put back on all five voters, and the administrator went on from there. A sixth node returned with its newer ledger. It skipped as many entries as that had, applied the rest on top, and said that it was ready.
A reviewer of the log found this bug at commit 17496af, and a reviewer of the fix found another case.

**Cause.** Nothing compared a node's ledger with the log. A term beside the index would not do: the new history uses the same terms again.

**Fix.** The leader and the restarted node both note their ledger's head just after the entry that is the node's fence, and the leader sends its own with the fence (`internal/server/raftlog/audit.go`).
If they differ, or the ledger was beyond the fence from the start, the node stops its log before it is ready, and says what to do. It keeps its data, which may be the only copy of what was cut off.
A voter that comes back while there is no leader passes no such fence. It compares at the next leader's first entry, and is not ready before that.

**Tests.** `TestAStateFromAnotherHistoryIsNotServed`, `TestAStateFromAnotherHistoryIsNotServedAfterASurvey` and `node-with-cut-off-state-serves-a-fork.sh`.

**Cost.** A fence waits until the leader has applied it. After a survey a follower is ready up to 25 ms and a round trip later. The control, feed and relay services have new versions.

**What is left.** The leader is taken to be right. If the node that was away wins the election, it is the others that stop, and they keep their data.
