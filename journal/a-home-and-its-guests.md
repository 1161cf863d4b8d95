# What belongs to a home, and what to a command

[Commands run inside the process that holds their home](sharing-a-home.md). An independent test found eleven ways in which that changed what they did, three of which lost data. They had three causes.

**One struct held both the home's state and a command's.** A host copied what it thought a guest needed, and the guest's flags overwrote part of that. Now `homeState` is shared by pointer, and no flag is parsed into it. It is embedded in `app`, so the commands read it as before.

**A host ran the guest's preamble again.** Each input or decision had its own way across: standard input, JSON in standard input, or a hidden flag. Now `findOnce` keeps answers by their question, and they travel in the request.
Fetching them on demand would save sending a large roster again to a host that declines, but needs new messages. Such a host holds the home only briefly.

**A guest's life was tied to its host's.** These were weighed for a `put` of a stream whose host is stopped. Only the last was built.

| option | |
| --- | --- |
| Always keep the stream on disk until it ends | A dump then needs its size in the home, even beside a mount. |
| Move the upload to the next host | The client cannot go on with another process's half of a file. |
| The process stays until the `put` ends | It can deadlock, and it exits late. |

The deadlock is `timeout 5 forkguard watch / | forkguard put - /log`: `timeout` keeps the pipe open until `watch` exits, which waits for `put`. So a command that prints to a pipe takes no unfinished stream, which goes to disk meanwhile. Servers and mounts print at most an address, and take them.
A process that is leaving goes on taking short commands, since the stream may be waiting for one, but only the guests from before hold it in service.

**What is left.** A command that runs in a process that is killed fails, unless it is one that stays. A `mount --at` cannot move, so it ends with its host and keeps a mount from its home. Nothing can work on the home of a suspended process.

`TestAllAgainAsGuests` runs the command line's tests again, with a host of another folder, umask, zone and timeout for each command.

## Cost

As a guest of `cache serve`, `cat` of a small file took 21 to 24 ms, and 18 to 20 at `250a4590`. For 100 MiB it took 451 to 470 ms, and before 432 to 488. Those are three alternating runs with one node on loopback, on a shared machine.
