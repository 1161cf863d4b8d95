# Collection ended with the last scratch rule

Date: 2027-01-09. Status: fixed.

**Found by** an independent reading of the code.

**How it would show.** With `retention forever`, a cache that was emptied and then lost its rule would keep its room for good.

**Cause and fix.** Nodes collected only while a scratch rule stood. They now do if there ever was one, which costs a round a day.

**Test.** `TestCollectionOutlastsTheLastScratchRule`. It asks only the policy, since those rounds are hours apart.
