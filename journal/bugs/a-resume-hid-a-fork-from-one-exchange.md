# A `resume` hid a fork from one exchange

Date: 2027-01-06. Status: current.

## How it showed

Bob and Carol had each finished a read on their own side of a fork. An administrator resumed on Bob's side. The servers moved him past that on true vouches, with no vector, and fell silent.
In an exchange of notes he called hers stale, and she called his unproven. No user's key was needed. A tester who played the servers found this at commit cec7ac7.

## The cause

A note left out a standing of an earlier generation than its head. That standing held the counter which proved the fork.

## The fix

A client refuses a reply that takes it into a new generation without the vector, and nodes send that. So its standing stays of its head's generation, and counts all that the old one did. A home that an older program has moved on gets such a standing with its next seal.

The first fix kept the old standing in the note. A tester of that fix showed that anybody could then raise a false alarm, by joining a head of today to a standing that a restore had cut off. It was undone.

## The tests

`TestAJumpPastAResumeHidesNoFork`, and `TestAStandingOfAnEarlierGenerationFramesNobody` for the first fix's mistake.
`TestNotesOfAnEarlierGenerationAreStale` relied on a jump with no vector. It now demands that such a jump is refused, and sets the old standing by hand.

## What it costs

After the first `resume`, a reply that passes over a change of the settings holds the vector too.
A tester of the client's fixes found that a new client therefore refuses honest replies of a node from just before this fix, as tampering, though with no lasting alarm. Upgrade the nodes first.
