#!/bin/bash
# A snapshot holds a private directory whose rule is later removed. Alice, the administrator, then changes laptops in an orderly way.
# Exit 0 if her new device can read that file from the snapshot.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
for d in kept retired; do as alice mkdir /$d; as alice rule set /$d --readers alice || exit 2; echo key | as alice put - /$d/k; done
as alice snapshot add v1 >/dev/null; as alice rm /kept/k /retired/k; as alice rule remove /retired || exit 2
[ "$(as alice cat --at v1 /retired/k)" = key ] || exit 2
request=$(as laptop join --user alice --device laptop $(as alice invite) 2>$T/joined) || exit 2
as alice approve --add-device --fingerprint $(grep -o 'is [-0-9a-f]*:' $T/joined | tr -d : | cut -c4-) $request >/dev/null 2>&1 || exit 2
as laptop revoke --appointees keep alice/dev >/dev/null 2>&1 || exit 2
[ "$(as laptop cat --at v1 /kept/k)" = key ] || exit 2   # control: where the rule stands
got=$(as laptop cat --at v1 /retired/k); echo "the only administrator's only device exits $? with '$got'"; [ "$got" = key ] || exit 1
