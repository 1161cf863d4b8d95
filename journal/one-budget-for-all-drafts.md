# One budget for all drafts

## The problem

Each draft of over 256 KB had a nameless file of its own in the home, and each open file up to 24 MB of leaves read ahead. Nothing bounded their sum.
A copy of 40 MB into a home of 24 MB took the room that the device's journal needs to save or refuse it, so `close` waited for ever.
300 large files under a limit of 256 descriptors left none for a connection, with the same result. A mount on a folder that held its own home waited for itself.

## Options

| | |
| --- | --- |
| Count descriptors, and fail writes beyond a share | Safe, but 300 files would then fail under that limit. |
| Give drafts names, and open them when needed | Leaves plaintext behind after a crash. |
| Set room aside with a file that is deleted in need | A second mechanism for each resource, and other programs can take the room at once. |
| **One nameless file in slots of 64 KB, and a check of the free space for each slot** | Chosen. One descriptor, however many files. |

A slot is refused if it would leave under 64 MB, or a quarter of a small disk, after the cache has yielded. That costs two `statfs` calls for each 64 KB; its effect on speed was not measured.
Drafts share 64 MB of memory, beyond which even small ones take slots. The same 300 files are now all saved with 64 descriptors.
Notices to the kernel each took a descriptor too, and were silently not sent if there was none. They now use the connection's own.

The spill file used to ask the kernel whether any of its writes had failed. With one file for all, one failure would have failed every draft. The checksums of blocks catch the same losses, so that went.

Readers have no `Close`, so their leaves are bounded by a window over the last 128 MB that any of them has fetched, which holds them weakly. A stream reads ahead half of that,
divided by the streams of the last second. The first try divided by each reader's part of the window, which starved a new stream for as long as an old one's leaves were in it.

## What is left

Other programs can still fill the disk. A save that is signed then waits for room, as before. What each save and each request under way holds is bounded only by their number.
