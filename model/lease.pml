/*
 * Reads from the cache. Bob takes, renews and releases a lease on one directory, and
 * updates it. So may another user, and a copy of Bob's home. The servers may fork at
 * any moment, and Bob stays on the first branch.
 *
 * The claims, for a read from the cache:
 *   - if it misses what a finished operation has shown, then both devices have heads beyond the fork;
 *   - if it misses that, or shows what the other branch lacks, then Bob already has a receipt
 *     from beyond the fork, so that by the model of pins one exchange of notes shows it;
 *   - it misses nothing that was finished by a colleague whose note Bob has compared;
 *   - it is under no lease from before a change of keys that has been reported.
 *
 * Time is taken from clock.pml: a hold can be broken at any moment, but nothing
 * finishes after that until the term of its last renewal is over. Bob's structures
 * are numbered, and their terms end in that order.
 */

#ifndef STRUCTURES
#define STRUCTURES 3
#endif

/* The rules. Setting one to 0 switches it off. */
#ifndef LOST /* A renewal of a hold that has been broken is Lost. */
#define LOST 1
#endif
#ifndef DECLINED /* A renewal that is declined starts no term. */
#define DECLINED 1
#endif
#ifndef STOP_FIRST /* A holder stops serving before it signs the release. */
#define STOP_FIRST 1
#endif
#ifndef RECHECK /* What an earlier lease cached is not served until a witness has confirmed it. */
#define RECHECK 1
#endif
#ifndef PENDING /* Nothing is served that a pending update of the holder's may change. */
#define PENDING 1
#endif
#ifndef FOLLOW /* The holder makes its own updates on the cache. */
#define FOLLOW 1
#endif
#ifndef INCARNATIONS /* A lease yields only to its own incarnation, and not to its whole device. */
#define INCARNATIONS 1
#endif
#ifndef UNKNOWN /* An outcome that cannot be learned ends all leases. */
#define UNKNOWN 1
#endif
#ifndef GRANT_PINNED /* A term starts only once its grant has a receipt. */
#define GRANT_PINNED 1
#endif
#ifndef SAVE_PINNED /* The holder's update is served only once its result has one. */
#define SAVE_PINNED 1
#endif
#ifndef FILL_PINNED /* Only a witness that has one fills the cache. */
#define FILL_PINNED 1
#endif
#ifndef FLOORS /* It waits for floors. */
#define FLOORS 1
#endif
#ifndef SECRECY /* A change of keys or of protection ends all leases. */
#define SECRECY 1
#endif

/* Setting one of these to 0 leaves that part out, which makes the search smaller. */
#ifndef FORKS
#define FORKS 1
#endif
#ifndef COPIES
#define COPIES 1
#endif
#ifndef NEW_KEYS
#define NEW_KEYS 1
#endif

/* The updates, as bits of a set. */
#define OTHERS 1
#define BOBS 2
#define COPYS 4

mtype = { none, take, renew, release, update, unordered, ok, declined, lost, dropped };

typedef Branch {
	byte files;
	byte renewed; /* 0 if there is no lease */
	byte forced;
	byte finished /* the updates that finished operations of others have shown */
}
Branch branch[2];
bit forked;

/* Of the first branch alone. */
bit apart;             /* it has an epoch that the second lacks */
bit rekeyed, reported;
byte rekeyedAfter;     /* how many structures Bob had signed by then */
mtype outcome = unordered; /* of Bob's pending structure */
bit overtaken;         /* the copy has used a later counter */

/* The second branch can take one structure of Bob's, whose view is from before the fork. */
mtype portable = none;
byte portableNumber;

typedef Head {
	byte files;
	bit apart, rekeyed
}
Head head;
Head reply; /* it may be delivered long after it was made */
mtype replyOutcome = unordered;
bit replying;

/* Bob. */
mtype pending = none;
byte signs, expired;
byte term; /* the renewal that he relies on, or 0 if he has no lease */
bit leaseRekeyed, current;
byte cache;
bit pinnedApart; /* his receipt is beyond the fork */
byte floor; /* what the author of a note from the second branch had finished */

#define higher(a, b) (a > b -> a : b)

inline breakLease(b) {
	branch[b].forced = higher(branch[b].forced, branch[b].renewed);
	branch[b].renewed = 0
}

/* This is Epoch.outcome. */
inline apply(b, kind, number, result) {
	result = ok;
	if
	:: kind == take || kind == renew && (branch[b].renewed > 0 || !LOST) ->
		branch[b].renewed = number
	:: kind == renew && branch[b].renewed == 0 && LOST ->
		result = lost
	:: kind == renew ->
		result = declined
	:: kind == take ->
		result = declined;
		branch[b].renewed = 0 /* it keeps nothing */
	:: kind == release ->
		branch[b].renewed = 0
	:: kind == update ->
		branch[b].files = branch[b].files | BOBS
	fi;
	printf("branch %d orders Bob's %e: %e\n", b, kind, result)
}

inline fork() {
	printf("the servers fork\n");
	forked = 1;
	branch[1].files = branch[0].files;
	branch[1].renewed = branch[0].renewed;
	branch[1].forced = branch[0].forced;
	portable = (outcome == unordered -> pending : none);
	portableNumber = (portable != none -> signs : 0)
}

inline newEpoch(b) {
	apart = apart || forked && b == 0
}

inline write(b, who) {
	printf("branch %d orders update %d, which breaks any lease in its way\n", b, who);
	if
	:: who != COPYS || INCARNATIONS -> breakLease(b)
	:: else
	fi;
	branch[b].files = branch[b].files | who;
	newEpoch(b)
}

inline copyWrites() {
	write(0, COPYS);
	overtaken = pending != none;
	outcome = (overtaken && outcome == unordered -> dropped : outcome)
}

#define canFinish(b) (branch[b].forced <= expired && branch[b].finished != branch[b].files)

inline finish(b) {
	printf("an operation finishes on branch %d, and shows updates %d\n", b, branch[b].files);
	branch[b].finished = branch[b].files
}

inline sign(kind) {
	printf("Bob signs his %e\n", kind);
	signs++;
	pending = kind;
	if
	:: forked && !head.apart && portable == none ->
		portable = kind;
		portableNumber = signs
	:: skip
	fi
}

inline endLease() {
	term = 0;
	current = current && !RECHECK
}

inline settle() {
	pending = none;
	outcome = unordered;
	overtaken = 0
}

#define hasReceipt (pending == update -> SAVE_PINNED : GRANT_PINNED && pending != release)

/* This is Device.renew, and Device.follow. */
inline conclude(result) {
	printf("Bob learns that his %e was %e\n", pending, result);
	pinnedApart = pinnedApart || head.apart && result == ok && hasReceipt;
	if
	:: pending == take && result == ok || pending == renew && term > 0 && (result == ok || result == declined && !DECLINED) ->
		term = signs
	:: result == lost || pending == release ->
		endLease()
	:: pending == update && result == ok && FOLLOW ->
		cache = cache | BOBS
	:: else
	fi;
	settle()
}

inline makeReply() {
	replying = 1;
	reply.files = branch[0].files;
	reply.apart = apart;
	reply.rekeyed = rekeyed;
	if
	:: replyOutcome = outcome
	:: replyOutcome = unordered
	fi
}

inline acceptReply() {
	printf("Bob accepts a head with updates %d\n", reply.files);
	head.files = reply.files;
	head.apart = reply.apart;
	head.rekeyed = reply.rekeyed;
	if
	:: replyOutcome != unordered ->
		conclude(replyOutcome)
	:: replyOutcome != unordered && overtaken ->
		printf("the outcome of his %e is unknown\n", pending);
		settle();
		if
		:: UNKNOWN -> endLease()
		:: else
		fi
	:: else
	fi;
	if
	:: SECRECY && leaseRekeyed != head.rekeyed -> endLease()
	:: else
	fi;
	replying = 0;
	replyOutcome = unordered;
	reply.files = 0;
	reply.apart = 0;
	reply.rekeyed = 0
}

#define serving (term > expired)
#define mayAnswer (serving && current && (pending != update || !PENDING) && (floor == 0 || !FLOORS))
#define misses(updates) ((updates & ~cache) != 0)
#define oneSided (misses(branch[1].finished) || forked && (cache & ~branch[1].files) != 0)

inline readCache() {
	printf("Bob reads updates %d from his cache\n", cache);
	if
	:: misses(branch[0].finished) || misses(branch[1].finished) && !head.apart ->
		printf("violation: a stale read leaves the devices on one history\n");
		assert(false)
	:: oneSided && !pinnedApart ->
		printf("violation: a read from one side of a fork has no receipt from there\n");
		assert(false)
	:: misses(floor) ->
		printf("violation: a read misses what a note has shown\n");
		assert(false)
	:: reported && !leaseRekeyed ->
		printf("violation: a lease outlives its keys\n");
		assert(false)
	:: misses(branch[1].finished) ->
		printf("witness: a stale read on a fork\n")
	:: misses(branch[0].files) ->
		printf("witness: a read misses an update that cannot finish yet\n")
	:: branch[0].finished == (OTHERS | BOBS | COPYS) ->
		printf("witness: a read shows the updates of all three\n")
	:: reported ->
		printf("witness: a read under a lease with the new keys\n")
	:: else
	fi
}

#define canSign (pending == none && signs < STRUCTURES)
#define lacks(b, who) ((branch[b].files & who) == 0)

active proctype world() {
	mtype ignored;
	do
	:: atomic { canSign && term == 0 -> leaseRekeyed = head.rekeyed; sign(take) }
	:: atomic { canSign && term > 0 -> sign(renew) }
	:: atomic { canSign && term > 0 && STOP_FIRST -> endLease(); sign(release) }
	:: atomic { canSign && term > 0 && !STOP_FIRST -> sign(release) }
	:: atomic { canSign && lacks(0, BOBS) -> sign(update) }
	:: atomic { replying -> acceptReply() }
	:: atomic { serving -> printf("a witness fills the cache\n"); cache = head.files; current = 1; pinnedApart = pinnedApart || FILL_PINNED && head.apart }
	:: atomic { mayAnswer -> readCache() }
	:: atomic { floor == 0 && branch[1].finished != 0 -> printf("Bob compares a note from branch 1\n"); floor = branch[1].finished }
	:: atomic { expired < signs -> expired++; printf("the term of structure %d is over\n", expired) }

	:: atomic { FORKS && !forked -> fork() }
	:: atomic { !replying -> makeReply() }
	:: atomic { pending != none && outcome == unordered -> apply(0, pending, signs, outcome); newEpoch(0) }
	:: atomic { portable != none -> apply(1, portable, portableNumber, ignored); ignored = 0; portable = none; portableNumber = 0 }
	:: atomic { lacks(0, OTHERS) -> write(0, OTHERS) }
	:: atomic { COPIES && lacks(0, COPYS) -> copyWrites() }
	:: atomic { forked && lacks(1, OTHERS) -> write(1, OTHERS) }
	:: atomic { canFinish(0) -> finish(0) }
	:: atomic { forked && canFinish(1) -> finish(1) }
	:: atomic { NEW_KEYS && !rekeyed && !forked -> printf("the keys are replaced\n"); rekeyed = 1; rekeyedAfter = signs }
	:: atomic { rekeyed && !reported && rekeyedAfter <= expired -> printf("and that is reported\n"); reported = 1; rekeyedAfter = 0 }
	od
}
