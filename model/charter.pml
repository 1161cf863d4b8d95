/*
 * The charter. The servers split a history in two, with Alice on one side and Bob on the other. They
 * have every true node's key, and an administrator's that is in office on both sides. The root key signs
 * for either side, and the servers apply each charter wherever the rules let them, or nowhere.
 *
 * By notes.pml, a fork is found in any note that is judged. So this asks only which notes are:
 *   - of two notes from two sides, at least one is, even if they are read late, unless
 *     the root key has begun a generation for each side by itself;
 *   - none is whose head a thief has signed, with a key of his own or one that was dropped;
 *   - none is that a restore has cut off, by a device in the generation that followed it.
 */

#ifndef CHARTERS
#define CHARTERS 4
#endif
#ifndef AMENDMENTS
#define AMENDMENTS 5
#endif

/* The rules. Setting one to 0 switches it off. */
#ifndef ROOTED /* Only the root key's signature makes a charter. */
#define ROOTED 1
#endif
#ifndef CARRIED /* A note's charter makes its signer count. */
#define CARRIED 1
#endif
#ifndef LISTED /* A device takes a head only from a node in its policy's charter. */
#define LISTED 1
#endif
#ifndef KEPT /* The root key drops a node's key only with a new generation, and apply refuses anything else. */
#define KEPT 1
#endif
#ifndef MATCHED /* A note's charter must be of its head's generation. */
#define MATCHED 1
#endif
#ifndef BASED /* A generation begins only on the policy that its charter names. */
#define BASED 1
#endif
#ifndef BASE_COUNTS /* A head under that policy is not stale. */
#define BASE_COUNTS 1
#endif
#ifndef FRESH /* A resume makes that policy anew. */
#define FRESH 1
#endif
#ifndef STALE /* Any other head of an earlier generation is. */
#define STALE 1
#endif

/* Nodes' keys, as bits. */
#define FOUNDING 1
#define ADDED 2
#define THIEFS 4

typedef Charter {
	byte nodes;
	byte generation;
	byte base;
	bit afterSplit /* its generation was begun then, for one side */
}
Charter charter[CHARTERS]; /* by number */
byte charters = 1;

/* A policy is named by the count of amendments, on either side, when it was made. */
typedef Side {
	byte charter;
	byte policy;
	byte known /* every key that its policy has had as a node's */
}
Side side[2];
byte amendments;
bit isSplit;

typedef Note {
	byte charter;
	byte policy;
	byte signer /* or 0, until it is written */
}
Note note[2];

#define current(s) charter[side[s].charter]

inline amend(s) {
	amendments++;
	side[s].policy = amendments
}

inline draft(s) {
	charter[charters].nodes = current(s).nodes;
	charter[charters].generation = current(s).generation;
	charter[charters].base = current(s).base;
	charter[charters].afterSplit = current(s).afterSplit
}

inline addNode(s) {
	draft(s);
	if
	:: charter[charters].nodes = charter[charters].nodes | ADDED
	:: !KEPT -> charter[charters].nodes = ADDED
	:: !ROOTED ->
		charter[charters].nodes = charter[charters].nodes | THIEFS
	fi;
	printf("charter %d is signed for side %d, with nodes %d\n", charters, s, charter[charters].nodes);
	charters++
}

inline resume(s) {
	if
	:: FRESH -> amend(s)
	:: else
	fi;
	draft(s);
	charter[charters].generation = charters;
	charter[charters].base = side[s].policy;
	charter[charters].afterSplit = isSplit;
	if
	:: skip
	:: (current(s).nodes & ADDED) -> charter[charters].nodes = ADDED
	fi;
	printf("charter %d begins a generation on policy %d of side %d, with nodes %d\n", charters, side[s].policy, s, charter[charters].nodes);
	charters++
}

#define keepsNodes(s, c) (!KEPT || (current(s).nodes & ~charter[c].nodes) == 0)
#define staysInGeneration(s, c) (charter[c].generation == current(s).generation && keepsNodes(s, c))
#define beginsGeneration(s, c) (charter[c].generation > current(s).generation && (!BASED || charter[c].base == side[s].policy))
#define applies(s, c) (c < charters && c > side[s].charter && (staysInGeneration(s, c) || beginsGeneration(s, c)))

inline apply(s, c) {
	side[s].charter = c;
	side[s].known = side[s].known | charter[c].nodes;
	amend(s);
	printf("side %d applies charter %d\n", s, c)
}

inline applyAny(s) {
	if
	:: applies(s, 1) -> apply(s, 1)
	:: applies(s, 2) -> apply(s, 2)
	:: CHARTERS > 3 && applies(s, CHARTERS - 1) -> apply(s, CHARTERS - 1)
	fi
}

#define signers(s) (LISTED -> current(s).nodes : side[s].known)

inline write(s) {
	note[s].charter = side[s].charter;
	note[s].policy = side[s].policy;
	if
	:: (signers(s) & FOUNDING) -> note[s].signer = FOUNDING
	:: (signers(s) & ADDED) -> note[s].signer = ADDED
	fi;
	printf("side %d writes a note under policy %d, signed by node %d\n", s, note[s].policy, note[s].signer)
}

/* Whether side s judges a head of a generation and a policy, which comes with charter c. */
#define isOwn(s, signer) ((current(s).nodes & signer) != 0)
#define isLent(c, g, signer) (CARRIED && (!MATCHED || charter[c].generation == g) && (charter[c].nodes & signer) != 0)
#define isOnBase(s, p, signer) (BASE_COUNTS && p == current(s).base && isOwn(s, signer))
#define isStale(s, g, p, signer) (STALE && g < current(s).generation && !isOnBase(s, p, signer))
#define judges(s, c, g, p, signer) ((isOwn(s, signer) || isLent(c, g, signer)) && !isStale(s, g, p, signer))

#define generationOf(s) charter[note[s].charter].generation
#define judgesOther(s) judges(s, note[1 - s].charter, generationOf(1 - s), note[1 - s].policy, note[1 - s].signer)
#define hasMovedOn(s) (current(s).generation > generationOf(1 - s))
#define resumedAlone(s) (hasMovedOn(s) && current(s).afterSplit && current(s).generation != current(1 - s).generation)
/* The servers can have a key sign that the root key is about to drop. A new exchange shows that fork. */
#define signerWasDropped(s) (hasMovedOn(s) && !isOwn(s, note[1 - s].signer))
#define isExcused(s) (resumedAlone(s) || signerWasDropped(s))
#define isLate (side[0].charter != note[0].charter || side[1].charter != note[1].charter)

inline exchange() {
	if
	:: !judgesOther(0) && !judgesOther(1) && !(isLate && (isExcused(0) || isExcused(1)) && hasMovedOn(0) && hasMovedOn(1)) ->
		printf("violation: neither note is judged\n");
		assert(false)
	:: resumedAlone(0) && judgesOther(0) ->
		printf("violation: a note that was cut off raises an alarm\n");
		assert(false)
	:: hasMovedOn(0) && hasMovedOn(1) && judgesOther(0) ->
		printf("witness: both sides enter one generation, and an old note shows their fork\n")
	:: judgesOther(0) && !(side[0].known & note[1].signer) ->
		printf("witness: a node that one side lacks signs a note that it judges\n")
	:: else
	fi
}

/* He may show any charter that was ever signed, and claim the reader's generation. */
#define framesWith(c, signer) (c < charters && judges(0, c, current(0).generation, side[0].policy, signer))
#define frames(signer) (framesWith(0, signer) || framesWith(1, signer) || framesWith(2, signer) || framesWith(CHARTERS - 1, signer))

inline frame() {
	if
	:: frames(THIEFS) || !isOwn(0, FOUNDING) && frames(FOUNDING) ->
		printf("violation: a thief's key raises an alarm\n");
		assert(false)
	:: !isOwn(0, FOUNDING) && !frames(FOUNDING) ->
		printf("witness: a dropped key is refused\n")
	:: else
	fi
}

#define maySign (charters < CHARTERS && amendments < AMENDMENTS)
#define mayAmend (amendments < AMENDMENTS)

active proctype world() {
	charter[0].nodes = FOUNDING;
	side[0].known = FOUNDING;
end:	do
	:: atomic {
		!isSplit ->
		isSplit = 1;
		side[1].charter = side[0].charter;
		side[1].policy = side[0].policy;
		side[1].known = side[0].known;
		printf("the history splits\n")
	}
	:: atomic { maySign -> addNode(0) }
	:: atomic { maySign && isSplit -> addNode(1) }
	:: atomic { maySign -> resume(0) }
	:: atomic { maySign && isSplit -> resume(1) }
	:: atomic { mayAmend && (applies(0, 1) || applies(0, 2) || applies(0, CHARTERS - 1)) -> applyAny(0) }
	:: atomic { mayAmend && isSplit && (applies(1, 1) || applies(1, 2) || applies(1, CHARTERS - 1)) -> applyAny(1) }
	:: atomic { mayAmend -> amend(0) }
	:: atomic { mayAmend && isSplit -> amend(1) }
	:: atomic { isSplit && !note[0].signer -> write(0) }
	:: atomic { isSplit && !note[1].signer -> write(1) }
	:: atomic { note[0].signer && note[1].signer -> exchange() }
	:: atomic { frame() }
	od
}
