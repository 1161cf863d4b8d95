/*
 * The clock in the state. Bob takes a hold and renews it, and the servers delay,
 * decline and repeat his renewals as they like. Mallory and Eve lie about the time,
 * but only one of them may vouch at once.
 *
 * The claims:
 *   - once an honest device has finished an operation after the hold was broken,
 *     Bob does not rely on it;
 *   - nor does he once an administrator has been told that he is revoked.
 *
 * Only the epochs that hold a renewal are counted in a size. An honest device may
 * have seen each head at the moment when it was made, so it can claim any size that
 * the history had WAIT ticks ago. That stands for any number of honest devices.
 */

#ifndef RENEWALS
#define RENEWALS 3
#endif
#define TERM 2
#ifndef MARGIN /* Others wait this much longer than a term. Bob's clock loses a tick in each term. */
#define MARGIN 1
#endif
#define WAIT (TERM + MARGIN)

/* The rules. Setting one to 0 switches it off. */
#ifndef FIRST_SIGNED /* A term starts when the renewal is first signed, and not when it is sent again. */
#define FIRST_SIGNED 1
#endif
#ifndef COUNTS_SLEEP /* The holder's clock goes on while its machine sleeps. */
#define COUNTS_SLEEP 1
#endif
#ifndef STAMP /* A hold's `renewed` is the size after its renewal, and not before. */
#define STAMP 1
#endif
#ifndef FORCED /* No operation finishes until `forced` has elapsed. */
#define FORCED 1
#endif
#ifndef QUORUM /* `ripe` takes two claims, unless there is only one user. */
#define QUORUM 1
#endif
#ifndef DISTINCT /* They are of distinct users. */
#define DISTINCT 1
#endif
#ifndef VOUCHERS_ONLY /* Only users who may vouch make claims. */
#define VOUCHERS_ONLY 1
#endif
#ifndef DROP /* A claim is dropped once its user may not vouch. */
#define DROP 1
#endif
#ifndef VIEWS /* A structure applies only on a history that holds its view. */
#define VIEWS 1
#endif
#ifndef CAP /* `aged` counts for no more than the view's size. */
#define CAP 1
#endif
#ifndef OUTLAST /* A revocation waits for a term if there are holders. */
#define OUTLAST 1
#endif
#ifndef OUTLAST_FORCED /* It also waits for the `forced` of the head in which it counted them. */
#define OUTLAST_FORCED 1
#endif

/* Setting this to 0 leaves out the second claim. */
#ifndef REVOCATION
#define REVOCATION 1
#endif

/* Setting this to 1 lets both liars vouch at once, which is more than the protocol allows for. */
#ifndef COLLUSION
#define COLLUSION 0
#endif

/* Devices. Mallory has two. */
#define ALICE 1
#define CAROL 2
#define MALLORY 3
#define MALLORYS_OTHER 4
#define EVE 5
#define userOf(d) (DISTINCT && d == MALLORYS_OTHER -> MALLORY : d)

/* Policies, in order. */
#define ALICE_ALONE 0
#define MALLORY_VOUCHES 1
#define EVE_VOUCHES 2
#define mayVouch(d) (d <= CAROL || COLLUSION || (d == EVE) == (policy == EVE_VOUCHES))

/* The state. With two vouchers, one claim is kept. */
byte size, renewed, ripe, forced;
byte claimant, claim;
byte policy;
bit held, broken;
byte waited; /* that of the structure under way */
byte sizeAgo[WAIT + 1];
#define aged sizeAgo[WAIT]
#define mayFinish (!FORCED || forced <= ripe || forced <= aged)

mtype = { idle, sent, granted, unrevoked, revoked, acknowledged, waiting, reported };

/* Bob. The two timers count down by his clock. */
mtype renewal = idle;
byte renewalLeft, termLeft;
byte untilSlip;

mtype revocation = unrevoked;
byte revocationLeft, revocationForced;
bit finishedAfterBreak;

#define countDown(timer) timer = (timer > 0 -> timer - 1 : 0)

inline passTime() {
	byte i = WAIT;
	sizeAgo[0] = size;
	do
	:: i > 0 ->
		sizeAgo[i] = sizeAgo[i - 1];
		i--
	:: else -> break
	od;
	sizeAgo[0] = 0;
	countDown(revocationLeft);
	if
	:: printf("a tick passes\n");
		countDown(renewalLeft);
		countDown(termLeft);
		countDown(untilSlip)
	:: untilSlip == 0 ->
		printf("a tick passes, and Bob's clock loses it\n");
		untilSlip = TERM
	:: !COUNTS_SLEEP ->
		printf("a tick passes while Bob sleeps\n")
	fi
}

/* This is Epoch.tick. */
inline makeClaim(device) {
	printf("device %d claims that size %d is a term old\n", device, waited);
	if
	:: (held || forced > 0) && waited > ripe && (mayVouch(device) || !VOUCHERS_ONLY) ->
		if
		:: DROP && VOUCHERS_ONLY && claimant != 0 && !mayVouch(claimant) ->
			claimant = 0;
			claim = 0
		:: else
		fi;
		if
		:: policy == ALICE_ALONE || !QUORUM ->
			ripe = waited
		:: else ->
			if
			:: claimant != 0 && userOf(claimant) != userOf(device) ->
				ripe = (claim < waited -> (claim > ripe -> claim : ripe) : waited)
			:: else
			fi;
			if
			:: waited > claim ->
				claimant = device;
				claim = waited
			:: else
			fi
		fi;
		forced = (forced <= ripe -> 0 : forced)
	:: else
	fi
}

/* This is Epoch.overcome. */
inline meetHold() {
	if
	:: held && (renewed <= ripe || renewed <= waited) ->
		printf("and breaks the hold\n");
		forced = (renewed > ripe -> renewed : forced);
		held = 0;
		broken = 1
	:: skip /* it is a seal, or an update elsewhere */
	fi
}

/* An honest device on another branch may long have held a head of any size. */
#define canClaim(device, n) (device <= CAROL -> n <= (VIEWS -> aged : size) : n <= (CAP -> size : RENEWALS))

inline order(device) {
	do
	:: canClaim(device, waited + 1) -> waited++
	:: break
	od;
	makeClaim(device);
	meetHold();
	waited = 0
}

inline applyRenewal() {
	size++;
	if
	:: !broken ->
		printf("the renewal is granted, at size %d\n", size);
		held = 1;
		renewed = (STAMP -> size : size - 1);
		renewal = granted
	:: printf("the renewal is declined or lost\n");
		renewal = idle;
		renewalLeft = 0
	fi
}

inline acknowledgeRenewal() {
	printf("Bob learns that, and has %d ticks left\n", renewalLeft);
	termLeft = renewalLeft;
	renewalLeft = 0;
	renewal = idle
}

/* This is Device.OutlastLeases. The head may have moved on since the amendment finished. */
inline countHolders() {
	printf("the administrator's head has %d holders\n", held);
	revocation = waiting;
	revocationLeft = (OUTLAST && held -> WAIT : 0);
	revocationForced = (OUTLAST_FORCED -> forced : 0)
}

#define waitIsOver (revocationLeft == 0 && (revocationForced <= ripe || revocationForced <= aged))

inline judge() {
	if
	:: termLeft > 0 && finishedAfterBreak ->
		printf("violation: a hold is relied on after its break has finished\n");
		assert(false)
	:: termLeft > 0 && revocation == reported ->
		printf("violation: a revoked device still relies on its hold\n");
		assert(false)
	:: termLeft > 0 && broken ->
		printf("witness: a liar breaks a hold that is relied on\n")
	:: finishedAfterBreak && forced > 0 ->
		printf("witness: an operation finishes by its device's own clock\n")
	:: finishedAfterBreak && ripe == RENEWALS && policy == EVE_VOUCHES ->
		printf("witness: the last renewal ripens under a new policy\n")
	:: revocation == reported && held ->
		printf("witness: a revocation outlasts a hold\n")
	:: else
	fi
}

active proctype world() {
	do
	:: atomic { passTime() }
	:: atomic { renewal == idle && size < RENEWALS -> printf("Bob signs a renewal\n"); renewal = sent; renewalLeft = TERM }
	:: atomic { renewal != idle && !FIRST_SIGNED -> printf("Bob sends it again\n"); renewalLeft = TERM }
	:: atomic { renewal == sent && revocation == unrevoked -> applyRenewal() }
	:: atomic { renewal == granted -> acknowledgeRenewal() }
	:: atomic { order(ALICE) }
	:: atomic { policy != ALICE_ALONE -> order(CAROL) }
	:: atomic { policy != ALICE_ALONE -> order(MALLORY) }
	:: atomic { policy != ALICE_ALONE -> order(MALLORYS_OTHER) }
	:: atomic { policy != ALICE_ALONE -> order(EVE) }
	:: atomic { policy < EVE_VOUCHES -> policy++; printf("policy %d applies\n", policy) }
	:: atomic { broken && mayFinish && revocation == unrevoked -> printf("an honest device finishes an operation\n"); finishedAfterBreak = 1 }
	:: atomic { REVOCATION && revocation == unrevoked && !finishedAfterBreak -> printf("Bob is revoked\n"); revocation = revoked }
	:: atomic { revocation == revoked && mayFinish -> printf("the amendment finishes\n"); revocation = acknowledged }
	:: atomic { revocation == acknowledged -> countHolders() }
	:: atomic { revocation == waiting && waitIsOver -> printf("the revocation is reported\n"); revocation = reported }
	:: atomic { judge() }
	od
}
