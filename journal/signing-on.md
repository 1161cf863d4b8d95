# Signing on

4,000 fingerprints had to be confirmed by hand, and every pipeline stored a token. The service that ends both is an administrator that believes a provider, so the design is a list of who could become whom.
It uses only the public `client`, to which it adds one flag of a token.

## The choices

**The service is known by its key.** With a URL and a certificate authority, whoever can get a certificate for the name gives newcomers a file system of his own. Putting the file system's id in the URL
still lets him hand out an old invitation. So the address is `KEY@HOST:PORT`, like a node's, and is trusted as an invitation is. It costs a proxy that ends TLS, and saves a certificate.

**No device code.** In that flow the attacker starts a sign-on for his own key, and the victim only approves a link. With a redirect to loopback, the code arrives on the victim's machine.
Pasting the final URL into a terminal would serve machines with no browser, but teaches people to pass it on. `ssh -L` does the same job.

**The service redeems the code.** It never takes a person's identity token from a caller, so one from a log or another application is worth nothing. The nonce is the hash of a purpose: this request's fingerprint, or this device's revocation.

**The browser passes twice.** A request holds the user's name, which only a sign-on tells, and the nonce must hold the request. Guessing the name from `$USER` leaves a useless home when it is wrong,
and renaming a home needs a new call in `client`. So the first pass learns the name, and its answer sends the browser to the second.

**The redirect names the service's key.** The first draft had one redirect for all. A false service could then send the browser to the true provider with its own nonce, be handed the code by `login`, and enrol its device at the true service.
Now that code arrives at a path that `login` does not expect.

**A group says who may sign on.** A leaver and a person who has revoked her only laptop both have no device. A record of the service's own revocations seemed to tell them apart, but `revoke bob` after such a revocation
changes no device. It does end all groups, in the same signed step. So membership of `signon` is the mark, and `group add` is how an administrator lets an older user in.

**Accounts are bound both ways, in the file system.** By name alone, the next holder of an address becomes the last. By subject alone, a leaver's account becomes whoever gets his name.
The record is in a private directory, so it outlasts the service's disk. A protected one would have ended leases on the root, and stops only servers and two users who also control an account with the right address.

**Jobs share tokens.** A user can have 1,024, and there may be 10,000 jobs at once. A rule's token is handed out for a quarter of its time, so each rule has about five.

**A lent token has only the zones that it names.** Whoever makes a private directory gives its keys to every token that covers it, so no check by the service can be in time.
The limit has to be in the signed grant, where that administrator's client finds it: `NoInnerZones`. Apply honours it too, since a job with no keys could still remove entries.

| which inner zones such a token gets | why not |
| --- | --- |
| those that are older than the token | a rule's readers can be narrowed later, and the service must still look for private ones at each trade |
| those that everyone reads | `everyone` can become a group that holds everyone. No reader is lost, so no key is replaced, and the token keeps it |
| none, unless its paths name them | chosen: it depends on no readers, groups or dates, and the service's search is gone |

Apply does not check which keys an administrator wraps to a token. A refused update is shown whole, so the refusal would come after the leak.

**`user sync` changes only the groups that it is given.** Taking all that the file names would miss a group whose last member has left, and would let anybody who can make a group in the directory join one of that name here.
Its limit is ten people and not a share, since 5% of 4,000 would pass a file that has lost 200 rows.

## What was wrong

- The age of a session seemed a standard thing to demand. The first real provider, glewlwyd 2.7, sends an `auth_time` of 0 in the code flow. Hence `old-sessions`.
- A crash between enrolling a newcomer and adding her to the group seemed to fail safely. An independent review saw that `user sync` would then never revoke her. A file now names her until both steps are done.
- The same review kept three leavers in: one whose user has a capital, one in a second column of status, and one under a heading where "true" means gone. It no longer guesses what a yes means.
- One service served both people and jobs, and refused a trade while a private directory lay inside the rule's paths. An independent test made one after the trade, and the running token was given its keys,
  since its maker was an administrator. Jobs now have a service of their own, whose user is none, and that check is gone.
- That was not enough where the service's user was named as a reader of the later directory, which took the flag above.
- Listing the routes to a key for that fix found one more, for every confined token. If its directory lost its rule and was then made private with files in it, the token was given the key that those files had: the root's.
  A comment said that it must have had that key before. `needsFormerKey` now asks.

## Speed

`bench/signon.sh`: 4,000 people, with three nodes and glewlwyd on the same 32 cores, and curl for a browser. The host took 21 s of CPU away in run 1 and 158 s in run 2, so these are only rough.
A third run lost 1,247 s, and timed out while it was setting up.

| | run 1 | run 2 |
| --- | ---: | ---: |
| `login`, five first devices | 229 to 243 ms | 251 to 274 ms |
| `login --revoke` | 2.5 s | 2.5 s |
| `token trade`, five times | 34 to 38 ms | 51 to 97 ms |
| `user sync`, with nothing to do | 98 ms | 165 ms |
| `user sync`, 8,000 memberships in 20 groups | 5.1 s | 19 s |
| `user sync`, five leavers | 13.6 s | 24 s |

## What stands in the way

- Leavers are revoked one after another, and each waits two seconds for the old keys to lapse. Hundreds at once need a call in `client` that revokes many users in one step.
- Only glewlwyd has been tried. The examples for GitHub Actions, GitLab and Kubernetes have never run there.
- Another account on the person's machine can listen on the port first, and catch the code of a link that it has sent her.
- A stranger's request can make the service call its provider once. Nothing limits their rate.
