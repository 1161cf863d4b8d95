package verify

import (
	"testing"

	"pgregory.net/rapid"

	"forkguard.dev/forkguard/internal/core/format"
)

// The log is held against a plain table of what it has been shown. Its epochs have no list, an empty one, or one of two paths.
func TestAStateIsFreshJustIfEveryListUpToTheTicketIsKnownAndSparesTheRead(t *testing.T) {
	read, other := format.Path{{0, 1}}, format.Path{{0, 2}}
	summaryOf := func(path format.Path) format.Summary {
		return format.Summary{HasList: true, Touches: format.NewTouchList([]format.Touch{format.TouchOf(path)})}
	}
	kinds := []format.Summary{{}, summaryOf(read), {HasList: true}, summaryOf(other), summaryOf(other)}
	rapid.Check(t, func(t *rapid.T) {
		var (
			log         touchLog
			spares      = map[uint64]bool{}
			next, known uint64 // the log need know nothing before known
		)
		for range rapid.IntRange(0, 12).Draw(t, "epochs") {
			switch rapid.IntRange(0, 7).Draw(t, "event") {
			case 0:
				next++
				known = next
			case 1:
				known = max(known, rapid.Uint64Range(0, next).Draw(t, "accepted"))
				log.ForgetBefore(known)
			case 2: // a reply that is refused
				twin := log
				twin.Add(next, &kinds[1])
			}
			kind := rapid.IntRange(0, len(kinds)-1).Draw(t, "kind")
			log.Add(next, &kinds[kind])
			spares[next] = kind > 1
			if next++; kind == 0 {
				known = next
			}
		}
		for state := range next + 2 {
			for ticket := range next + 2 {
				want := state >= ticket || state >= known
				for number := state; number < ticket; number++ {
					want = want && spares[number]
				}
				queries := []format.Query{{Path: read}}
				if log.isFresh(state, ticket, false, queries) != want || log.isFresh(state, ticket, true, queries) != (state > ticket) {
					t.Fatalf("state %d and ticket %d are misjudged by %+v", state, ticket, log)
				}
			}
		}
	})
}
