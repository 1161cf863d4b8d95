# Two things that a colleague can still do

2027-01-05. `client/open_bugs_of_access_test.go` shows what is open.

## A hard link made a colleague's file unwritable

**How it showed.** A user linked a colleague's file, and moved the new name to where only he may write. A write takes the right to write at every name, so its owner could no longer save it, even after his revocation.
Who first found these bugs was not recorded; a reviewer of the defences against hostile users reproduced them at commit 17496af.

**The cause.** A link could not be made across rules, but could be moved across them.

**The fix.** Apply refuses to rename a linked file, or a directory that leads to one, under another rule. That would change the results of histories that exist, so it is version 2 of apply.
New file systems start with it, and an upgraded one gets it with its next amendment.

**The tests.** `TestAHardLinkCannotMakeAColleaguesFileUnwritable`, `TestARenameTakesNoLinkUnderAnotherRuleFromTheSecondVersionOn`, and `TestFrozenDataStaysReadable` for the upgrade.
The scenario `forbidden-write-to-linked-file-opens` made such a move, which `mv` would now turn into a copy, so it sets its rule after linking.
`TestBadEdits` took 2 for an unknown version, and now takes the one after the present. The protocol's test vectors were written again, since the genesis names the version.

**The cost.** An honest move of a tree with hard links to another rule's directory is refused too. On a mount that is `EXDEV`, on which `mv` copies.

**Still open.** He can give the file hundreds of names and move them so deep that no write fits the meter (`TestBuriedHardLinksCannotMakeAColleaguesFileUnwritable`).

A bound on the summed depth of a file's names was built, and taken out again. Apply refused a link that would pass it, and measured each linked file in a directory that moved deeper.
With a bound of 1,100 levels the marked test passed, but the bug remained. A writer can raise the cost afterwards, with no link or move: he puts a twin beside each tag on the way, and gives the file 8 KB of attributes.

| names | depth | a write costs | with twins | and with attributes |
| ---: | ---: | ---: | ---: | ---: |
| 512 | 1 | 0.6 MiB | 4.4 MiB | 12.4 MiB |
| 512 | 2 | 1.2 MiB | 11.2 MiB | too large |
| 300 | 3 | 0.9 MiB | 10.5 MiB | 15.2 MiB |
| 100 | 10 | 0.9 MiB | 12.7 MiB | 14.3 MiB |

So a bound that holds must allow for that, and refuse 512 honest names in one subdirectory, or about 110 at the depth of a package store. The measuring also refused an honest move of 5,000 linked files one level down,
which now costs the same as any other. Those refusals would meet honest users, while the bug takes a colleague who may delete the file anyway, and loses nothing.

Letting only a file's creator link it would not help, as the colleague can replace it with his own copy. A write that silently parts from the names that it cannot reach would leave them with old contents.
What is left is [a table of inodes](../hard-links.md#the-options), which was not built.

A fixed greatest depth for a linked name, as part of version 4 of apply, was weighed on 2027-01-08 and not built. By the table above, 512 names fit the meter down to a depth of about 26, so a bound near 24 would
pass the marked test. But with twins and attributes they are already too large at depth 2. The bound would refuse honest package stores, and leave the bug.

Names that are under different rules already, or that an administrator's new rule parts, stay so. In each case the owner can remove her name and save the file anew.

## A former reader can test guesses of new names

**Open.** A name's tag comes from the zone's first secret, so that paths outlive new keys, and any enrolled user can see tags. Three ways were worked through on paper.

- *Hide the tags from those who are no readers.* Users replay each other's updates to vouch for them, and an update names its path by tags.
- *Give new entries tags under the newest key.* Apply keeps names unique by comparing tags, and has no key. So to create a name, a writer must prove it absent under each older key, and thereby shows the
  very tag that the former reader can compute. Without that proof one name can have two entries. A reader's lookup of a name would show the old tags to the servers too.
- *Give every entry a new tag when the keys change.* This is the only one that hides the names. A revocation would then rewrite the whole zone, with its rules, links and locks, which no update can do at once.
  It would no longer take effect in one step.

The objection to the second way is too strong. No entry is made under an outdated key, so a writer can find a name absent under the older tags in a read, which other users never see.
That was built, and taken out again. Each step of a path was looked up under the older keys, and took the newest tag if it had no entry there. The marked test passed, but it gave wrong answers:

- One name got two entries, in one of 100 races. A writer found the old entry, and a colleague removed it and made the name under the new tag. The writer's update then made the old tag again.
- A view lost a file that was removed later, since its name now led to another tag. A path no longer has one list of tags, but one for each moment.

Conditions on each step could mend the first. The second reaches all that keeps a path as tags: rules, leases, locks, watches, `log`, and updates that wait in a journal. And after a zone's first new key,
each step of a path took a round trip, with a query for every key that the zone has had.

A directory that gets readers of its own has new tags, so new names are safe there.

**Why no fourth way was found** (2027-01-09, on paper). Unless entries are rewritten, the function from names to tags must stay the same for every name that exists when the keys change, and differ for all others.
Whoever computes it thus needs that set of names. He can ask the servers, which is the second way, or hold it. A filter of 12 million names takes about 15 MB on every device for each new key, and still lets one guess in a hundred be tested.
