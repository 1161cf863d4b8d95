# A policy of 25,000 devices

Date: 2027-01-08. Status: current.

Each amendment copied the policy and made four maps of it, on every node and device. Each device then wrote it all to disk again.
A newcomer checked a signature for every amendment, and its node encoded them all twice. Eight nodes served all newcomers, since an invitation named no more.

## The rival that was not built

The policy could be a Merkle tree, of which a device fetches only the parts that it needs. That alone would stop a newcomer's bytes from growing with the team.
But a device would then believe a policy on vouchers' word, where it now follows administrators' signatures, and notes and recovery need all of it with no server.
The target could be met without that. **So a newcomer or a job still fetches all amendments: 3 to 7 MB by our count.**

## An amendment

Policies share their lists. An enrolment writes into spare room at the end of the arrays, which the first successor claims. One index of names and keys serves all policies that
have grown from one; it only suggests ids, so branches cannot mislead each other. Signing and applying an enrolment takes 48 µs and 3.5 KB.
A device's journal holds the amendments since its policy's file, until they are a sixteenth of that.

A profile showed copies all the same: a node applies an epoch again for its witness, and found the room taken. A policy now remembers its successor, weakly.

Revoking a device or changing a user still copies that one list, about 2 MB. Paged lists would spare that, but over 400 lines index these.
The administrator's own client still copies the policy to draft an amendment.

## The signatures

An amendment names the hash of the one before, so a signature covers all earlier bodies.

- Checking none, since an invitation or a token names the policy's hash, would let whoever invites forge a policy under the true id.
- Checking only the last would let a thief sign on top of words that he has put into an honest administrator's mouth.
- **Checking each signer's last** loses nothing. An honest key signs only on top of a chain that it has accepted, and a stolen one could have signed its earlier amendments anyway.

`model/amendments_test.go` searches that, and finds the forgery against the second rule. It was written after the code.
Servers can now spoil a signature that nobody checks. So a device makes an earlier policy by its hash, or its evidence could be made useless.
Amendments without a charter in force, and those that bring one, are always checked, since notes carry them by themselves.

## A first read

`BenchmarkFirstRead` in `client`: 25,000 devices, one node in the same process, ten newcomers and ten jobs, from opening the home to the file's bytes.
One run each, at a load average of 95 to 130 on 32 cores. Milliseconds: the median, the worst, and the CPU of both sides.

| amendments | | newcomer | job |
| ---: | --- | ---: | ---: |
| 2,500 | before | 282 / 317 / 202 | 246 / 306 / 199 |
| 2,500 | now | 83 / 100 / 80 | 90 / 303 / 87 |
| 25,000 | now | 187 / 223 / 273 | 181 / 215 / 245 |

That is on loopback. At 1 Gbit/s the bytes would add up to 60 ms, and from afar the target is out of reach.

## Spreading

An invitation or a token now names up to 64 nodes. A node could have sent newcomers elsewhere instead, but then a server would choose which addresses a device dials.
