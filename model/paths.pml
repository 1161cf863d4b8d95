/*
 * What a lease covers. This takes every small tree, a lease at each depth, and every
 * update of one or two changes. It makes the changes, notes each entry that they
 * alter, and holds that against the rules, which look only at the changes' paths.
 *
 * A lease covers its subtree, its own entry, and its ancestors but for their times.
 * The claims:
 *   - another's update that alters anything covered meets the lease;
 *   - if the holder's own does, then it ends the lease, or the cache makes the same
 *     changes or stops being current;
 *   - while that update is pending, the cache answers for no entry that it alters,
 *     nor for a directory above one, whose hash it alters;
 *   - no entry is in the subtrees of two leases, unless both are shared;
 *   - none is in the subtree of a lease and in a directory that was protected first.
 *
 * A path is a number. The root is 1, and the two names in n are 2n and 2n + 1. A file
 * is like an empty directory here.
 */

#define ROOT 1
#ifndef LAST /* With 9, two paths are three names deep. At most 15. */
#define LAST 9
#endif
#define CHANGES 2

/* The rules. Setting one to 0 switches it off. */
#ifndef ABOVE /* A path meets the leases above it. */
#define ABOVE 1
#endif
#ifndef AT /* It meets those at it. */
#define AT 1
#endif
#ifndef BELOW /* It meets those below it. */
#define BELOW 1
#endif
#ifndef TARGET /* A rename meets leases at both of its paths. */
#define TARGET 1
#endif
#ifndef WAS_THERE /* Only a directory that was there before the update is made without meeting any. */
#define WAS_THERE 1
#endif
#ifndef DISPLACES /* The holder's own change at or above the lease ends it. */
#define DISPLACES 1
#endif
#ifndef CROSSING /* After its own rename into or out of the lease, the cache is not current. */
#define CROSSING 1
#endif
#ifndef PENDING_ABOVE /* A pending change keeps the cache from answering for what is below it. */
#define PENDING_ABOVE 1
#endif
#ifndef PENDING_BELOW /* And for what is above it. */
#define PENDING_BELOW 1
#endif
#ifndef EITHER /* A shared take meets exclusive leases, as an exclusive one meets all. */
#define EITHER 1
#endif
#ifndef ABOVE_PROTECTED /* No lease is above a protected directory, as none is in one. */
#define ABOVE_PROTECTED 1
#endif

/* Setting this to 0 leaves out the last two claims. */
#ifndef TAKES
#define TAKES 1
#endif

#define parent(n) (n / 2)
#define within(n, dir) (n == dir || n / 2 == dir || n / 4 == dir || n / 8 == dir)
#define only(n) (1 << n)
#define has(set, n) ((set & only(n)) != 0)

mtype = { ensureDir, setAttr, remove, rename };

/* Sets of paths. */
int before, now;
int altered; /* the entry has come, gone, or has other attributes */
int touched; /* the directory has new times */
int silenced; /* the cache would not answer for it while the update is pending */
int followed, subtree;

byte lease, changes, path, to, n;
mtype action;
bit met, ended, notCurrent;

#define eachPath for (n : ROOT .. LAST)

/* This is search.leases. */
#define meets(p, dir) (p == dir -> AT : (ABOVE && within(p, dir) || BELOW && within(dir, p)))

inline choose(p, lowest) {
	p = lowest;
	do
	:: p < LAST -> p++
	:: break
	od
}

/* The names are alike, so the lease can be on the first of each. */
inline chooseTree() {
	if
	:: lease = 1
	:: lease = 2
	:: lease = 4
	fi;
	now = only(ROOT);
	for (n : ROOT + 1 .. LAST) {
		if
		:: has(now, parent(n)) -> now = now | only(n)
		:: !within(lease, n)
		fi
	}
	before = now;
	printf("the lease is on %d, and the set of paths is %d\n", lease, now)
}

inline clear(dir) {
	eachPath {
		if
		:: within(n, dir) && has(now, n) ->
			now = now & ~only(n);
			altered = altered | only(n)
		:: else
		fi
	}
	touched = touched | only(parent(dir))
}

#define scale(n) (n == path -> 1 : (n / 2 == path -> 2 : 4))
#define moved(n) (n + (to - path) * scale(n))

/* What would land beyond the last path is dropped. It would be below one that is altered anyway. */
inline move() {
	subtree = 0;
	eachPath {
		subtree = (within(n, path) && has(now, n) && moved(n) <= LAST -> subtree | only(moved(n)) : subtree)
	}
	clear(path);
	clear(to);
	now = now | subtree;
	altered = altered | subtree;
	subtree = 0
}

#define isEmpty(dir) (2 * dir > LAST || !has(now, 2 * dir) && !has(now, (2 * dir + 1)))

/* This is editor.change. It blocks where that would refuse. */
inline edit() {
	if
	:: has(now, parent(path)) ->
		action = ensureDir;
		if
		:: !has(now, path) ->
			now = now | only(path);
			altered = altered | only(path);
			touched = touched | only(parent(path))
		:: else
		fi
	:: has(now, path) ->
		action = setAttr;
		altered = altered | only(path)
	:: has(now, path) ->
		action = remove;
		clear(path)
	:: has(now, path) ->
		action = rename;
		choose(to, ROOT + 1);
		has(now, parent(to)) && !within(to, path) && isEmpty(to);
		move()
	fi
}

#define isRename (action == rename)
#define needsNoSearch (action == ensureDir && (has(before, path) || !WAS_THERE))
#define displaces (action != ensureDir && !(action == setAttr && path == lease) && (within(lease, path) || isRename && within(lease, to)))
#define crosses (isRename && within(path, lease) != within(to, lease))
#define overlaps(p, query) (query == p || PENDING_ABOVE && within(query, p) || PENDING_BELOW && within(p, query))
#define changing(query) (!(action == ensureDir && within(lease, path)) && (overlaps(path, query) || isRename && overlaps(to, query)))

/* These are search.change, Displaces, State.Follow and Device.changing. */
inline applyRules() {
	met = met || !needsNoSearch && (meets(path, lease) || TARGET && isRename && meets(to, lease));
	ended = ended || DISPLACES && displaces;
	notCurrent = notCurrent || CROSSING && crosses;
	eachPath {
		followed = (within(path, lease) && !crosses && (within(n, path) || isRename && within(n, to)) -> followed | only(n) : followed);
		silenced = (changing(n) -> silenced | only(n) : silenced)
	}
}

#define inside(n) within(n, lease)
#define isAncestor(n) (within(lease, n) && n != lease)
#define answerChanges(n) (inside(n) && (has(altered, n) || has(touched, n)))
#define isFalsified(n) (answerChanges(n) || isAncestor(n) && has(altered, n))
#define silencedUpwards(n) (has(silenced, n) && (!inside(parent(n)) || has(silenced, parent(n))) && has(silenced, lease))

inline judgeUpdate() {
	eachPath {
		if
		:: isFalsified(n) && !met ->
			printf("violation: an update alters what a lease covers without meeting it, at %d\n", n);
			assert(false)
		:: isFalsified(n) && has(altered, n) && !ended && !(inside(n) && (notCurrent || has(followed, n))) ->
			printf("violation: the cache misses its holder's update, at %d\n", n);
			assert(false)
		:: answerChanges(n) && !silencedUpwards(n) ->
			printf("violation: the cache answers for a pending update, at %d\n", n);
			assert(false)
		:: isAncestor(n) && has(touched, n) && !met ->
			printf("witness: an update beside a lease does not meet it\n")
		:: inside(n) && has(altered, n) && !has(silenced, (n ^ 1)) && !ended && !notCurrent ->
			printf("witness: the cache follows an update, and meanwhile answers beside it\n")
		:: isAncestor(n) && isRename && has(altered, n) && has(now, lease) ->
			printf("witness: a rename puts another directory in the lease's place\n")
		:: else
		fi
	}
}

inline change() {
	choose(path, ROOT + 1);
	edit();
	printf("%e %d %d\n", action, path, to);
	applyRules();
	judgeUpdate();
	changes++;
	path = 0;
	to = 0;
	action = 0
}

/* These are search.take and Policy.Leasable. `path` is asked for, and `to` is there already. */
inline judgeTake() {
	choose(path, ROOT);
	choose(to, ROOT);
	choose(n, ROOT);
	bit wantsExclusive, isExclusive;
	select (wantsExclusive : 0 .. 1);
	select (isExclusive : 0 .. 1);
	met = (wantsExclusive || EITHER && isExclusive) && meets(path, to);
	if
	:: within(n, path) && within(n, to) && !met && (wantsExclusive || isExclusive) ->
		printf("violation: an exclusive lease overlaps another, at %d\n", n);
		assert(false)
	:: within(n, path) && within(n, to) && !(within(path, to) || ABOVE_PROTECTED && within(to, path)) ->
		printf("violation: a lease covers a protected directory, at %d\n", n);
		assert(false)
	:: within(n, path) && within(n, to) && !met ->
		printf("witness: shared leases overlap\n")
	:: wantsExclusive && isExclusive && !met ->
		printf("witness: exclusive leases lie side by side\n")
	:: else
	fi
}

active proctype world() {
	if
	:: atomic { TAKES -> judgeTake() }
	:: atomic { chooseTree() }
		do
		:: atomic { changes < CHANGES -> change() }
		od
	fi
}
