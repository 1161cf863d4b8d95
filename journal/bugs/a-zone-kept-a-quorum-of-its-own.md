# A zone kept a quorum of its own

Date: 2027-01-09. Status: fixed.

Found by an independent test of zones, twice. One zone confirmed saves alone: after `node zone` while a spare node was down, and after a lost zone's voters were removed.

**Cause.** A vote was taken only if a spare could have it, or if that one step made the log outlast any zone.

**Fix.** A zone that has a quorum gives up votes until it has none, as long as another zone votes. Where a removal would give it one, it does so first.
The cost is that as few as two voters may be left, of which either stops the cluster.

**A wrong turn.** That first step counted on the removed nodes, if they had just been heard. In the simulation they had died, and the cluster stopped for good. It now needs a quorum without them.

**Tests.** `TestNoZoneKeepsAQuorumWhileASpareNodeIsDown`, `TestRemovingALostZonesVotersGivesNoZoneAQuorum`.
