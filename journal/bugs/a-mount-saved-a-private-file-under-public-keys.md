# A mount saved a private file under public keys

Date: 2027-01-06. Status: current.

## How it showed

The servers, with the vouches of two users who were no readers, gave a public file the ID of a private one. A reader then changed one byte of the private file through a mount, and all of it was saved
in the public file. It was also enough that something looked up the public file while the private one had unsaved writes.
A tester who played the servers found both at commit cec7ac7.

## The cause

A mount follows an open file by its ID, when a save misses it and when a lookup finds it under another name. It compared protected directories, but not zones. Colluding users can make up any state outside a
protected directory, so an ID is only their word.

## The fix

`client.Info` has the entry's `Zone`, and two entries are one file only if that is the same. No true history takes an entry from one zone to another.

A tester of this fix found two bugs in it. A file that was made just as its directory got readers kept the old zone in the mount, and its writes were dropped once a colleague had moved it. And a new file did not follow
a directory that had lost its readers. The mount now learns an entry's zone at its first save, and the search for a new file's directory goes by its ID alone.
For a short while every search accepted the zone that the old path had now. The next tester showed that this leaked a file which was removed together with its rule (`TestARemovedPrivateFileIsNotTakenForAPublicOneOnceItsRuleIsGone`).

A third tester found two more ways, both while an administrator retires the directory: a new file followed a forged directory, and servers that held back an answer made the mount learn the public zone.
So each save from a mount now names the zone that its data came from (`Change.FromZone`), and is refused when it is encrypted if that zone has ended (`TestAPrivateFileIsSavedNowhereOnceItsRuleIsGone`).

## The tests

`TestAFileThatIsMadeAsItsDirectoryGetsReadersKnowsItsZone` and `TestANewFileFollowsADirectoryThatHasLostItsReaders` show those two, and
`TestAPrivateFileIsNotTakenForAPublicOneWithItsID` the first bug. `TestAPrivateFileIsTracedWithinItsZone` holds that true moves are still followed.

## What it costs

`client.Info` has one more field, and `Change` one more method. A file that is open while its directory loses its own readers can no longer be saved: `close` fails with `EACCES`. Such users can still make the private file seem removed, as they could before.
