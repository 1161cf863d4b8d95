/*
 * Locks and fences. Bob's process has two owners of locks on one file, and Alice's
 * has one. Each takes its lock shared or exclusive, and may unlock it and take it
 * again. A hostile user can break any lock at any moment. If the servers fork, Bob
 * stays on the first branch and Alice on the second.
 *
 * The claims:
 *   - two owners hold conflicting locks at once only if they are of different
 *     devices, and both devices have receipts beyond the fork;
 *   - an update that is fenced by a lock never applies after that lock has left the
 *     state, even if its owner has taken another since.
 *
 * Time is taken from clock.pml, as in lease.pml. An exclusive lease is taken by the
 * same rules as an exclusive lock.
 */

#ifndef BOBS_RENEWALS
#define BOBS_RENEWALS 2
#endif
#ifndef ALICES_RENEWALS
#define ALICES_RENEWALS 1
#endif

/* The rules. Setting one to 0 switches it off. */
#ifndef OWN_LOCKS /* A take never breaks a lock that its own renewal keeps. */
#define OWN_LOCKS 1
#endif
#ifndef EITHER /* Two locks conflict if either is exclusive, and not only if the new one is. */
#define EITHER 1
#endif
#ifndef LOST /* A renewal that keeps a broken lock is Lost, and starts no term. */
#define LOST 1
#endif
#ifndef FORCED /* An owner is not told that it has a lock until `forced` has elapsed. */
#define FORCED 1
#endif
#ifndef STOP_FIRST /* An owner stops relying on a lock before its release is signed. */
#define STOP_FIRST 1
#endif
#ifndef RENEWAL_PINNED /* Each renewal needs a receipt, and not only one that takes a lock. */
#define RENEWAL_PINNED 1
#endif
#ifndef FENCES /* An update is Lost unless the state has the locks that fence it. */
#define FENCES 1
#endif
#ifndef FRESH_IDS /* No two holds have one incarnation and serial number. */
#define FRESH_IDS 1
#endif

/* Setting one of these to 0 leaves that part out, which makes the search smaller. */
#ifndef FORKS
#define FORKS 1
#endif
#ifndef SECOND_OWNER
#define SECOND_OWNER 1
#endif

#define BOB 0
#define ALICE 1
#define OWNERS 3
#define NOBODY OWNERS
#define deviceOf(owner) (owner == 2 -> ALICE : BOB)

#define FREE 0
#define SHARED 1
#define EXCLUSIVE 2
#define conflict(held, wanted) (held != FREE && wanted != FREE && (wanted == EXCLUSIVE || held == EXCLUSIVE))
#define inTheWay(held, wanted) (conflict(held, wanted) && (EITHER || wanted == EXCLUSIVE))

/* `forced` is kept for each device, since the two number their renewals apart. */
typedef Branch {
	byte lock[OWNERS];
	byte renewed[2];
	byte forced[2]
}
Branch branch[2];
bit forked;
#define branchOf(device) (forked -> device : 0)

mtype = { none, sent, ok, locked, lost, declined };

typedef Device {
	byte signs, expired, term;
	bit apart; /* its receipt is beyond the fork */
	/* The renewal in flight. */
	mtype renewal = none;
	bit keeps[OWNERS];
	byte taker = NOBODY;
	byte wanted, missing;
	bit orderedApart, portable;
	byte awaits[2] /* the `forced` of the head that brought its last grant */
}
Device device[2];

byte granted[OWNERS]; /* what the owner's device keeps for it */
bit told[OWNERS];     /* and the owner knows */

/* The first lock of owner 0 fences an update, which may be made again and again. */
#define FENCE 1
byte lastSerial;   /* that Bob has used for owner 0 */
byte serial;       /* of that owner's lock on the first branch, or 0 */
bit fenceHasLeft;  /* the lock has been in the state there, and has left it */

byte o;
#define eachOwner for (o : 0 .. OWNERS - 1)
#define higher(a, b) (a > b -> a : b)

inline remove(b, owner) {
	branch[b].lock[owner] = FREE;
	if
	:: b == 0 && owner == 0 ->
		fenceHasLeft = fenceHasLeft || serial == FENCE;
		serial = 0
	:: else
	fi
}

inline breakLock(b, owner) {
	printf("branch %d breaks the lock of owner %d\n", b, owner);
	remove(b, owner);
	branch[b].forced[deviceOf(owner)] = higher(branch[b].forced[deviceOf(owner)], branch[b].renewed[deviceOf(owner)])
}

#define hasRunOut(b, d) (branch[b].renewed[d] <= device[d].expired)

/* This is Epoch.take. A lock that has run out may not be known to have. */
inline take(b, d, result) {
	eachOwner {
		if
		:: o != device[d].taker && inTheWay(branch[b].lock[o], device[d].wanted) ->
			if
			:: hasRunOut(b, deviceOf(o)) && (deviceOf(o) != d || !OWN_LOCKS) ->
				printf("the lock of owner %d has run out\n", o);
				remove(b, o)
			:: result = locked
			fi
		:: else
		fi
	}
	if
	:: result == ok ->
		branch[b].lock[device[d].taker] = device[d].wanted;
		serial = (b == 0 && device[d].taker == 0 -> lastSerial : serial)
	:: else
	fi
}

/* This is Epoch.renew. */
inline renew(b, d, result, culprit) {
	result = ok;
	eachOwner {
		if
		:: deviceOf(o) == d && !device[d].keeps[o] ->
			remove(b, o)
		:: device[d].keeps[o] && branch[b].lock[o] == FREE && LOST ->
			result = lost;
			culprit = o
		:: else
		fi
	}
	if
	:: result == ok && device[d].taker != NOBODY ->
		take(b, d, result);
		branch[b].renewed[d] = device[d].signs
	:: result == ok && device[d].taker == NOBODY ->
		branch[b].renewed[d] = device[d].signs
	:: result == lost
	:: result = declined;
		culprit = 0
	fi;
	o = 0;
	printf("branch %d orders the renewal of device %d: %e\n", b, d, result)
}

inline order(d) {
	renew(branchOf(d), d, device[d].renewal, device[d].missing);
	device[d].orderedApart = forked;
	device[d].portable = device[d].portable && forked;
	if
	:: device[d].renewal == ok && device[d].taker != NOBODY ->
		device[d].awaits[BOB] = branch[branchOf(d)].forced[BOB];
		device[d].awaits[ALICE] = branch[branchOf(d)].forced[ALICE]
	:: else
	fi
}

inline sign(d, owner, mode) {
	printf("device %d signs a renewal, in which owner %d asks for mode %d\n", d, owner, mode);
	device[d].signs++;
	device[d].renewal = sent;
	device[d].taker = owner;
	device[d].wanted = mode;
	if
	:: owner == 0 && granted[0] == FREE -> lastSerial = (FRESH_IDS && lastSerial > 0 -> FENCE + 1 : FENCE)
	:: else
	fi;
	device[d].portable = !device[d].apart;
	eachOwner {
		device[d].keeps[o] = deviceOf(o) == d && granted[o] != FREE && (STOP_FIRST || owner != NOBODY)
	}
	o = 0
}

inline letGo(owner) {
	granted[owner] = FREE;
	told[owner] = 0
}

/* This is Device.renew. */
inline conclude(d) {
	printf("device %d learns the result: %e\n", d, device[d].renewal);
	device[d].apart = device[d].apart || device[d].orderedApart && (RENEWAL_PINNED || device[d].taker != NOBODY);
	if
	:: device[d].renewal == ok && device[d].taker != NOBODY ->
		granted[device[d].taker] = device[d].wanted;
		told[device[d].taker] = 0;
		device[d].term = device[d].signs
	:: device[d].renewal == ok && device[d].taker == NOBODY || device[d].renewal == locked ->
		device[d].term = device[d].signs
	:: device[d].renewal == lost ->
		letGo(device[d].missing)
	:: device[d].renewal == declined
	fi;
	device[d].renewal = none;
	device[d].taker = NOBODY;
	device[d].wanted = FREE;
	device[d].missing = 0;
	device[d].orderedApart = 0;
	device[d].portable = 0;
	eachOwner {
		device[d].keeps[o] = 0
	}
	o = 0
}

inline fork() {
	printf("the servers fork\n");
	forked = 1;
	eachOwner {
		branch[1].lock[o] = branch[0].lock[o]
	}
	for (o : BOB .. ALICE) {
		branch[1].renewed[o] = branch[0].renewed[o];
		branch[1].forced[o] = branch[0].forced[o]
	}
	o = 0
}

#define holds(owner) (told[owner] && device[deviceOf(owner)].term > device[deviceOf(owner)].expired)
#define bothHold(a, b) (holds(a) && holds(b))
#define clash(a, b) (bothHold(a, b) && conflict(granted[a], granted[b]))
#define bothApart (device[BOB].apart && device[ALICE].apart)

inline judge() {
	if
	:: clash(0, 1) || (clash(0, 2) || clash(1, 2)) && !bothApart ->
		printf("violation: conflicting locks are held on one history\n");
		assert(false)
	:: clash(0, 2) && bothApart ->
		printf("witness: conflicting locks are held on a fork\n")
	:: bothHold(0, 1) && bothHold(0, 2) && !forked ->
		printf("witness: three owners share a lock\n")
	:: holds(2) && granted[2] == EXCLUSIVE && told[0] && !forked ->
		printf("witness: a lock is taken from an owner who does not know\n")
	:: else
	fi
}

inline applyFenced() {
	if
	:: serial == FENCE && !fenceHasLeft ->
		printf("witness: a fenced update applies\n")
	:: (serial == FENCE || !FENCES) && fenceHasLeft ->
		printf("violation: a fenced update applies after its lock is lost\n");
		assert(false)
	:: else
	fi
}

#define canSign(d) (device[d].renewal == none && device[d].signs < (d == BOB -> BOBS_RENEWALS : ALICES_RENEWALS))
#define hasWaited(d) (!FORCED || device[d].awaits[BOB] <= device[BOB].expired && device[d].awaits[ALICE] <= device[ALICE].expired)

/* Terms that are over are all alike, so forgetting their numbers saves states. */
#define forget(number, d) number = (number <= device[d].expired -> 0 : number)

inline expire(d) {
	device[d].expired++;
	printf("the term of renewal %d of device %d is over\n", device[d].expired, d);
	forget(device[d].term, d);
	for (o : 0 .. 1) {
		forget(branch[o].renewed[d], d);
		forget(branch[o].forced[d], d);
		forget(device[o].awaits[d], d)
	}
	o = 0
}

inline actAsOwner(owner, d) {
	if
	:: canSign(d) && granted[owner] != SHARED ->
		told[owner] = 0;
		sign(d, owner, SHARED)
	:: canSign(d) && granted[owner] != EXCLUSIVE ->
		sign(d, owner, EXCLUSIVE)
	:: granted[owner] != FREE && !told[owner] && device[d].taker != owner && hasWaited(d) ->
		printf("owner %d is told that it has mode %d\n", owner, granted[owner]);
		told[owner] = 1
	:: told[owner] && device[d].taker != owner ->
		printf("owner %d unlocks\n", owner);
		letGo(owner)
	:: branch[branchOf(d)].lock[owner] != FREE && !forked ->
		breakLock(0, owner)
	:: branch[branchOf(1 - d)].lock[owner] != FREE && forked ->
		breakLock(1 - d, owner)
	fi
}

inline actAsDevice(d) {
	if
	:: canSign(d) && device[d].signs > 0 -> sign(d, NOBODY, FREE)
	:: device[d].renewal == sent -> order(d)
	:: forked && device[d].portable ->
		renew(1 - d, d, ignoredResult, ignoredOwner);
		device[d].portable = 0;
		ignoredResult = none;
		ignoredOwner = 0
	:: device[d].renewal != none && device[d].renewal != sent -> conclude(d)
	:: device[d].expired < device[d].signs -> expire(d)
	fi
}

active proctype world() {
	mtype ignoredResult = none;
	byte ignoredOwner;
	do
	:: atomic { actAsOwner(0, BOB) }
	:: atomic { SECOND_OWNER -> actAsOwner(1, BOB) }
	:: atomic { actAsOwner(2, ALICE) }
	:: atomic { actAsDevice(BOB) }
	:: atomic { actAsDevice(ALICE) }
	:: atomic { FORKS && !forked -> fork() }
	:: atomic { judge() }
	:: atomic { lastSerial > 0 -> applyFenced() }
	od
}
