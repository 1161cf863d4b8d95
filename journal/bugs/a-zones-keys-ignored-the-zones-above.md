# A newcomer read the past of a private directory through a zone inside it

2027-01-10

**How it showed.** Independent tests of private directories and of a team's daily work found these:

- `/proj/build` had `everyone` as its readers, and `/proj` was made private. A newcomer read the old files of `/proj/build`, and its new names.
- Somebody who was taken out of a parent could decrypt all that was later saved in a private directory inside. The manual called that a limit.
- `rule set --readers` named no leaver among those who can read the past, and nobody at all if the directory had keys of its own.
- Whoever a new private directory shut out stayed among the writers of the rules inside.

**The cause.** Each place had its own idea of who reads a zone. Granting looked at the zone's rule alone, paths at every rule above, and the report at the present policy.

**The fix.** `client/audience.go` has the one answer: the administrators, and the users who are readers of the zone and of every zone above it. Granting, fetching and failed offers ask it.
So a change of a parent's readers replaces the keys and tags of the zones inside. The report replays the amendments through the same function, and so names leavers and revoked devices.
Former readers leave the writers of every rule inside, also when the directory first gets readers.

**The tests.** `TestOnlyTheReadersOfAllZonesAboveGetAZonesKeys` and `TestMakingADirectoryPrivateNamesAllWhoHaveHadItsKeys` in `client`.

**The cost.** Taking a reader from a directory replaces one more key for each zone inside that he could read. Keys that an earlier release gave out stay in use until the next `rekey`.
