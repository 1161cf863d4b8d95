# Two kinds of token, and a head in each

Date: 2027-01-08. Status: current. [Countersigning jobs](countersigning-jobs.md) has the stronger kind.

## The problem

Every token demanded countersignatures unless its maker waived them. So in a team with no device that stays connected, the first job waited for 30 s and failed.
But a job that waits for nobody can be given a branch of its own, and its note may then need a server to prove that.

## Options

These were weighed on paper.

| default | what goes wrong |
| --- | --- |
| Always countersigned. | The above. |
| Never. | A company that could have P5 for its jobs must remember a flag for each token. |
| The job asks, and gives up if nobody answers. | The servers choose: they fork it, and say that nobody is connected. |
| The job looks at its policy. | Naming a second listener would change what tokens in use demand. And servers that fork a job before that amendment get the weaker kind. |
| **The maker looks at hers, and signs the kind into the token.** | Chosen. Tokens from before the listeners stay weak until they end. |

The maker first makes a fresh read. To hide the listeners from her is then a fork, and the token's update names a head of that branch, so it exists on no other.

An unattended job now seals before it succeeds. The model shows that this does not make its note prove a fork. It does have the job accept the head of its last receipt, and keeps its branch from being merged.
It costs a job that only reads one slot, one structure and a round trip. Commands that ran in another's process had waited for nothing, and now wait too.

## Nobody gets the weaker kind unasked

Added 2027-01-10. The maker's policy chose the unattended kind whenever listeners were lacking, as in every new file system. So by default, hostile servers could discard a job that exited with 0.
No job can prevent that alone: if it hears from nobody, a copy of the servers sends it the same bytes as the original would.

| option | why not, or why |
| --- | --- |
| Always countersigned. | The first job of a small team waits 30 s and fails, after it has saved. |
| The maker's device countersigns. | It has exited when the job starts, and one user is too few. |
| `dev up` runs two listeners. | It mends no real cluster, and gives every test two vouchers that stay connected. |
| Refuse, and name the kinds. | Safe, but the manual's first example of a cache, on `dev up`, would need a flag, as would each call in every script. |
| **The same, with a setting that makes the choice once for a home.** | Chosen. It is the whole upgrade step. `dev up` sets it where the servers are the user's own processes and have no adversary. |

## A head in the token

A job started from the genesis, as a newcomer does. So servers could show it any state since the token's policy, and it had a right to all kept history.

| design | why not |
| --- | --- |
| Start from the genesis, and then ask for a proof of the token's head. | Nodes must still let it replay everything, and a kill between the two steps needs a mark on disk. |
| Make the head a floor. | The same, and a floor takes a seal. |
| Put the vector and the tally into the token. | They grow with the team. |
| **Start from the maker's checkpoint, and demand a tally in the first reply.** | Chosen. A token for one directory has about 1,900 characters. |

Nodes now show a job no earlier epoch. There were five ways to one: a hello that claims an old head, records, excerpts, a trace (which holds its epoch's other updates), and signing an old counter of a slot to be shown its rival.
Later epochs cannot be withheld, since a job must replay them when nobody vouches. So the zone stays the only hard boundary for secrets.

Jobs make no spot checks. Each device takes its share from the number of busy devices in the tally, and 10,000 jobs beside two listeners would each have checked everything.

## Slots

Any job could sign in any slot, and so take another's locks. Nodes now decline that for 3 s after the tenant's last structure, and a node that has just started reads the tenant from the state.

A false offer left a job's structure pending for ever. Signing it again is not safe, since the liar may hold back the structure that it follows. A proof with each offer would cost every job a witness.
So after three refusals in a row, the job reports the outcome as unknown and takes another slot.

## What the tests found

- A cluster with the adversary in front admitted no job at all, since the proxy dropped the credential. It now treats a job as it does the token's maker.
- Nodes asked jobs to confirm the time, though their word does not count.
- `recover --save-again` took every version of a job's for a later one, and saved the author's own beside it.
- The campaign's four `jobs-` faults struck 15 times with seed 1, and nothing failed.
- The recorder's profile `jobs` ran three times with seed 1, for 3 minutes each, and never got a wrong answer. The first run broke `no-crash` and `device-progress`: a paused worker got a SIGHUP just as the shell that had started the run ended.
  The second broke `no-failed-call`, as the people were stopped before the last job was countersigned, and `decided`, as nothing ever settled a killed job's updates. The recorder now stops jobs first, and finishes killed ones. The third run held.
