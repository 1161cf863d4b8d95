# The mount's tests outlasted Go's limit

**How it showed.** On two shared cores `go test ./internal/access/mount` took over ten minutes, which is Go's limit for one package.
Who found it was not recorded.

**Cause.** The tests were short of CPU, so running more at once could not help. `TestTools` took about two fifths of the time, most of it to compile this project twice on a mount.
And `TestGitWhileLeadersDie` started three nodes before its turn, which then ran for minutes.

**Fix.** `TestTools` is in `internal/lab/mounttest`, with the same workload and a limit of its own. The other test waits for its turn first.
Without git or a C compiler `TestTools` used to fail, and now says what is not tested.

**Also.** `TestWritersOfAProtectedDirectoryTakeTurns` takes 26 s of CPU under the race detector. On a starved machine it ran into its deadline, so it now runs only without `-short`.

**Cost.** None outside the tests.
