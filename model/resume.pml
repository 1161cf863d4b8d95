/*
 * Ending a fork. The servers have rolled back to before a thief was revoked, so on
 * the branch that they show he is still an administrator and can vouch for anything.
 * Alice, an administrator, audits that branch and resumes on it. Carol then recovers.
 * Carol saw the revocation, and Alice may have.
 *
 * The claims, for each of the two who saw the revocation:
 *   - she never goes on with a policy that admits the thief or anyone he enrolled;
 *   - she never goes on with a false state, provided that Alice saw it too.
 *
 * Jumps are not spelled out. By vouch.pml, a device with no memory can be taken past
 * a forged header if, and only if, the policy there gives the servers enough keys.
 */

#ifndef EPOCHS
#define EPOCHS 8
#endif

/* The rules. Setting one to 0 switches it off. */
#ifndef RESUME_UNDOES /* Alice shuts out whoever was enrolled by a key that she knows was revoked. */
#define RESUME_UNDOES 1
#endif
#ifndef WHOLE_AUDIT /* She does not go on if her audit skipped to a horizon. For one before her head, a flag overrides that. */
#define WHOLE_AUDIT 1
#endif
#ifndef REVOKE_FIRST /* She revokes again and audits through that, and only then raises the generation. */
#define REVOKE_FIRST 1
#endif
#ifndef RECOVER_REFUSES /* Carol refuses a policy that admits anyone whom such a key enrolled. */
#define RECOVER_REFUSES 1
#endif
#ifndef REVIVED /* Carol refuses a policy that admits a key that she knows was revoked. */
#define REVIVED 1
#endif

/* Setting this to 0 leaves forged headers out, so that an attack must do without them. */
#ifndef FORGERY
#define FORGERY 1
#endif

/* The end of the branch. Epoch 0 is the last that it shares with the revocation's. */
byte tip;
byte lastForged;     /* or 0 */
bit thief = 1;       /* the policy admits him */
bit accomplice;      /* it admits an administrator whom he enrolled */

bit aliceKnows;
byte audited;        /* her audit has come this far */

#define hostileKeys (thief || accomplice)

/* The servers add epochs. While Alice's amendment is on its way, another would make it fail. */
inline grow(mayAmend) {
	do
	:: tip < EPOCHS ->
		tip++
	:: tip < EPOCHS && FORGERY && hostileKeys ->
		tip++;
		lastForged = tip;
		printf("epoch %d is forged\n", tip)
	:: tip < EPOCHS && mayAmend && thief && !accomplice ->
		tip++;
		accomplice = 1;
		printf("in epoch %d the thief enrols an administrator\n", tip)
	:: tip < EPOCHS && mayAmend && thief ->
		tip++;
		thief = 0;
		printf("in epoch %d the thief revokes himself\n", tip)
	:: break
	od
}

/* An audit skips to the horizon, which hostile keys can date, and replays the rest. */
inline audit() {
	if
	:: lastForged > audited && !(WHOLE_AUDIT && aliceKnows) ->
		printf("the audit starts at a horizon in epoch %d\n", lastForged)
	:: lastForged <= audited
	fi;
	audited = tip;
	printf("Alice has audited up to epoch %d\n", tip)
}

inline amend() {
	grow(0);
	tip < EPOCHS;
	tip++;
	thief = thief && !aliceKnows;
	accomplice = accomplice && !(RESUME_UNDOES && aliceKnows);
	printf("epoch %d applies Alice's amendment\n", tip)
}

inline judge() {
	if
	:: hostileKeys ->
		printf("violation: a revoked administrator's power survives\n");
		assert(false)
	:: !hostileKeys && lastForged > 0 && aliceKnows ->
		printf("violation: a new generation starts on a false state\n");
		assert(false)
	:: else
	fi
}

/* A statement that cannot run is a refusal, and ends the run. */
active proctype world() {
	if
	:: aliceKnows = 1
	:: printf("Alice has not seen the revocation\n")
	fi;
	grow(1);
	audit();
	grow(1);
	if
	:: REVOKE_FIRST && aliceKnows ->
		amend();
		grow(1);
		audit()
	:: else
	fi;
	amend();
	if
	:: aliceKnows ->
		printf("witness: Alice resumes\n");
		judge()
	:: else
	fi;
	grow(1);
	if
	:: thief && tip < EPOCHS ->
		tip++;
		thief = 0;
		printf("in epoch %d Alice revokes the thief\n", tip)
	:: skip
	fi;
	!(REVIVED && thief) && !(RECOVER_REFUSES && accomplice);
	if
	:: aliceKnows -> printf("witness: Carol recovers\n")
	:: else -> printf("witness: Carol recovers after an administrator who missed the revocation\n")
	fi;
	judge()
}
