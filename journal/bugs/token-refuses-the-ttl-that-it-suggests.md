# `--ttl 90m` was refused

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. The error suggested 90m.

**Cause.** The flag used the parser of `retention`, for which "m" could be months.

**Fix.** It is minutes here: a token that ends too soon harms nothing.

**Test.** `token-refuses-the-ttl-that-it-suggests`.
