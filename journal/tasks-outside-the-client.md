# Restores, purges and saving again leave the client

Date: 2027-01-10. Status: current, but [less-to-trust](less-to-trust.md) has gone further than its last estimate. **The aim of 45,000 trusted lines is missed.**

**The problem.** A client's safety rested on 57,660 lines, of which 21,320 were package `client`. The manual said 45,812.
Code that runs once a year, such as saving again after a fork, could reach every key and field of a `Client`.

## The options

The exported names of `client` had to stay, and Go lets only a type's own package give it methods.

| option | why, or why not |
| --- | --- |
| Move the main path down, and leave `client` as a shell around it. | Every method needs a wrapper, or vanishes from `go doc`. It changes no count. |
| Move `Info` and `Change` down, behind aliases. | Their private fields would become public. |
| Give the tasks plain values of their own, and an interface to the client. | Chosen. The conversions cost about 400 lines, which are counted. |

`internal/task` has that interface. A task gets verified entries and gives plain changes, and never sees a key of the device or of a zone.
The move took the count to 53,309, and `Client` from 277 methods to 266. `.ci/trusted` counts every package that `client` needs, unless it names a reason not to.

## What stands in the way

Code may leave the count only if a fault in it cannot make a plain read accept a lie, or a plain save let a secret out.

- `core` and `device` alone have 30,000 lines, and the packages below `device` and `blockrpc` have 7,000.
- Resuming, claiming office and carrying rules over have 1,900 lines. No save runs them, but they write the policy, and a rule that they drop opens every later save in its directory. So they stay, as does the rest of administration.
- Logs, differences and watching have about 1,300 lines, and could become a task. They do judge what servers say of the past.
- We guessed that much of `core` serves only nodes. Following every call from `client`'s exported names left out only 500 lines of all counted packages.
- The readers of unreleased versions of the journal are four lines, since the released versions 1, 5, 8 and 9 need the rest.

Moving all that could move would give about 51,000. To reach 45,000, features must go.

## Faults are shared, and launchers only in part

The campaign, the cluster's recorder and the tests each had a disk that loses power, and two had a way to starve a process. `lab/harm` now has those.
The campaign and the mounts' recorder already share `lab/cluster`. The cluster's recorder keeps its own launcher, because it alone runs `node run` as an operator does, in network namespaces, and cuts real packets.
