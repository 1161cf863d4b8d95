# A cheap exchange on a node

Date: 2027-01-10. Status: current. **The aim of half the CPU is missed.** None of it has run on separate machines.

## The problem

At the peak an operation cost the nodes 172 µs, and at a quarter of the peak 509, though they did the same for it. Three rounds of tuning had left a flat profile.

Unless a section says otherwise, a figure is one run of `dev load --quick-check` on a saved `peak` trace of 6 or 8 s with 1,000 users, on a virtual machine of 32 cores that ran nothing else.
A pair such as 8/14 is the p99 of reads and of saves, in ms. Nothing failed or was wrong in any run.

## The count

| for each operation, at five nodes | a quarter of the peak | the peak |
| --- | ---: | ---: |
| context switches | 5.0 | 0.66 |
| `read` calls, about half of which found nothing | 5.2 | 2.0 |
| `write` calls | 2.6 | 1.0 |
| allocations, and their bytes | | 40, of 12 KB |
| the kernel's part of the CPU | 49% | 37% |

By the code, a read woke two goroutines of its session's, each on a cold stack, and made three system calls. It took the frontend's mutex three times, and the history's lock about 20 times.
Its reply was copied three times: into the frame, by TLS, and by the kernel. A save took the mutex six times or more, and added a `statfs` and a check of its signature.

Two trials showed what that costs.

- **Fewer threads.** With `GOMAXPROCS` at 2 and not 5, the nodes' CPU fell from 509 to 426 µs at a quarter, and from 172 to 133 at the peak, where the p99s doubled. With 1 it fell to 279, at 47/75.
  So a quarter to a half goes on waking threads, and on caches that other cores have filled.
- **Go's monitor thread made a quarter to a third of all context switches**, counted on a crowded machine. It sleeps while the process is idle. Any system call that the scheduler is told of wakes it, and it then looks round every 20 µs.
  It shows in no profile.

## The design

- **Sockets make raw system calls** (`sys/socket`). They never block, so the scheduler need not know. That is so for every connection, on devices too.
- **Sessions' sockets leave Go's poller** for an epoll set, which is muted between a crowded node's items. Each beat takes all that has arrived, with one `read` for each socket, and then makes the item.
  Vouchers are heard at once. A beat that finds nothing is the last, so an idle node sleeps and a lone user waits for no beat. A socket that cannot be polled, as in fake time, has a goroutine wait for its next frame. All above that is the same code.
- **A few workers run all sessions** (`sys/crew`), one for each six that have something to do. The trial in which one loop served all stopped whenever a session blocked, and there are a dozen places where one can.
  None of those is marked. Instead, once a task has waited 1 ms, every waiting task gets a goroutine. So an overloaded node works as it did before. The messages to other nodes are written in the same way.
- **A read takes no mutex that epochs or vouches hold.** What a session owes is a type with its own mutex, which decides from an immutable outlook. The sequencer has the one queue, and the panel chooses vouchers. Saves still take the frontend's mutex.
  We did not expect CPU from this, since the mutex was under 1% of the profile, and saw none.

The limits on users moved into package `admit`. `Frontend` and `session` went from 240 methods to about 170.

## What each change gains

