# A receipt stood for an object that was not there

Date: 2027-01-09. Status: fixed.

Found by an independent test of S3, three times. Owners dropped small blocks that a node had uploaded to another endpoint, or to a mistyped prefix while it ran alone. And a block that was rescued from a cache was dropped unsent, on its old receipt.

**Cause.** A copy was let go on another's word, or on an old one. Stores were compared by their names only, and silence counted as agreement.

**Fix.** An owner looks for the object in its own store before it drops its copy, and uploads it if it is missing. That costs two `HEAD`s for each small file. A node that cannot reach the store still goes by receipts, or its disk would fill.
Large blocks have no such copies, so each node also writes a probe, and asks the others whether they see it. A lasting id in the bucket would not tell it from a copy of it.
A node that is not ready uploads nothing until another has answered.

**A second fix.** An independent test of the first found that one outage disabled both checks, since names alone were then compared. Before its first use of a place, a node now counts against it each node that has
another endpoint and has not seen its probe. Equal endpoints still count for it, or a slow or full store would stop an ordinary cluster. So does a place that the node has used, or a restart beside a node that is cut off would stop it.
If one address means another store on each machine, [the node remembers where it uploaded](correcting-a-prefix-lost-its-blocks.md) only once its settings change.

**Tests.** `cached-small-block-is-not-put-back-in-the-bucket`, `node-with-another-prefix-that-starts-first-loses-saves`, `TestANodeWithAnotherEndpointUploadsNothingThere`.
`TestANodeGivenAnotherEndpointInAnOutageUploadsNothingThere` fails without the second fix.
