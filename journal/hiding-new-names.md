# Hiding new names from a former reader

Date: 2027-01-10. Status: current.

**The problem.** Tags came from a zone's first secret, and every user sees them in the history. So a former reader could test guesses of names that were saved after he had gone.
A directory that was [made private with files in it](making-a-directory-private.md) had that leak towards everybody.

**First attempt: move every entry to a new tag.** The commit is "Try moving a zone's entries to new tags". It closed the leak, and its test logged the price:

| case | result |
| --- | --- |
| interrupted after the new key | `stat` of a file says that it is missing, an exclusive create of its name succeeds, and the move then fails on that twin |
| a rule inside | cannot be moved: its path is made of tags, and a protected directory's links sign it |
| a token for a subdirectory | its job finds no such directory; only its maker can sign another path |

Closing the directory until the move is done would mend the first. But then a killed `group remove` leaves a directory shut until an administrator comes back, and the other two remain.

**Weighed on paper: each name keeps the tag that it was made with.** A lookup must then try every generation at every step of a path. And a create must prove that the name is absent under the old tag, which shows that very tag.

**What was built: a list of the names that keep their tags.** A tag depends on the name alone, so the tags that a zone has at one moment are a fixed set, and the former reader knows those names anyway.
A name gets its old tag if that is in the set, and otherwise one from a new key. That is still a function of the name and the policy, so no entry moves, no lookup asks a server, and the switch is one amendment.
The list holds four bytes of each tag. A chance match, one in 32,768 for the longest list, only gives a new name an old tag. A later list has only the names since the one before, and each that is not empty costs a tag one more HMAC.

**The list must be whole**, or an entry would vanish. So apply takes it only while the zone's tree is the one that was listed. The status for that was first Conflict, on which a device sends the same amendment again, for ever.
The list is brought up to date from the directories that have changed, and is sent once the tree has twice been the same.

**A stolen key** can announce tags that nobody else can work out. The zone then fails with an error, and repeating `rule set` after the revocation supersedes them. The root can have no such list, so that it always stays usable.

**What remains.**

- A zone that does not pause for a few round trips within ten seconds, or has over 131,072 new names, keeps its tags, with a warning. An exclusive lease would give the pause, but nodes refuse one where others write.
- `revoke` and `user admin NAME no` first made no list, since they must be quick. They [now do](bugs/a-leaver-could-test-guesses-of-new-names.md), once the rights are gone.
- A new entry with a name that the zone already had somewhere has that name's tag, as it always did.
