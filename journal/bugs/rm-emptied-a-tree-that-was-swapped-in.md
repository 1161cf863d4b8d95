# `rm -r` emptied a tree that another machine had put in the old one's place

## How it showed

While Alice ran `rm -rf out` on her mount, Bob ran `mv out out.old; mv new out`. Her `rm` went on, and removed 587 of the new tree's 600 files. A tester of the clients found it.

## The cause

`rm` removes names through a descriptor of their directory. To the mount a directory was only a path, so each call reached the same name in the new tree.

## The fix

While a directory is open, its node keeps its identity, and a lookup that finds another directory at its path makes a new node. A removal or a rename in an open directory
is saved on the condition that the directory is still at its path. Below an open directory, the mount first reads whether that one is still in place, as it does before it opens a directory there, or a file for writing.
If it is not, the call fails with `ESTALE`. The kernel then repeats a call that came by path, which reaches the new tree.

## The tests

`TestAnOpenDirectoryDestroysNothingInATreeThatHasTakenItsPlace`. `TestARemovalByPathReachesATreeThatHasReplacedAnOpenDirectory` and `TestAWriteByPathReachesATreeThatHasReplacedAnOpenDirectory` show that calls by path still work.

## What it costs

Below an open directory, opening another or opening a file for writing takes one more read, as for each directory that `find` enters. A removal or a rename takes two more for each directory that is below an open one, and is not open itself. A lease spares these.

`rm` fails, where on a local disk it would go on in the old tree. While any program has a replaced directory open, `fstat` on it fails with `ESTALE`, and so do listings, removals and opens for writing from a working directory or a bind mount that is still there.

## A bug in the fix

A tester of the fix found that `echo x >>/dev/stdout` failed with `ENOENT` once another machine had moved an open directory above the output's file. That `open` goes through no directory,
so the check is now made only if the thread has just looked the file up (`TestAnOpenFileCanBeReopenedBelowAnOpenDirectoryThatHasMoved`). A program that the mount cannot see is always checked, and still gets the error (`hidden-program-cannot-reopen-below-a-moved-directory`, expected to fail).

## What is left

Other calls through an open directory still go by its path. They list and read the new tree, add files to it and set attributes in it
(`TestAnOpenDirectoryShowsNoFileOfATreeThatHasTakenItsPlace`, expected to fail). To stop that, every lookup in an open directory would need a second read. That has not been tried.

A working directory, or a descriptor with `O_PATH`, is not open as far as the mount can tell, so removals and writes through it reach the new tree too
(`TestARemovalFromADirectoryThatIsNotOpenSparesATreeThatHasTakenItsPlace`, expected to fail). No fix has been tried.
