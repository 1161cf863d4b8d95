# Inode numbers outlast a directory's protection

**The problem.** Each protected directory has [a range of inode numbers](bugs/a-false-name-hid-a-protected-directory.md), so that no outsider's file can pass for one of its own. The range came from the rule that governs the entry's path.
Removing the rule changed every number (`unprotecting-changes-inode-numbers`).

| option | verdict |
| --- | --- |
| go by the path of the removed rule | not built. Every later rename into or out of that directory would change numbers |
| one range, and move an outsider's number if it collides | not built. A mount would have to know every protected entry |
| have `rule remove` write each number into its entry | not built. It covers old entries, but needs an administrator who may write there, makes her the last writer of every file, and can stop halfway |
| save the chain with the entry when that is made | chosen |

**The design** (`client/former_chain.go`). A change that creates an entry in a protected directory, or sets its extended attributes, adds one that names the chain. No rule of apply changes, since a new entry takes all of a change's attributes.
A reader hides it until the policy says that this protection has ended, so forging it gains nothing. Chains are never used again.

**What it costs.** One encrypted attribute, of 23 bytes before encoding, in each protected entry and in each write of one. It was not timed.

**What is left.** An entry that lacks the attribute still changes its number, once: one from an older release whose attributes were never set again, or one whose attributes leave no room (`TestAnEntryWithNoRecordOfItsChainKeepsItsInodeNumber`).
A program that replaces all attributes after the removal, with a set that it read before, drops it too. That was not tested.

No change to readers alone can mend this. Take an unmarked entry whose directory was moved out after the protection ended, and one that was always outside. Neither their bytes, their paths nor the policy say which is which, and the history expires.
So the entries would have to be written, which is the third option above.
