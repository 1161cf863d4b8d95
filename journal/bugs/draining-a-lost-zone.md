# Draining a lost zone ended the protection of zones

Date: 2027-01-09. Status: fixed.

**Found by** a review of the limits that the manual states. With one of three zones lost, `node drain` or `node remove` of its nodes left two zones, in which a save waits for one.

**Cause.** Only the runbook gave the order: add nodes first. `node drain` warned after the fact.

**Fix.** Both commands refuse a node that is down and is the last active one of a third zone. `--fewer-zones` gives the zone up. A node that is up can still be drained with a warning, as that is a plan and no slip. `node remove --force` and the Go package check nothing.
Since [two zones were mended](two-zones-cannot-protect-a-save.md), `--fewer-zones` also drops the labels.

**Test.** `lost-zone-is-drained-before-it-is-replaced`.
