#!/bin/bash
# A traded token is kept out of every directory with readers of its own inside its paths, whenever that was made. `rule set --readers` also says
# that tokens which are added from now on can read nothing of what the directory held. But a job that first asks the service after that command has
# returned reads the private files with `get -r --at`, for up to a quarter of the rule's ttl (6 hours at most), with an unchanged client.
. "$(dirname "$0")/lib.bash"
cluster
must as alice mkdir /out
must as alice rule set /out --readers everyone --writers everyone
must as bob settings unattended-tokens yes
provider
control || serve_jobs bob /out
save /out/signing/key the-release-key
epoch=$(as alice log /out/signing/key | awk '{ print $1; exit }')
must as alice rule set /out/signing --readers bob,carol
grep -h 'from now on' must.out
control && serve_jobs bob /out
trade || broken "token trade: $(<trade.out)"
must job ls /out
job cat /out/signing/key 2>/dev/null && fault "the job reads the private file at present"
job get -r --at "$epoch" /out got 2>&1
job cat --at "$epoch" /out/signing/key >printed
grep -qrs the-release-key got printed && fault "a job that traded after /out/signing became private has read $(grep -rls the-release-key got printed): $(grep -rhs the-release-key got printed)"
exit 0
