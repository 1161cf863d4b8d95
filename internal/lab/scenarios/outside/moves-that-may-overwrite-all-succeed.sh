#!/bin/bash
# 412 is for writers who give a condition (docs/gateway.md), and RFC 4918 9.9.4 has it for a MOVE only with "Overwrite: F". Clients that upload to a name
# of their own and then move that to one new name, with "Overwrite: T", get 412 if another has been first by a moment. Their files stay where they were.
. "$(dirname "$0")/lib.bash"
cluster
gateway
wrong=0
for round in $(seq 30); do
	moves=()
	for i in 1 2 3 4 5 6; do
		is_success "$(ask PUT /tmp-$round-$i -d $i)" || broken "PUT"
		moves+=(-o /dev/null "$URL/tmp-$round-$i")
	done
	together=(--parallel --parallel-immediate)
	control && together=()
	curl -s -m 60 "${together[@]}" -w '%{http_code}\n' -X MOVE -H "Destination: $URL/final-$round" -H 'Overwrite: T' "${moves[@]}" >statuses 2>/dev/null
	[ "$(grep -c '^[24]' statuses)" = 6 ] || broken "MOVE gave $(<statuses)"
	wrong=$((wrong + $(grep -c 412 statuses)))
done
[ $wrong = 0 ] || fault "$wrong of 180 MOVEs that may overwrite got 412"
