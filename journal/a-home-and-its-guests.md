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

The deadlock is `timeout 5 forkguard watch / | forkguard put - /log`: `timeout` keeps the pipe open until `watch` exits, which waits for `put`. So a host takes no unfinished stream from the pipe to which it prints; that goes to disk meanwhile. A longer pipeline cannot be seen. There a leaving host that prints to a pipe gives up on a stream that is silent for `--timeout`.
A process that is leaving goes on taking short commands, since the stream may be waiting for one. Once the guests from before have ended, it takes only those that a blocked reader may have started.

## What failed

An independent test of the first version found five regressions, and three gaps.

| what it did | what that broke | now |
| --- | --- | --- |
| waited for every guest | `cat \| less` kept a stopped mount from being started again | a guest that only prints starts again elsewhere, and compares a hash in place of printing twice |
| a stopped mount always stayed | it kept its programs' locks, and commands waited for its dead queue | such a mount ends its guests, as a save under its locks must fail anyway |
| a host on any pipe took no stream | a dump filled the home's disk | only the very same pipe counts |
| gave way only to a mount of its own group | a `watch` kept a mount out | the group matters only to commands that make files |
| waited to write to a guest that it had sent on | a suspended `watch` stalled the gateway | it hangs up after a second |
| sent the staying guests on before late ones had ended | the gateway had no host meanwhile | it waits for both first |

Processes of two releases also misread each other's requests. Each side now gives its protocol, and a mismatch runs nothing and says so.

**What is left.** A command that runs in a process that is killed fails, unless it stays or only prints. A `put` of a stream keeps a mount from its home until it ends. A `mount --at` cannot move, so it ends with its host and keeps a mount from its home. Nothing can work on the home of a suspended process.

`as_guests_test.go` runs the command line's tests again, with a host of another folder, umask, zone and timeout for each command. It showed that a guest missed the client's warnings and the reason for a root key, and wrote its output in pieces. CI does not run it yet, nor `internal/lab/promises/record-*.sh`, since none is known to be steady on a slow machine.

## Cost

As a guest of `cache serve`, `cat` of a small file took 21 to 24 ms, and 18 to 20 at `250a4590`. For 100 MiB it took 451 to 470 ms, and before 432 to 488. Those are three alternating runs with one node on loopback, on a shared machine.
