#!/usr/bin/env bash
# A cluster of ee36c88 gets its first charter. Its nodes are then restored from a backup that has none.
. "$(dirname "$0")/frozen.bash"
thaw ee36c88
start 0 1 2
ready 0 1 2

as carol ls / 2>&1 >/dev/null | grep -q "root init" || bug "a command does not say that the root keys are missing"
as carol status --json 2>/dev/null | grep -q root_keys || bug "status does not say that the root keys are missing"
as bob root init && bug "somebody who is no administrator has made the root keys"
ada root init --root-key $T/root --recovery-key $T/recovery >$T/keys || bug "the administrator cannot make the root keys"
for user in bob carol; do
  [ "$(ada note | as $user compare --trusted -)" = consistent ] || bug "$user cannot confirm the root keys"
done
[ -z "$(as carol ls / 2>&1 >/dev/null)" ] || bug "a command still warns"
ada root init | cmp - $T/keys || bug "a second run has changed the root keys"
as carol root list | cmp - $T/keys || bug "a colleague sees other root keys"
mv $T/root $T/away
ada user admin bob yes >/dev/null && bug "an administrator was appointed without a root key"

# The recovery key opens what was saved long before it was made.
as spare join --user ada --device spare "$(ada invite)" >/dev/null || exit 2
as spare root claim --root-key $T/recovery || bug "a new device cannot take office"
holds spare /private/old "under the first key"
as bob note | as carol compare - || bug "two honest notes are not consistent"

crash 0 1 2
for n in 0 1 2; do
  empty $n
  "$FG" node restore $T/n$n $T/backup || exit 2
done
start 0 1 2
ready 0 1 2
ada ls /
[ $? = 4 ] || bug "the restore raises no alarm"
ada resume --root-key $T/away "$(ada resume)" || bug "the administrator cannot resume"
for user in bob carol; do as $user recover || bug "$user cannot recover"; done
as carol root list | cmp - $T/keys || bug "the restored history has other root keys"
all_that_was_frozen_is_there
