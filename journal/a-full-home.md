# A full disk under a client

2027-01-05

## The problem

Two scripts filled a tmpfs that held a home. In the first, `compare` proved a fork, could not write the alarm, and
the next command read a stale file with exit code 0. In the second, a mount's disk was full for a moment, and the
mount refused all work until it was restarted. Both came from one choice: any failed write stopped the device in
memory, and nothing more.
Who found it was not recorded.

## The alarm

| option | outcome |
| --- | --- |
| Delete the block cache to make room | On paper only. The cache may be empty or on another disk, and another program may take the room first. |
| Write the alarm into the journal | On paper only. An append needs room as well. |
| An empty file as the marker | On paper only. It needs an inode, and loses the reason and the evidence. It remains the last resort. |
| A reserve of 64 KiB, renamed to `alarm` and then overwritten | Chosen. The rename takes no room, so the alarm stands even on a copy-on-write file system where the overwrite fails. |

The evidence of a fork in a small team fits in the reserve. That of a large team, which holds all of its policy, may
not. Then only the reason is kept, and comparing the same note again does not bring the evidence back.

## Going on

The device's memory is still right after a failed write. So the device fails its callers, and writes all of that
memory to a new file before it signs or sends anything more. It tries at each call, and four times a second.

- **A structure that was signed and could not be written stays pending.** The first plan was to withdraw it and say
  "not saved". That is wrong: the write may have reached the disk, a restart would send it, and the next structure
  would have the same counter. Its caller hears "may still apply". Later updates are refused before they are signed.
- **A file whose fsync failed is never used again.** Linux marks such pages clean, so a second fsync succeeds and
  writes nothing. The old code had that hole across runs: it synced an inherited journal and then sent what was in it.
  Now it rewrites the journal first.
- **The file of amendments had the same fault**, found by reading. A torn append hid every later record, and with it
  the policy that evidence needs. The append is now undone and repeated, and the journal waits for it.

Reads fail too while the disk is full. Answering them would let a restart take the device back behind what it had read.

The campaign's `client-full-disk` fills a real ext4 under four saving threads. In six strikes, 6,153 saves were refused
unsigned and 16 were left as "may still apply". The checker found none lost and none applied twice.

That first run was lucky. Three of the next four failed, and the two whose reports I kept showed updates that were reported as not
saved and then applied. A failed write
tells every waiting caller at once, and the slow lane marked its update as signed only after the write. It now does so before.
After that, 240 strikes passed, with 247,312 saves refused and 390 left as "may still apply".
