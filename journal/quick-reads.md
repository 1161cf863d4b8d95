# Reads that wait for no vouch

Status: replaced by [pins](pins.md).

## The problem

At first every read was answered at a vouched head that held its ticket. So it
waited for the followers to replay that epoch, and then the client checked
three signatures: two vouches and the node's. At 46 µs each those were 29% of
the clients' CPU, and most users are too quiet to share them between reads.

## Options

1. **Check signatures in a batch.** Three in a batch take 132 µs against 140
   singly, and two take longer than singly. Expanded keys save 11%.
2. **Pending epochs as first designed:** answer from the last vouched head, and
   have each later header list the paths that it wrote. That takes away the wait
   but not the signatures, since the vouched head is new to nearly every read.
   It also needs a rule for each way that a write can meet a read (a renamed
   ancestor, an absent name, a listing). Not built.
3. **Answer from the head that the client has already accepted**, and show with
   a second, short proof that the newest tree has the same subtree on that path.
   The tree is its own list of what was written, so there are no rules to get
   wrong: equal hashes mean equal answers. No vouch is checked at all.

The third is safe because the answer itself is as verified as before. Only its
freshness rests on an unvouched header, and the client holds the servers to that
header for ever. A false one cannot pass any replay, so the next seal, at most
two seconds later, fails. That is a fork, which hostile servers could make
anyway. A read whose path has changed falls back on the vouched head, and then
on waiting.

## Figures

One machine of 32 cores, 5 nodes, 1,000 users, 200,000 files, the peak for 12 s;
three runs each, in turn. "Waiting" is commit 9fac422. "Quick" is d94467c, which
also lets a busy device's reads share a structure.

| | waiting | quick |
| --- | --- | --- |
| read median | 19, 25, 34 ms | 11, 12, 13 ms |
| read p99 | 81, 97, 235 ms | 50, 72, 78 ms |
| save median | 19, 25, 33 ms | 14, 16, 17 ms |
| client CPU an operation | 219-225 µs | 177-178 µs |
| server CPU an operation | 188-204 µs | 213-220 µs |
| bytes an operation | 2.6-2.7 KB | 3.3-3.4 KB |

Quick reads stay. They cost 0.7 KB and some server CPU, which 40 servers have
to spare, and saves gain too because the followers have less to compete with.

With the clients 20 ms away, at a quarter of the peak on 100,000 files, the gain
is larger, because a vouch costs a second round trip. The median of three runs in
turn, with the worst in brackets:

| | waiting | quick |
| --- | --- | --- |
| read median | 60 (61) ms | 26 (26) ms |
| read p99 | 79 (80) ms | 53 (64) ms |
| save median | 60 (61) ms | 56 (58) ms |

Saves must still wait for vouches, but took nearly three round trips, not two.
Letting more replies be on their way to a distant follower (2b6ceb6) brought
that to 47 (48) ms.

## The one signature that had to come back

At first the node's signature of the unvouched head was checked only when a note
or evidence needed it. The campaign showed the price, in one attack of 1,000. A
node signed falsely and gave a stale answer. The victim raised its alarm, but its
note could not carry that head, so a colleague who compared it was told "unproven"
and went on working: a fork that one exchange did not show. So the signature is
checked before the read returns, which costs 46 µs for each new head. The figures
above are from before that.

## Wrong guesses

- That signatures were most of the cost. Removing them took a fifth off the
  client, and the second proof gave half of that back on the servers. What is
  left is flat: see one-machine-ceiling.md.
- That a new quick read's ticket is always beyond the last unvouched head. A
  reply holds a bounded number of listings, so the next reply can need an epoch
  that the client has been led past. Honest nodes then failed verification. The
  simulator and a load of 1.5 million files found it within minutes of each other.
