/*
 * Seals and notes. Two honest devices work while the servers may fork them, and
 * then they exchange notes. Alice's branch is always true. Until Bob's has the
 * revocation, revoked keys can make him jump to a forged header on it.
 *
 * The claims, for two sealed notes:
 *   - if the devices finished operations on different branches, both say "forked";
 *   - if Bob finished one on a false state, and Alice has seen the revocation,
 *     at least one says "forked".
 * And for any two notes: if the devices are on one true history, neither says so.
 */

#ifndef EPOCHS
#define EPOCHS 4
#endif
#define MAX_COUNTER 2

/* The rules. Setting one to 0 switches it off. */
#ifndef SEALS /* A note settles a comparison only if its device is sealed. */
#define SEALS 1
#endif
#ifndef VIEWS /* A seal applies only on a history that holds its view. */
#define VIEWS 1
#endif
#ifndef NOTE_POLICY /* A note's header must have the policy that the reader's own chain gives. */
#define NOTE_POLICY 1
#endif
#ifndef AFTER /* A policy's hash covers the header before each amendment, and not only its epoch. */
#define AFTER 1
#endif

/* Setting this to 0 leaves the revoked keys out. */
#ifndef FORGERY
#define FORGERY 1
#endif

#define ALICE 0
#define BOB 1

/*
 * The two histories agree up to epoch `common`, and a device may lag behind that.
 * Of a branch after it, only the last header matters.
 */
typedef Header {
	byte policy; /* 0, or the revocation's place: its epoch, plus 8 if the header before was false */
	byte counter[2];
	bit isFalse
}
Header shared[EPOCHS + 1];
Header last[2];
byte head[2];
byte common;

/* What each device keeps. Epochs stand for the histories that end with them. */
byte settled[2];   /* its last acknowledged seal's counter */
bit pending[2];
byte view[2];      /* of the pending seal */
byte finished[2];  /* its head when it last finished an operation */
byte covered[2];   /* the view of its last acknowledged seal */
bit readFalse;     /* Bob has finished an operation on a false state */

inline copy(to, from) {
	to.policy = from.policy;
	to.counter[ALICE] = from.counter[ALICE];
	to.counter[BOB] = from.counter[BOB];
	to.isFalse = from.isFalse
}

inline raise(result, high) {
	do
	:: result < high -> result++
	:: break
	od
}

#define hasPlace(d, signer) (pending[signer] && last[d].counter[signer] == settled[signer] && \
	(!VIEWS || signer == d || view[signer] <= common && view[signer] <= head[d]))

/* The device replays a new epoch, which holds a seal, the revocation or only reads. */
inline replay(d) {
	if
	:: hasPlace(d, ALICE) ->
		last[d].counter[ALICE]++;
		printf("device %d replays Alice's seal\n", d)
	:: hasPlace(d, BOB) ->
		last[d].counter[BOB]++;
		printf("device %d replays Bob's seal\n", d)
	:: last[d].policy == 0 ->
		last[d].policy = head[d] + 1 + (AFTER && last[d].isFalse -> 8 : 0);
		printf("device %d replays the revocation in epoch %d\n", d, head[d] + 1)
	:: printf("device %d replays an epoch of reads\n", d)
	fi;
	head[d]++
}

inline acknowledge(d) {
	if
	:: pending[d] && last[d].counter[d] > settled[d] ->
		settled[d]++;
		covered[d] = view[d];
		pending[d] = 0;
		view[d] = 0
	:: else
	fi
}

#define unforked (head[ALICE] <= common && head[BOB] <= common)

inline advance(d) {
	if
	:: head[d] < common ->
		head[d]++;
		copy(last[d], shared[head[d]]);
		printf("device %d catches up to epoch %d\n", d, head[d])
	:: head[d] == common && unforked ->
		replay(d);
		common++;
		copy(shared[common], last[d])
	:: head[d] >= common ->
		printf("on a branch of its own, ");
		replay(d)
	fi;
	acknowledge(d)
}

/* The forged vector may say anything, but a counter that falls is an alarm. */
inline forge() {
	head[BOB]++;
	last[BOB].isFalse = 1;
	raise(last[BOB].counter[ALICE], MAX_COUNTER);
	raise(last[BOB].counter[BOB], MAX_COUNTER);
	printf("Bob jumps to a forged epoch %d, with counters %d and %d\n", head[BOB], last[BOB].counter[ALICE], last[BOB].counter[BOB]);
	acknowledge(BOB)
}

inline finish(d) {
	finished[d] = head[d];
	readFalse = readFalse || last[d].isFalse;
	printf("device %d finishes an operation\n", d)
}

inline signSeal(d) {
	pending[d] = 1;
	view[d] = head[d];
	printf("device %d signs a seal\n", d)
}

#define sealed(d) (!SEALS || finished[d] <= covered[d])
#define sameSizeOtherRoot (head[ALICE] == head[BOB] && head[ALICE] > common)
#define counterFalls(d, later) (head[d] <= head[later] && \
	(last[d].counter[ALICE] > last[later].counter[ALICE] || last[d].counter[BOB] > last[later].counter[BOB]))

/* A device cannot judge a later header whose policy it has not heard of. */
#define policyAt(d, epoch) (last[d].policy % 8 <= epoch -> last[d].policy : 0)
#define wrongPolicy(d, other) (head[other] <= head[d] -> \
	last[other].policy != policyAt(d, head[other]) : last[other].policy == 0 && last[d].policy != 0)

#define clash (sameSizeOtherRoot || counterFalls(ALICE, BOB) || counterFalls(BOB, ALICE))
#define saysForked(d, other) (clash || NOTE_POLICY && wrongPolicy(d, other))

#define bothSealed (sealed(ALICE) && sealed(BOB))
#define eitherSaysForked (saysForked(ALICE, BOB) || saysForked(BOB, ALICE))
#define bothSayForked (saysForked(ALICE, BOB) && saysForked(BOB, ALICE))
#define fooledBehindRevocation (readFalse && last[ALICE].policy != 0 && bothSealed)
#define finishedApart (!last[BOB].isFalse && finished[ALICE] > common && finished[BOB] > common && bothSealed)
#define together (!last[BOB].isFalse && (head[ALICE] <= common || head[BOB] <= common))

inline exchangeNotes() {
	if
	:: fooledBehindRevocation && eitherSaysForked ->
		printf("witness: notes catch a fooled device\n")
	:: fooledBehindRevocation && !eitherSaysForked ->
		printf("violation: notes miss a fooled device\n");
		assert(false)
	:: finishedApart && bothSayForked ->
		printf("witness: notes catch a fork\n")
	:: finishedApart && !bothSayForked ->
		printf("violation: notes miss a fork\n");
		assert(false)
	:: together && !eitherSaysForked && last[ALICE].policy != last[BOB].policy ->
		printf("witness: notes with different policies agree\n")
	:: together && eitherSaysForked ->
		printf("violation: notes raise a false alarm\n");
		assert(false)
	:: else
	fi
}

#define canSeal(d) (!pending[d] && settled[d] < MAX_COUNTER && finished[d] > covered[d])

active proctype world() {
	do
	:: atomic { head[ALICE] < EPOCHS -> advance(ALICE) }
	:: atomic { head[BOB] < EPOCHS -> advance(BOB) }
	:: atomic { FORGERY && head[BOB] < EPOCHS && head[BOB] >= common && last[BOB].policy == 0 -> forge() }
	:: atomic { finished[ALICE] < head[ALICE] -> finish(ALICE) }
	:: atomic { finished[BOB] < head[BOB] -> finish(BOB) }
	:: atomic { canSeal(ALICE) -> signSeal(ALICE) }
	:: atomic { canSeal(BOB) -> signSeal(BOB) }
	:: atomic { exchangeNotes() }
	od
}
