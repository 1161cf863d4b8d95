# A node that was put back after draining was ready without its blocks

Date: 2027-01-06. Status: current.

## How it showed

Two of three nodes were drained, and put back with `node undrain`. They passed `/readyz` at once. The third node's disk was then replaced, as the guide allows once all are ready, and files were lost.
`node remove` of the third node succeeded too. A tester of the operator's tools found this at commit cec7ac7.

## The cause

A node asked the others for its share only when it started, or had skipped part of the log. Draining also leaves it without its blocks.

## The fix

A node that becomes active again counts as one with an emptied disk, also through a restart. It is not ready until every other node has sent it its share.

## The test

`TestANodeThatIsPutBackAfterDrainingIsRefilledFirst`.

## What it costs

After `node undrain`, that node fails `/readyz` for a round of repair, and for as long as any other node is down. It serves meanwhile.
