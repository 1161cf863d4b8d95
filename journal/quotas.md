# Counting for quotas

Date: 2027-01-08. Status: current.

**The problem.** Administrators need to limit a directory or a user, exactly, with no cost where there is no quota. One change can remove or move a whole tree without looking at it.
An abandoned line (f39a399) had built quotas, with three known faults: its count could overflow, sizes were the client's word, and old versions were free.

## What was kept from it

| design | verdict |
| --- | --- |
| totals in every directory's entry | every save would hash each ancestor's entry, quota or not, and it does nothing for users. Not built |
| nodes count, and void what is over | a void update takes the device's later ones with it, and forty nodes overshoot. Not built |
| a counter for each quota in the registry, kept by apply | a refusal is an ordinary verified result. Built |

Apply cannot count a large tree when a quota is made. So the administrator lists one state, subtracts that state's counter, and signs the difference as the quota's base.
Any state gives the same difference, so nobody stops writing. That also lets a quota take a removed one's place, whatever its counter holds.

## What changed

- **Overflow.** It capped a file at 2^44 bytes, so 2^19 files still wrapped the sum. Counters now have 128 bits, for two more bytes in a record.
- **Hard links.** Each name had a share of the bytes. Shares round down, and half of a file could be linked out of a quota. Now a file counts once for each quota that has one of its names.
  That needs no record: a change to a linked file rewrites every name, so it is charged what its paths count afterwards less what they counted before.
  Two changes do not reach every name. The move of a directory with links between quotas is refused, as between rules. A name that is struck off because the others are out of the meter's reach
  at first freed no bytes, which was wrong if it was the quota's last name of that file. Now the registry is asked where the others are, and if even that costs too much the removal is refused.
- **Sizes.** Nodes compare a file's stated size with its blocks', and void the save. Counting blocks alone would have allowed a factor of about six, sampling can be tried again until it passes,
  and reading the blocks would cost 100 GB for a small edit of such a file. All three were rejected on paper. Owners are asked for sizes, which costs each one read of a header. That time was not measured.
- **Old versions** are still free. Charging them needs apply to know when each is freed, and would leave a user unable to make room for a month.
- **Jobs.** A job's stamp names a slot that others use later, so its entries also hold the device that made the token, behind a flag.

## Figures

On a shared machine with a load average of about 100 to 125 on 32 cores, so the times are rough.

    go test ./internal/core/state -run - -bench UnderQuotas -count 3 -benchtime 20000x
    go test ./client -run - -bench 'Space$' -benchtime 1x

| quotas that count a save | apply and hash, µs | witness in a tiny state, bytes |
| ---: | ---: | ---: |
| 0 | 20 to 23 | 227 |
| 1 | 27 to 33 | 250 |
| 2 | 28 to 39 | 275 |

With 100,000 empty files in 1,000 directories on three nodes in one process, in one run, `Usage` took 0.32 s, a new quota 0.31 s, and removing the tree under it 2.2 s.
`TestASaveThatNoQuotaCountsCostsNoMore` shows that other saves look at nothing more. Each counter is one more record in the registry, as each device is.

## A mistake

The count first listed 32 directories in a read. Nodes refuse more than 15 full pages, and a device repeats a refused call about the past until its context ends. So it hung, but only
with about 60 directories on one level or more, which no test had. The benchmark found it.
