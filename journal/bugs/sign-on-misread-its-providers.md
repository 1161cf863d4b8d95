# Sign-on refused sound providers, and blamed callers for outages

Date: 2027-01-10. Status: fixed.

**Found by** an independent test against outside services and formats. Nobody could log in where `email_verified` comes only from UserInfo, or where a token names its project too. A 503 for the keys was called an invalid token. A `keys-file` in UTF-16, or with one unknown key, was refused.

**Cause.** Only the ID token was read, the jobs' rule on audiences was applied to people, and every error of the verifier counted as a refusal.

**Fix.** Missing claims come from UserInfo, for the same subject and address. A person's token may have other audiences if `azp` is this client. An outage has exit code 3, and a code is sent again only if the provider rejects the way in which the client proved itself. The record of traded tokens is now synced to disk.

**Test.** `faults_test.go` in `signon`. No real provider was run again.

**Cost.** A sync of the disk for each trade.
