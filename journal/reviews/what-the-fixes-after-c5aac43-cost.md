# What the fixes after c5aac43 cost

Date: 2027-01-09. Status: current.

Several fixes lie on the path of every read or save: apply looks at the barred roots, each `Info` has its tags, admission reads the deadline, a journal record is longer,
and the mount keeps more for each lookup and write. They were timed together, and not one by one.

c5aac43 and dd3982f took turns, four times, on a 32-core AMD EPYC that ran nothing else. Each cell has all four runs.

    forkguard dev load --generate peak --scale 0.25 --duration 10s --users 200 --files 20000 --max-gb 0.3 --quick-check --seed 9601

For the mount, on three local nodes, `tar -x` wrote Go's `src/net` and `src/crypto` (1,719 entries) and `sync` followed. `tar -c` then read them.

| | c5aac43 | dd3982f |
| --- | --- | --- |
| read, median (ms) | 4.12, 3.79, 3.79, 3.91 | 3.90, 3.90, 3.81, 3.83 |
| read, p99 | 9.42, 7.46, 7.54, 9.00 | 7.61, 7.68, 7.66, 7.63 |
| save, median | 8.21, 7.58, 7.36, 7.58 | 7.68, 7.74, 7.30, 7.37 |
| save, p99 | 15.0, 13.2, 12.4, 15.0 | 12.5, 12.6, 12.2, 12.3 |
| mount, write (s) | 10.4, 10.6, 9.4, 10.6 | 10.8, 11.2, 11.0, 11.6 |
| mount, read | 0.90, 0.97, 0.94, 0.94 | 1.04, 1.12, 1.09, 1.02 |
| `--writeback --stale 1s`, write | 2.45, 2.38, 2.16, 2.34 | 2.44, 2.37, 2.21, 2.54 |
| `--writeback --stale 1s`, read | 1.03, 1.02, 0.97, 1.00 | 0.92, 0.93, 0.92, 1.05 |

The default mount writes about 5% slower and reads about 14% slower. The other ranges overlap.

## With trails and the encrypted write-back log

The same, with 64c7125 in place of dd3982f. Its third run waited for the host's CPUs.

| | c5aac43 | 64c7125 |
| --- | --- | --- |
| read, median (ms) | 3.77, 3.69, 3.71, 3.81 | 3.73, 3.71, 4.21, 3.73 |
| read, p99 | 8.82, 7.12, 7.39, 7.56 | 7.57, 7.10, 8.97, 7.56 |
| save, median | 7.32, 7.04, 7.17, 7.41 | 7.23, 7.14, 8.24, 7.14 |
| save, p99 | 14.8, 12.1, 12.7, 12.4 | 12.1, 11.7, 15.7, 12.0 |
| mount, write (s) | 11.4, 10.0, 10.6, 10.9 | 11.2, 10.7, 11.8, 10.7 |
| mount, read | 0.93, 0.82, 1.00, 0.91 | 0.89, 0.91, 0.95, 0.96 |
| `--writeback --stale 1s`, write | 2.85, 2.43, 2.46, 2.63 | 2.33, 2.41, 2.94, 2.73 |
| `--writeback --stale 1s`, read | 1.00, 0.89, 0.90, 0.96 | 0.85, 0.90, 0.98, 1.02 |

All ranges overlap. With S3, a small block now costs three `HEAD` requests beside its two writes: one for a tombstone, and one by each other owner before it drops its copy.
`TestOneOwnerUploadsEachSmallBlockToS3` and `TestAReplayUploadsNothingToS3AgainAndHoldsUpNothing` therefore count those apart, and keep their limits on all other requests.

## With the fixes after 939509c

The same, with ca48e48. The first pair waited for the host's CPUs.

| | c5aac43 | ca48e48 |
| --- | --- | --- |
| read, median (ms) | 4.44, 3.83, 3.64, 3.71 | 4.05, 3.84, 3.67, 3.92 |
| read, p99 | 9.83, 7.53, 7.32, 7.35 | 8.46, 7.66, 7.37, 7.86 |
| save, median | 8.89, 7.75, 6.92, 7.21 | 7.98, 7.43, 7.00, 7.63 |
| save, p99 | 16.0, 13.4, 11.8, 12.0 | 14.0, 12.8, 11.8, 13.4 |
| mount, write (s) | 12.1, 10.5, 11.3, 11.2 | 13.6, 11.0, 10.7, 12.5 |
| mount, read | 0.99, 0.94, 0.98, 1.04 | 1.16, 1.03, 1.05, 1.16 |
| `--writeback --stale 1s`, write | 2.89, 2.39, 2.74, 3.10 | 3.07, 2.52, 2.99, 2.71 |
| `--writeback --stale 1s`, read | 1.03, 0.98, 0.99, 1.16 | 1.17, 0.98, 1.08, 1.10 |

All ranges overlap, but the default mount read more slowly in every pair, by 8 to 17%.

**Not measured:** `--stale` from afar where a writer keeps it from a lease. Each file then costs a round trip that it did not before, which is likely the largest cost of all.
