# Looking for forks by default: receipts, and no floors

Date: 2027-01-08. Status: current.

**The problem.** A fork showed only if people compared notes, or gave long-running commands their peers' addresses. Short commands and jobs never looked.
The aim: an administrator names a few listeners once, everybody reports to them, and no listener can cost a caller anything.

**What to send.**

| | grows with the team | cost to the listener | what a hostile listener can do |
| --- | --- | --- | --- |
| whole notes, as peers swap them | yes: the vector and the window | a floor, a seal, a proof and several syncs for each caller | give true heads, each of which is a floor that the caller's next result waits for |
| heads alone | no | a proof from the servers | nothing, but servers that stay silent prevent every alarm |
| **receipts** | no | a signature; a proof from the servers only if no pin settles it | nothing |

The first two were ruled out by reading the code, and not built. A receipt is what `Compare` holds against a window anyway, so the rule is the one that the model checks. It has no author,
so the listener need not know a job, and can pass one caller's receipt to another. The exchange itself is not in the model.

**Who waits.** An exchange should end in proof, an alarm or a device that waits for proof. Here that device is always the listener.

**Short commands.** One is over in less time than a handshake with a listener that is further off than the nodes, and a job learns the list only from its first answer.
Waiting a little at exit would make a dead listener cost that on each command. A detached process does not outlive a job's container. So the last receipt goes as one datagram.
It is not encrypted, and gets no answer: the alarm is then the listener's alone.

**Servers that cut the listeners off.** A listener that stopped before the fork agrees with both sides. So one that is behind says so, and passes on the last four receipts.

**Measured.** One listener, one node and all callers in one process on six cores, at a load average of 185: 3,000 different receipts were proved in 8.1 s, over 6,088 calls with a handshake each, and with no sync
(`go test ./client -run Crowds -v -reporters 3000`). That is 370 receipts and 750 calls a second. The need is 100 calls a second from devices, which the interval holds to, and a datagram from each job and command.
The team had three devices, and no run had 25,000. Proofs go three at a time, so a listener 30 ms from the nodes could get only 100 a second.

**Wrong guesses.**

- That a listener with an alarm could always tell the victim by its own receipt. It follows the history by vouching, so that receipt can be from before the fork. One run of the scenario in eighteen
  ended with only the listener alarmed; this is the cause that fits, but that run left no log. It now passes on the largest receipt that it has found on its own side, and the scenario has it read there first. If it has none, it still cannot tell a victim that has overtaken it.
- That a listener with an alarm should pass on the latest receipts too. The victim's is among them, and would stop each colleague who called next.
- That a client keeps its device. A recovery replaces it, which the race detector found.
