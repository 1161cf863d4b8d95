package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"path/filepath"
	"strings"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/server/node"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// playground founds a file system on one node, and opens alice's home. A real
// program would only call Open, on a home that "forkguard join" made.
func playground(ctx context.Context) (alice *client.Client, dir string, stop func()) {
	dir = must(os.MkdirTemp("", "example"))
	l, options := must(net.Listen("tcp", "127.0.0.1:0")), client.Options{Home: filepath.Join(dir, "alice")}
	must(client.NewDevice(options.Home, "alice", "laptop", nil))
	genesis := must(client.Found(ctx, options, []client.NodeInfo{{Key: must(node.Init(dir)), Addr: l.Addr().String()}}))
	server := must(node.Start(node.Config{KeyFile: filepath.Join(dir, "key"), DataDir: filepath.Join(dir, "data"), Genesis: genesis, Listener: l}))
	alice = must(client.Open(ctx, options))
	return alice, dir, func() { check(errors.Join(alice.Close(ctx), server.Close(), os.RemoveAll(dir))) }
}

func Example() {
	ctx := context.Background()
	c, _, stop := playground(ctx)
	defer stop()

	_, err := c.WriteFile(ctx, "/hello.txt", []byte("Hello!"))
	check(err)
	data, info, err := c.ReadFile(ctx, "/hello.txt")
	switch {
	case errors.Is(err, client.ErrTampering):
		fmt.Println("the servers lied:", err)
	case errors.Is(err, client.ErrNoAnswer):
		fmt.Println("try again later:", err)
	case err == nil:
		fmt.Printf("%s wrote %q\n", info.Writer, data)
	}
	// Output: alice wrote "Hello!"
}

// An update is all or nothing, and can rest on a version that was read.
func ExampleClient_Apply() {
	ctx := context.Background()
	c, _, stop := playground(ctx)
	defer stop()

	first := must(c.WriteFile(ctx, "/latest", []byte("1.0")))
	for _, release := range []string{"1.1", "2.0"} {
		content := must(c.Upload(ctx, "/latest", strings.NewReader(release)))
		_, err := c.Apply(ctx,
			client.Mkdir("/"+release, client.Attr{}),
			client.Write("/latest", content, client.Attr{}).IfVersion(first.Version(0)))
		fmt.Println(err)
	}
	_, err := c.Stat(ctx, "/2.0")
	fmt.Println(err)
	// Output:
	// <nil>
	// write /latest: changed meanwhile
	// stat /2.0: no such file or directory
}

func ExampleClient_Enrol() {
	ctx := context.Background()
	alice, dir, stop := playground(ctx)
	defer stop()

	// Bob, on his own machine, with alice's invitation:
	home := filepath.Join(dir, "bob")
	must(client.NewDevice(home, "bob", "desktop", nil))
	check(client.Accept(home, alice.Invitation()))
	request := must(client.ReadRequest(home))

	// Alice, with bob's request:
	check(alice.Enrol(ctx, request))
	must(alice.Apply(ctx, client.Mkdir("/private", client.Attr{})))
	check(alice.SetRule(ctx, client.Rule{Path: "/private", Readers: []string{"alice"}, Writers: []string{"alice"}}))

	bob := must(client.Open(ctx, client.Options{Home: home}))
	defer bob.Close(ctx)
	_, _, err := bob.ReadDir(ctx, "/private")
	fmt.Println(err)
	// Output: list /private: permission denied: not a reader of this directory
}
