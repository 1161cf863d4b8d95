package loopback

import "testing"

// With one host, a thousand ports would repeat some twenty times.
func TestAStoppedNodesAddressIsNotGivenAgain(t *testing.T) {
	given := map[string]bool{}
	for range 1000 {
		l, err := Listen()
		if err != nil {
			t.Fatal(err)
		}
		l.Close()
		if given[l.Addr().String()] {
			t.Fatalf("%v was given twice", l.Addr())
		}
		given[l.Addr().String()] = true
	}
}
