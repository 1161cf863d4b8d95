# A removed node's key can raise lasting alarms

Date: 2027-01-09. Status: a limit.

**Found by** a review of the known issues. Whoever has that key can sign a false head and stop a device with it, until a `resume` drops the key from the charter.

**Cause.** A head counts if a node in the charter signed it. `node remove` changes the policy, and only the root keys change the charter.

**Why it stays.** These were weighed, and none was built.

| way | why not |
| --- | --- |
| Count no head of a node that the reader's policy has removed. | [That was once so](../the-charter.md), and missed forks. Servers fork Bob before the removal and serve him from that node. His true note is then just what the thief would write. |
| Count none that claims a policy from after the removal. | The thief claims an earlier one. |
| Drop the key from the charter at the removal. | That needs the root keys, and hides Bob's fork in the same way, unless a new generation begins. Then it is `resume`. |

The alarm is true: a server's key has signed two histories. After removing a node that is not trusted, run `resume`.

**Test.** `TestARemovedNodesKeyRaisesAlarmsOnlyUntilAResume`.
