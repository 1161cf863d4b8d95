//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
)

func randomText(seed byte, size int) string {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

// TestLargeFileIsSentEarly also changes its mind about what has been sent.
func TestLargeFileIsSentEarly(t *testing.T) {
	const size = 10 << 20
	cluster := startCluster(t)
	a, traffic := mountMetered(t, cluster, "alice", mount.Options{})
	b := mountAs(t, cluster, "bob", mount.Options{})
	for i, last := range []func(f *os.File, text string) (string, error){
		func(f *os.File, text string) (string, error) {
			_, err := f.WriteString("end")
			return text + "end", err
		},
		func(f *os.File, text string) (string, error) {
			_, err := f.WriteAt([]byte("start"), 0)
			return "start" + text[5:], err
		},
		func(f *os.File, text string) (string, error) { return text[:size/2], f.Truncate(size / 2) },
		func(f *os.File, text string) (string, error) {
			err := f.Truncate(0)
			_, errWrite := f.WriteAt([]byte("anew"), 0)
			return "anew", errors.Join(err, errWrite)
		},
	} {
		name, text := fmt.Sprint("/", i), randomText(byte(i), size)
		before, _ := traffic()
		f := open(t, a+name, os.O_WRONLY|os.O_CREATE)
		_, err := f.WriteString(text)
		check(t, err)
		await(t, "bytes to be sent before close", func() bool { sent, _ := traffic(); return sent-before > size/2 })
		wantNothing(t, b+name)
		text, err = last(f, text)
		check(t, errors.Join(err, f.Close()))
		wantFile(t, b+name, text)
	}
}

func TestNeighboursAreFetchedAhead(t *testing.T) {
	const files, size = 20, 30 << 10
	cluster := startCluster(t)
	for i := range files {
		_, err := cluster.Client("bob").WriteFile(t.Context(), fmt.Sprint("/", i), []byte(randomText(byte(i), size)))
		check(t, err)
	}
	dir, traffic := mountMetered(t, cluster, "alice", mount.Options{Stale: time.Minute})
	for i := range files {
		if wantFile(t, fmt.Sprint(dir, "/", i), randomText(byte(i), size)); i == 2 {
			await(t, "the other files", func() bool { _, received := traffic(); return received > files*size })
		}
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("gave up waiting for ", what)
		}
	}
}

func TestATreeThatIsReadOftenCostsNoMessagesAndStaysFresh(t *testing.T) {
	const files = 200
	cluster := startCluster(t)
	bob := cluster.Client("bob")
	changes := []client.Change{client.Mkdir("/tree", client.Attr{})}
	for i := range files {
		changes = append(changes, client.Write(fmt.Sprint("/tree/", i), nil, client.Attr{}))
	}
	_, err := bob.Apply(t.Context(), changes...)
	check(t, err)
	root, traffic := mountMetered(t, cluster, "alice", mount.Options{})
	warmUp := func() {
		await(t, "a walk that asks next to nothing", func() bool {
			before, _ := traffic()
			for i := range files {
				lstat(t, fmt.Sprint(root, "/tree/", i))
			}
			wantNothing(t, root+"/tree/missing")
			after, _ := traffic()
			return after-before < 10*files // One read sends over 100 bytes.
		})
	}
	warmUp()
	_, err = bob.WriteFile(t.Context(), "/tree/7", []byte("new"))
	check(t, err)
	wantFile(t, root+"/tree/7", "new")
	warmUp()
	_, err = bob.WriteFile(t.Context(), "/tree/missing", []byte("new"))
	check(t, err)
	wantFile(t, root+"/tree/missing", "new")
}
