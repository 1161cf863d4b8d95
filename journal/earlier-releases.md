# What the earlier releases changed

Date: 2027-01-10. Status: a record.

These were the changelog's lists for the two releases up to `2f4f95cf`. They say what held then. Their upgrade steps are still in [the changelog](../CHANGELOG.md).

## From c5aac43 to 2f4f95cf

### The mount

- `truncate`, `fallocate` and writes in place no longer undo another machine's appends or locked writes. Where both cannot be kept, `close` fails with `EIO`. No timer saves half a rewrite.
- `rename` and `link` fail rather than publish a file whose writes were refused or dropped. A refused mapped page fails its writer's `close`. Writes that no call is left to fail are kept in `unsaved/`.
- Readers get no zeros beside a truncation, no mix of two versions, and no append that was refused. A log at its quota can be rotated.
- A rename has one winner, and a new file does not replace one that was renamed to its name. Extended attributes that two machines set at once are all kept. No call overtakes an interrupted change.
- An unlock also saves the work of the holder's descendants. A holder that outlives its mount saves nothing through the next. A user who loses a directory loses the locks there.
- `--stale` never changes or locks a renamed file. Without a lease, each file now costs it a round trip.
- After a kill, `--writeback` applies each change once, merges overtaken appends, and reports its losses to later mounts and commands. No call waits for room in a full home.
- A container's cover is kept on any mount that can see its processes. A panic ends the mount with a trace.
- An edit that is unsaved at an unlock fails rather than undo the next holder's work, though a mapping's dirty page still can. `snapshot add` and `remove` are fenced. A distant waiter gets a busy lock.
- A rewrite no longer fails because another machine saved first with `--writeback`. No append lands inside a large `writev` with `O_APPEND`, so with `O_SYNC` one of 256 bytes or more costs two more updates.
- `--stale --writeback` works below a directory with readers of its own. `--stale` refuses no writer for an old type or mode. A deferred name moves its directory's times once. For `sendfile`, a quiet log grows within a second.
- A home can be mounted while `watch`, `web`, `listen`, `audit --follow` or `cache serve` runs on it. `join` gives a running mount new servers. Large drafts and deferred changes are encrypted in the home, and so is `unsaved/` if that has a passphrase.
- Programs on two machines can create one file at once, such as a SQLite database or a lock file, and see each other's locks and appends. Under `--writeback`, racing renames fail no call.
- A reader of a log that is truncated gets no `EIO`. Such a reader bypasses the kernel's cache, so reading again is slower. A mount that is killed with its watchdog is freed by the next command on its home, also from another container.

### Old versions

- Removing a protection no longer makes the directory's past unreadable, breaks `purge` or hangs a mount. What earlier releases could not read is readable again. A new protection hides only its own past.
- `purge` harms no confirmed save or present file, and finds versions in every snapshot and through other hard links. It works while a node is down. It now makes two amendments.
- `restore` leaves present scratch files alone, removes nothing before its replacement is saved, and succeeds under a quota if its result fits. It brings back hard links and parents' modes. It goes on past what it cannot restore, and then fails.
- A freed scratch file is not called tampering, nor a lost file expired.
- Whoever is shut out of a directory can still read the states in which he could. A lost block of cold history spoils no snapshot once the nodes have pruned: each ledger keeps what it needs, which takes room, and prunes only once it has that.
- `purge` also erases refused saves to its path. While there is any quota, nodes check the stated size of every save.

### Servers

- A node that has lost `membership` founds no second history. One with an old or empty disk is not ready until its blocks are back. A voter with another history cannot be elected and serve, and two rebuilds that meet both stop.
- Nodes learn of moves that they missed, and long reads and idle mounts of new nodes. A growing cluster does not leave two of four votes in one zone, and `cluster status` does not count a voter that cannot write.
- A bad sector, a hung or full disk, or slow commits no longer stop a node, repair, a drain or new keys. Nodes no longer hang at a start after an administrator has worked alone.
- In an overload, calls with short deadlines go on succeeding. Slow nodes recover from a storm of handshakes. A slow disk or catching up takes no node past its memory, and a burst gets no "no space left".
- If adding a device or a reader fails after its keys were sent, they are replaced. The mount's unit detaches no live mount, so copy it again. Removing the package leaves the node enabled.
- With S3, blocks that come in chunks are read, an emptied object counts as lost, and `purge` erases old versions of objects. On MinIO, a prefix that starts with a slash is swept too.
- A node mends one flipped bit in its log's last record, and a mistyped move in a cluster of two can be corrected. A full disk also frees thinly spread garbage, which can copy 31 bytes for each one freed.
- With S3, a node that alone is cut off keeps no other from being ready. Blocks that were saved at an old endpoint after a copy are found, and the first `cluster lost` after a corrected endpoint is right.
- With S3, no block is lost to a delete that a gateway repeats within a day, a wrong endpoint or prefix, a clock that is seconds fast, or a restored copy of the cluster. A small file costs three more `HEAD` requests. A node that has used S3 refuses to start without its `[s3]`.
- Voters on old disks no longer outvote a silent one. Two zones of two nodes confirm a save only once both have it. No zone keeps a quorum of its own, which can leave as few as two voters. Each restore gives the cluster a new id, and its nodes restart once to agree on it.
- `node remove` does not wait for a hung disk, and `node rebuild` can keep a new node's ledger. A single node outlasts read errors.
- A node that starts on a full disk waits for room. `node rebuild` can be run again at once. A device's `state/amendments` can give back an amendment that all nodes have lost. Several flooding devices are held back as one is.
- New nodes are not ready while the only older ones are down. An idle device that has lost its session looks for new nodes sooner. Removed nodes no longer make voters send clients away.

### Backups and recovery

- A backup that is killed or fills its disk leaves the last one restorable, also in folders of `c5aac43`. Each run reads all of its folder, and mends damaged blocks. A restore takes what is left of a damaged ledger, and refuses a disk with no room.
- `recover --save-again` empties, moves or removes no file whose successor is lost or that a colleague may have moved or copied, and brings back nothing that it knows to be purged. So it leaves more removals to you.
- `resume` carries over scratch rules, changes of office and both sides' root keys, and works in more cases. `recover` refuses while a directory that was private is open. `invite` asks the servers for the present policy.
- A device that would have to replay lost epochs fails with `ErrLostHistory`, where it got no answer. `resume --accept-unaudited` and `recover` lead past them. A new device can `root claim` after a restore has cut off its invitation's policy.
- `--save-again` keeps a rewritten file's mode and owners, and under a full quota removes no file that it can neither replace nor put back. It leaves a rename until there is room for what takes its place, and does not call your own later write somebody else's.

### Tokens and caches

- A token's keys open only its directories. A job cannot work where its maker is shut out, or read states from before its token. It is told when its token has ended, even during a save, which may then have applied.
- A job's `go build` fails unless its history is confirmed. A listener warns of a job on a branch that `resume` has cut off. `log` and `purge` of a job's file accuse no honest server.
- Tokens get their keys after an interrupted change. Jobs can use `--stale`, `--at` and `watch`, and wait for locks. Ended tokens use up no limit.
- Devices keep a [trail](../spec/notes.md#trails) of recent epochs. Within it, one exchange proves the fork of an unattended job or a copied home, and finds a large team's notes consistent. A listener remembers receipts across a restart.
- A job's folder no longer holds its token. A fast clock hides no token, and a slow one prolongs none. `token revoke` takes up to 3 s, to outlast the token's leases.
- A recent invitation keeps servers from backdating a newcomer's horizon. Commands that keep running also finish an interrupted change of keys.
- `cache go` neither uses nor publishes a damaged output. `cache serve` waits for a blob that it has promised, and evicts nothing for a quota that other files fill.

### Commands and the `client` package

- `put` and `get` delete nothing before all is copied, and neither `--delete` nor `--update` takes a file that is saved meanwhile. `put` refuses a target with `..`. A full directory or a freed scratch file does not end a transfer. `get` gives a folder's owner the source's permissions.
- `watch` follows moved parents and hard links. `stat` shows the set-id bits, and `--json` keeps names apart that are not UTF-8. An unanswered `mv` is withdrawn after ten seconds, as `rm` is.
- `SettleFirst` holds under a lease. If a submitted update fails after its `Wait` has timed out, the next is refused. Every exported name is still there.

### Formats

Apply is at version 7, ledgers and backups at 9, a device's journal at 9, `membership` at 4, notes at 5 and invitations at 3. A node keeps a new file, `generation`, beside its key.

## From ee36c88 to c5aac43

### One round trip

- **No result waits for a seal**, and two notes still prove every fork. `seal auto` now means [pins](../spec/protocol.md), and is the default. Reads in protected directories are still sealed.
- `get` of a small file takes three round trips, not seven. Nodes prefer the nearest vouchers, so an idle client near them may be asked to vouch.
- A busy node declines single requests, says why, and keeps the session. In an [overload](../docs/limits.md#overload) the backlog stays in the devices, and one device's flood slows the others much less.
- Large teams wait less, since epochs come as often as CPU allows. A killed leader is replaced sooner. A burst of saves on a slow link no longer costs a device its locks.
- Nodes and clients export the time of each stage as histograms (`forkguard_node_stage_seconds`, `forkguard_client_stage_seconds`), and count syncs and signatures. Programs have `Client.Stats`.
- `dev attack` has ten lies about pins, and `quick-*` lie in a receipt. `dev load` counts round trips, syncs and signatures, has `--far`, and generates four more kinds of traffic.

### Build machines

- `token create`, `list` and `revoke` make [tokens](../docs/tokens.md) for some of a user's own rights. With `FORKGUARD_TOKEN`, any number of jobs work from empty homes, and none enters the policy.
  `rekey` replaces the keys after a token has leaked.
- `cache create`, `cache go`, `cache serve`, `cache status` and `cache trim` give [verified caches](../docs/caches.md) to Go, Bazel, ccache and sccache.
- `rule set --scratch` frees the contents of removed files within six hours. `rule list` gains a column once a rule has it.

### Space

- `quota set`, `list` and `remove` [limit the bytes and files](../docs/space.md) of directories and users, and `du` counts them. A mount gives `EDQUOT`, and a build cache evicts to fit.
- `purge` erases a leaked file's contents from all history, snapshots, nodes and the bucket.

### Trust

- After `listener add`, every device and job [looks for forks by itself](../docs/notes.md). `listen` and `Client.Gossip` open their port for UDP too.
- **Root keys.** `serve` and `found` make a root key and a recovery key outside the home. They sign a *charter*: the nodes, the administrators' devices and the generation.
  So a stolen administrator's key can no longer take over or hide a fork. It can still destroy files, by `purge` or by retention. `forkguard root` manages them, and `root claim` appoints an administrator when none is left.
- A [note](../docs/notes.md) carries the charter, a receipt and the pins. Upgrade both ends of `listen`.
- `compare` waits while the servers answer, and warns if the note is this device's own. `status` and `web` say when no note has been compared, so that a fork would not have been seen.
- `resume` does not replay again what its home has audited. A `recover` that is cut short goes on where it stopped, and hostile servers can put off a `--timeout` only 20 times.
- `rule set` and `group remove` take away a removed reader's right to write.
- Passphrases cost four times as much to guess. Run `forkguard passphrase` to bring an older key up to that. Connections exchange keys with X25519 and ML-KEM-768.

### Servers

- **Zones.** `node init --zone`, `node zone` and `dev up --zones` spread voters and copies. With three or more, a save is confirmed only once it would survive the loss of one.
  `cluster status` and an alert say whether one can be lost. Blocks are kept in at most 192 sets of three nodes, so that three lost disks seldom lose anything.
- **History older than five minutes is kept in three copies**, or in S3, and not on every node (`warm_history`). Old states are read with no replay, and a later backup fetches only new history.
- **A node's tree need not fit its memory** (`tree_cache_bytes`), and a start reads only what changed lately.
- From 16 nodes on, a small file goes only to the voters and the nodes that keep it. Large transfers have no fixed cap. A device that works alone gets eight times its ration.
- Newcomers start sooner in a large team, and spread over all nodes. An invitation names up to 64 nodes, and so may be longer.
- A leader that is much slower than another voter hands over, and a slow node sends its clients to the others. After a failure a device dials several nodes at once.
- Collecting garbage on a full disk no longer takes the last of it.
- `node remove` first counts every block, old versions and snapshots included, on the nodes that stay. If some are lost it names their files and fails; `--accept-lost N` gives them up. Other commands can use the home meanwhile.
  `cluster status`, three metrics and three alerts say how many blocks are short of copies or lost, and `cluster lost` names the files.
- `node rebuild` makes a new cluster of the nodes that are left, or from a backup, and first shows what it will keep. Nodes of different clusters do not mix.
  One that was left behind says so, and `node rejoin` brings it back, with the small files in its log. If every voter has lost its ledger, the cluster waits for a rebuild.
  To undo a restore, put the old `data/` back and run `node rebuild --from N`.
- A node that was away fetches only the epochs that it missed, so it needs no room for a second ledger. A new one serves once it has the present state. A damaged ledger is mended from whatever can be read.
- If every node has lost some epochs, `audit` and `node backup` go on, name them and exit with 1. `resume` then needs `--accept-unaudited`.
- A node keeps within its container's memory. One silent name server stops nothing. A failed sync is not forgotten at a restart.
  A ledger in a later format is refused, and not set aside as damaged. A node whose Raft has failed exits, and `/healthz` fails while its log is stopped.
- S3: a late delete no longer removes a block that was saved again. A full MinIO is swept. Slow links and throttling are no outages. `AWS_SESSION_TOKEN` is used.
  A node refuses to start with a wrong region or a certificate that is not trusted.

### The mount

- **A mount is usable from afar.** It asks for a lease with its first read, even beside a writer, fetches trees in one piece, and remembers them across a remount. Its own changes no longer cost it its cache.
- A working directory, an `O_PATH` descriptor and an open file or directory follow another machine's rename, or fail with `ESTALE`. They never reach what took the name.
- A file keeps its inode when another machine edits it, so bind mounts and watches stay. Without a lease, `open` and `stat` take one more round trip.
- A new file whose directory another machine has removed fails at `close`. The root's times move only with its own entries.
- A lost lock fences the whole mount and the commands on its home, also in containers. The mount no longer traces programs, changes their limits or starts a shell.
- A truncation no longer erases what another machine saved after it was called, and a write at the end of a file replaces no newer version. Where both cannot be kept, `close` fails with `EIO`.
  So does a rewrite that another machine's locked one has overtaken, unless it is known to have written later.
- What is mounted on a name stays there when another machine changes that entry or a directory above it.
  If root runs the mount outside any container, on Linux 6.12 or later, so does what a container has mounted.
- A reader gets no wrong lines beside a program that appends with `RWF_APPEND`.
- An append with `RWF_APPEND`, with `O_APPEND` from `fcntl`, or of over 256 buffers can have another machine's append inside it, now for root too. Give `O_APPEND` to `open`.
- A failed `close` drops all unsaved appends to that file, and each descriptor that made them fails.
- With `--writeback`, deferred changes outlive the mount in its home, whose next use saves them. A lost lease alone fails nothing. Nothing is deferred while a lock is held.
- A large write fails with `ENOSPC` before the home's disk is full, and any number of large files can be open. A mount over its own home is refused.

### Commands

- `go run -C release .` builds static programs without `dev` and `demo`, a Debian package, a container image and checksums.
- `forkguard version` is new. `cluster status` ends each row with the node's version and free disk. A client says whether it is too old or too new.
- `put -r` and `get -r` take `--delete`, `--exclude`, `--update`, `--dry-run`, `-v` and `--json`, and find an unchanged tree so in a few round trips.
  Where servers keep one copy, `put -r` now checks only 512 small files a run for damage. It still finds every missing block.
- Every command that lists has `--json`.
- `put` saves no private key, home or node's folder, and `get` writes in none. [Copying files](../docs/files.md) has the details of this section.
- `put` saves one whole version of a file that changes, or fails for it. A file that only grows is saved as it was at one moment.
- `put -r` and `get -r` go on past an entry that fails, name it, and exit with 1, or with 4 for a lost block.
- `get` keeps holes, works on disks without modes or times, and does not let two names become one on a disk without capitals. A path that ends in a slash follows symlinks.
- `--timeout` no longer counts waits for a local disk. The cache keeps 2 GiB free, or half of a small disk.
- A shorter `retention` says what will expire.
- `join` and `approve` read whole mails: wrapped, quoted or in UTF-16. `completion powershell` is back.

### The `client` package

Every exported name is still there. `Found` writes `HOME.root-key` and `HOME.recovery-key` unless `Options.RootKeys` says otherwise.
`NodeStatus.Refilled` and `MadeUpFor` do not show that a node can be removed: call `Client.RemoveNode`.

### Formats

Apply is at version 6, ledgers and backups at 8, a device's journal at 8, notes at 4, invitations at 2 and `membership` at 3. Existing nodes are of cluster 0.
`data/head` on a node, and `certificates`, `gave-uncertified-note` and `deferred-notes` in a home's `state/`, are unused and can be deleted.
