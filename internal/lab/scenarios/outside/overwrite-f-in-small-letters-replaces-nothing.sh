#!/bin/bash
# "Overwrite: F" keeps a COPY from replacing its destination (RFC 4918 10.6), and that grammar's letters have no case (RFC 2616 2.1).
# With "f", or a value that is not understood such as "false", the gateway replaces the destination, even a whole directory.
. "$(dirname "$0")/lib.bash"
cluster
gateway
for dir in v1 v2; do must as alice mkdir /team/$dir; done
save /team/v2/app released
no=f
control && no=F
status=$(ask COPY /v1/ -H "Destination: $URL/v2/" -H "Overwrite: $no")
[ "$(as alice cat /team/v2/app 2>&1)" = released ] || fault "a COPY with 'Overwrite: $no' got $status, and emptied its destination"
