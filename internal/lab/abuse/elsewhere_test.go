package abuse_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/abuse"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// strangerVariable makes the test's program a stranger. It holds an attack's number and a node's address.
const strangerVariable = "FORKGUARD_TEST_STRANGER"

func TestMain(m *testing.M) {
	var attack int
	var node format.Node
	if _, err := fmt.Sscan(os.Getenv(strangerVariable), &attack, &node.Addr); err != nil {
		os.Exit(m.Run())
	}
	abuse.StrangerAttacks[attack].Strike(context.Background(), node)
	go abuse.StrangerAttacks[attack].Repeat(context.Background(), node)
	fmt.Println("attacking")
	io.Copy(io.Discard, os.Stdin) // which ends with the test, even if that is killed
}

// repeatElsewhere repeats one of the StrangerAttacks until stop is called, and returns after the first volley.
// It uses another process, or its hundreds of busy goroutines would share a run queue with the node and the client.
func repeatElsewhere(t *testing.T, attack int, node format.Node) (stop func()) {
	stranger := exec.Command(fx.Must(os.Executable()))
	stranger.Env = append(os.Environ(), fmt.Sprintf("%s=%d %s", strangerVariable, attack, node.Addr))
	stranger.Stderr = os.Stderr
	input := fx.Must(stranger.StdinPipe())
	output := fx.Must(stranger.StdoutPipe())
	must(t, "the stranger starts", stranger.Start())
	_, err := fmt.Fscanln(output, new(string))
	must(t, "the stranger attacks", err)
	return func() {
		input.Close()
		must(t, "the stranger ends", stranger.Wait())
	}
}
