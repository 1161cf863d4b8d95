package wire

import "fmt"

// Protocol returns the number in the names of the services that clients use.
func Protocol() uint32 {
	var number uint32
	fmt.Sscanf(string(Session), "forkguard%d/", &number)
	return number
}
