# Sourced, in place of rebuild.bash, by the scripts about a cluster that runs in two zones.
. "$(dirname "$0")/rebuild.bash"

# two_zones ZONE...: starts node N in the Nth zone. No command sets up two, so there is a third, whose node is then retired.
two_zones() {
  local zones=("$@" third) n all=$(seq 0 $#)
  for n in $all; do "$FG" node init $T/n$n --addr 127.0.0.1:$((7400 + n)) --zone ${zones[n]} >/dev/null || exit 2; done
  found $all; start $all; ready $all
  ada node remove $# || bug "the third zone cannot be retired"
  stop $#
}
