# A guest's `--home` replaced its host's

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of the connectors. A job's command emptied the device's log of deferred changes. A command with a relative `--home` saved past a lost lock, and a `sync` recorded its symlinks elsewhere, so that `put` published a local secret.

**Cause.** One field held both the flag and the folder. The host set it, and then parsed the guest's flags into it.

**Fix.** The flag has a field of its own. The folder is in `homeState`, which only the process's own command sets. See [the decision](../a-home-and-its-guests.md).

**Test.** `TestAGuestsFlagsDoNotReachItsHome`, `as_guests_test.go`, `a-jobs-guest-destroys-the-deferred-changes-of-its-homes-mount`, `guest-with-a-relative-home-saves-after-its-lock-is-lost`.
