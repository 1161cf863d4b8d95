# A job lost all its directories with its token's first

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. Its maker was taken out of the readers of that one alone.

**Cause.** The keys of the first directory stood in for those of the zones that a job only passes through.

**Fix.** `secret.Keyless` stands in, and needs no key.

**Test.** `job-loses-all-directories-with-its-tokens-first`.
