/*
 * Vouches, marks, jumps, amendments and newcomers. README.md explains what the
 * model leaves out, and why one history, one device and one signed statement
 * at a time stand for any number of each.
 *
 * The claims, where too few users help the servers from the revocation on:
 *   - a device that has a true state and the revocation never accepts a false state;
 *   - nor does a newcomer work on one, if such a device invited it.
 */

/* Bounds. An epoch's number must be below 8. */
#ifndef EPOCHS
#define EPOCHS 4
#endif
#ifndef AMENDMENTS
#define AMENDMENTS 1 /* at most 3 */
#endif

/* The rules. Setting one to 0 switches it off. */
#ifndef PLACED /* A policy's hash covers the epoch in which each amendment applied. */
#define PLACED 1
#endif
#ifndef AFTER /* It covers the header before that epoch too. */
#define AFTER PLACED
#endif
#ifndef IN_RANGE /* A jump's new amendments lie between the old head and the new. */
#define IN_RANGE PLACED
#endif
#ifndef VOUCH_POLICY /* A vouch counts only for a head with the voucher's policy. */
#define VOUCH_POLICY 1
#endif
#ifndef MARK_POLICY /* A mark counts only for a horizon with its signer's policy. */
#define MARK_POLICY 1
#endif
#ifndef INVITATION /* A newcomer does no work until its policy extends the invitation's. */
#define INVITATION 1
#endif

/* Rules that the protocol does not have. They are here for comparison. */
#ifndef VOUCH_BASE /* A vouch counts only for a head that the voucher replayed. */
#define VOUCH_BASE 0
#endif
#ifndef MUTE /* After an amendment whose view is older than its last jump, a device signs nothing until the next. */
#define MUTE 0
#endif

/* Setting one of these to 0 leaves a feature out, so that an attack must do without it. */
#ifndef HORIZONS
#define HORIZONS 1
#endif
#ifndef NEWCOMERS
#define NEWCOMERS 1
#endif

/*
 * A policy stands for its hash. It has a hexadecimal digit for each amendment: the
 * epoch where that applied, plus 8 if the header before was false. Two true
 * headers are taken to be one, which can only help the servers. If amendments are
 * not placed, each digit is 1.
 */
#define AFTER_FALSE 8
#define version(p) ((p) == 0 -> 0 : ((p) < 16 -> 1 : ((p) < 256 -> 2 : 3)))
#define amended(p, epoch, afterFalse) ((p) * 16 + (PLACED -> (epoch) : 1) + (AFTER && (afterFalse) -> AFTER_FALSE : 0))
#define earlier(p, number) ((p) >> 4 * (version(p) - (number)))
#define extends(p, old) (version(p) >= version(old) && earlier(p, version(old)) == (old))
#define lastEpoch(p) ((p) % 8)
#define allAfterTrue(p) (((p) & (AFTER_FALSE * 273)) == 0) /* 273 is 0x111 */

/*
 * Amendment number `revocation` takes keys away from the servers. Before it,
 * they hold as many as must vouch. From then on they hold one fewer.
 */
#define QUORUM 2
byte revocation;
#define helpers(p) (version(p) < revocation -> QUORUM : QUORUM - 1)

/* The newest epoch in each amendment's view. Only MUTE looks at it. */
byte view[AMENDMENTS + 1];

/* The history that the servers are showing. Epoch 0 is the genesis. */
byte tip;
short policyAt[EPOCHS + 1]; /* what the header claims */
bit forged[EPOCHS + 1];     /* the header does not follow from the one before */
bit isFalse[EPOCHS + 1];    /* it is forged, or comes after one that is */

/* The honest device that the servers are talking to. */
byte head;
short policy;
byte base;    /* where its last jump ended, if a rule needs to know */
bit replayed; /* it has replayed an epoch since then */
bit muted;
bit promised; /* it has had a true state and the revocation */

/* The statement that the servers have kept from an earlier honest device. */
mtype = { none, vouch, mark };
mtype kept = none;
byte keptBase;
byte keptHead;
short keptPolicy;

/* The choice within one step. Both are zero between steps. */
byte e;
short p;

/* raise leaves a variable at any value from its present one up to high. */
inline raise(result, high) {
	do
	:: result < high -> result++
	:: break
	od
}

inline append(claimed, forgery) {
	tip++;
	policyAt[tip] = claimed;
	forged[tip] = forgery;
	isFalse[tip] = forgery || isFalse[tip - 1]
}

/*
 * A forged header claims any policy. One that IN_RANGE would have every device
 * refuse is left out, since any other does as well for a header that is skipped.
 */
inline forge() {
	do
	:: version(p) < AMENDMENTS && (!IN_RANGE || lastEpoch(p) <= tip) ->
		e = (IN_RANGE -> lastEpoch(p) + 1 : 1);
		if
		:: IN_RANGE -> raise(e, tip + 1)
		:: PLACED && !IN_RANGE -> raise(e, EPOCHS)
		:: !PLACED
		fi;
		if
		:: p = amended(p, e, 0)
		:: AFTER -> p = amended(p, e, 1)
		fi
	:: break
	od;
	append(p, 1);
	printf("epoch %d is forged, and claims policy %x\n", tip, p);
	e = 0;
	p = 0
}

inline forgetStatement() {
	kept = none;
	keptBase = 0;
	keptHead = 0;
	keptPolicy = 0
}

/* A statement about a branch that is dropped still speaks for the epochs that are left. */
inline dropEpoch() {
	printf("the servers fork the history before epoch %d\n", tip);
	policyAt[tip] = 0;
	forged[tip] = 0;
	isFalse[tip] = 0;
	tip--;
	keptHead = (keptHead > tip -> tip : keptHead);
	keptBase = (keptBase > tip -> tip : keptBase)
}

inline startDevice() {
	head = 0;
	policy = 0;
	base = 0;
	replayed = 0;
	muted = 0;
	promised = revocation == 0
}

inline keep(kind) {
	kept = kind;
	keptBase = (kind == vouch && VOUCH_BASE -> base : 0);
	keptHead = head;
	keptPolicy = policy;
	printf("the device signs a %e at epoch %d, under policy %x\n", kind, head, policy)
}

/* Some true history has the policy's amendments up to the revocation, so an invitation can name them. */
#define meetsInvitation (helpers(policy) < QUORUM && allAfterTrue(earlier(policy, revocation)))

inline accept(epoch) {
	head = epoch;
	policy = policyAt[head];
	if
	:: isFalse[head] && promised ->
		printf("violation: a device that had the revocation accepts a false state\n");
		assert(false)
	:: isFalse[head] && !promised && NEWCOMERS && revocation > 0 && (!INVITATION || meetsInvitation) ->
		printf("violation: a newcomer works on a false state\n");
		assert(false)
	:: else
	fi;
	promised = promised || !isFalse[head] && helpers(policy) < QUORUM
}

#define canReplay (head < tip && !forged[head + 1])

inline replay() {
	printf("the device replays epoch %d\n", head + 1);
	muted = muted || MUTE && policyAt[head + 1] != policy && view[version(policy) + 1] < base;
	accept(head + 1);
	replayed = 1;
	if
	:: isFalse[head] && helpers(policy) < QUORUM ->
		printf("witness: a fooled device has replayed the revocation\n")
	:: else
	fi
}

#define inRange(target) (policyAt[target] == policy || \
	lastEpoch(earlier(policyAt[target], version(policy) + 1)) > head && lastEpoch(policyAt[target]) <= target)
#define policyFollows(target) (extends(policyAt[target], policy) && (!IN_RANGE || inRange(target)))

#define vouchCounts(target) (kept == vouch && target <= keptHead && \
	(!VOUCH_BASE || keptBase < target) && (!VOUCH_POLICY || keptPolicy == policyAt[target]))
#define markCounts(target) (kept == mark && target <= keptHead && \
	(!MARK_POLICY || keptPolicy == policyAt[target]))
#define enough(target) (helpers(policyAt[target]) + (vouchCounts(target) || markCounts(target)) >= QUORUM)

inline witnessJump(target) {
	if
	:: promised && vouchCounts(target) && policyAt[target] != policy ->
		printf("witness: a jump on vouches brings an amendment\n")
	:: promised && markCounts(target) && version(policy) > 0 ->
		printf("witness: a jump to a horizon after an amendment\n")
	:: head == 0 && revocation > 0 && helpers(policyAt[target]) < QUORUM && !isFalse[target] ->
		printf("witness: a newcomer jumps past the revocation\n")
	:: isFalse[target] && helpers(policyAt[target]) == QUORUM ->
		printf("witness: revoked keys fool a device\n")
	:: else
	fi
}

inline jump() {
	e = head + 1;
	raise(e, tip);
	if
	:: policyFollows(e) && enough(e) ->
		printf("the device jumps from epoch %d to %d\n", head, e);
		witnessJump(e);
		accept(e);
		base = (VOUCH_BASE || MUTE -> head : 0);
		replayed = 0;
		muted = 0
	:: else
	fi;
	e = 0
}

inline chooseViews() {
	for (p : 1 .. AMENDMENTS) {
		e = view[p - 1];
		raise(e, EPOCHS - 1);
		view[p] = e
	}
	e = 0;
	p = 0
}

#define canAmend (version(policyAt[tip]) < AMENDMENTS && view[version(policyAt[tip]) + 1] <= tip)

active proctype world() {
	atomic {
		revocation = 0;
		raise(revocation, AMENDMENTS);
		printf("amendment %d revokes the servers' keys\n", revocation);
#if MUTE
		chooseViews();
#endif
		startDevice()
	}
	do
	:: atomic { tip < EPOCHS ->
		append(policyAt[tip - 1], 0);
		printf("epoch %d is ordinary\n", tip)
	}
	:: atomic { tip < EPOCHS && canAmend ->
		append(policyAt[tip - 1], 0);
		policyAt[tip] = amended(policyAt[tip], tip, isFalse[tip]);
		printf("epoch %d applies amendment %d\n", tip, version(policyAt[tip]))
	}
	:: atomic { tip < EPOCHS -> forge() }
	:: atomic { tip > head -> dropEpoch() }
	:: atomic { canReplay -> replay() }
	:: atomic { tip > head -> jump() }
	:: atomic { head > 0 ->
		if
		:: replayed && !muted -> keep(vouch)
		:: HORIZONS && !muted -> keep(mark)
		:: forgetStatement()
		fi;
		printf("the servers turn to a device that is still at the genesis\n");
		startDevice()
	}
	od
}
