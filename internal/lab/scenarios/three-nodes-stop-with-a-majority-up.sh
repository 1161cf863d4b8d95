#!/bin/bash
# A known limit: with one of three voters down, a crash of a second stops the cluster until the first is back, since the
# second cannot know that its disk is the one it left. Here its disk has indeed gone back, so going on would lose a save.
# What does hold: nothing wrong is answered, the nodes say whom they wait for, and all goes on by itself once that
# node starts. An orderly restart needs no wait, and neither does the same crash among five voters.
. "$(dirname "$0")/rebuild.bash"
waits_and_says_why() {
  await "cluster status says whom the voters wait for" status_says "not voting yet: nodes \[$1\]"
  as ada --timeout 10s ls /; [ $? = 3 ] || bug "a read does not time out"
}

found 0 1 2; start 0 1 2; ready 0 1 2; save first
crash 2; save second
stop 1; start 1; save orderly
crash 1; start 1; waits_and_says_why 2
start 2; ready 0 1 2; all_is_there

# Only nodes 0 and 1 have the last save. Node 0 dies, and node 1 forgets it. Nodes 1 and 2 see just what they saw above.
crash 1; cp -a $T/n1 $T/old; start 1; ready 1
crash 2; make_dirs last 1
crash_together 0 1; rm -r $T/n1; mv $T/old $T/n1
start 1 2; waits_and_says_why 0
start 0; ready 0 1 2; has_dirs last1; all_is_there

add 3; add 4; start 3 4; ready 3 4
await "five vote" has 0 node_voters -eq 5
crash 2; save five
crash 1; start 1; save crashed
await "the restarted node votes" has 1 node_voter -eq 1
all_is_there
