# A new file followed a forged directory out of a protected one, or into it

Date: 2027-01-06. Status: current.

## How it showed

The servers, with the vouches of two outsiders, gave their own directory the ID of a protected, private one. A key that a writer created there through a mount was saved in theirs, where they could read it.
The reverse worked too: a file that he created in an ordinary directory replaced a protected one, under his signature.
A tester who played the servers found both at commit cec7ac7.

## The cause

A new file follows its directory if another machine moves that, and the mount finds the directory by its ID. A directory's own entry belongs to its parent, so its ID is not protected even if its files are.

## The fix

A new file follows only to a path that the policy puts in the same zone and the same protected directory as the path that it had. A directory with a rule cannot move, so only a rule that is set meanwhile can make a true move fail that check.

## The test

`TestANewFileFollowsNoDirectoryIntoOrOutOfAnEnclosure`.

## What it costs

Suppose that a directory is moved while a new file in it is unsaved, and that it, or a new one at its old path, is then made private or protected. That file's `close` now fails with `ESTALE`.
