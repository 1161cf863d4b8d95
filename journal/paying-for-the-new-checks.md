# Paying for the new checks

2027-01-05

**The problem.** With spot checks, leases and AES-SIV, the read p99 at the peak on one machine rose from 15-20 ms to 35-47 ms, while the clients' CPU rose
only from 205 to 220 µs an operation. The load tool gives the clients 18 cores, and one tenth of a second in twenty is a burst at 1.5 times the rate. At 205 µs a burst
needs 19 cores. So the p99 is probably the queue of a burst, and every microsecond lengthens it.

**Taking things away**, one run each, on a shared 32-core machine:

| | read p99, ms | client CPU, µs |
| --- | ---: | ---: |
| `0cdb90b`, twice (the second with a profile) | 14, 19 | 205, 210 |
| everything, with a profile | 28 | 226 |
| no spot checks | 18 | 215 |
| no leases | 21 | 221 |
| neither | 25 | 216 |

The p99s are too noisy to rank, and no one feature explains them. The profiles were clearer. For each operation, spot checks took 9 µs, opening
names 5 µs more than before, and counting reads to choose leases 2 µs. Nodes took no more than before, so the limits on users were a wrong guess. So was garbage
collection in the load process, which no profile showed.

**Names.** Tink's AES-SIV expands the AES key and allocates 1,104 bytes for each message. Commit `bbe6023` opened names by RFC 5297's steps, on Tink's
CMAC and one cached AES key: 311 ns against 1,690, and 4.8 µs an operation against 8.1 with the check of the tag. We removed it again. It was 50 lines of
cryptography of our own, for one per cent of an operation's cost.
Weighed on paper: a cache of opened names helps only the ten busiest clients; and leaving out SIV's own check, since the name's tag is checked anyway, removes a check.

**Spot checks** stay as many. Each now waits up to 300 ms for a moment in which a goroutine that yields runs again at once, so that it falls outside a burst. This was not measured by itself.

**Counting reads** goes from the deepest directory up, and stops at the first that others have changed: 1.6 µs against 2.2.

**Listing ahead is rationed.** With 1,000 clients starting together on a tree that all read, the p99 was 1.9 s. Each read under a lease now earns 32 entries, and nothing is listed ahead
in debt. The p99 was then 621 ms and 56 ms, on machines that were not equally busy. It is 11 ms without leases, so the start and each recall remain a burst.

**A false lead.** A save in a toolchain with 200 holders took 460 ms. A trace showed 199 releases within 30 ms, and one holder whose socket the benchmark itself had closed. It does show that a
holder without a connection learns of a recall only when it next renews. With a dead holder a save takes about 2.3 s and not 2.2. By the code, the writer's clock starts only when its first attempt is answered, after
100 ms, and it then tries every 100 ms.

**Not done.** Signing a read takes 15 µs, which is all that we have lost, and nobody checks that signature. It stays because the README says that every operation is signed.
[docs/benchmarks.md](runs-before-pins.md#with-leases-and-spot-checks) has the results.
