package main

import (
	"crypto/rand"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// An s3Cluster is three nodes as an operator would run them, on a real store.
// Their one user is the default home's.
type s3Cluster struct {
	shell
	url    *url.URL
	store  *minio.Client
	bucket string
	nodes  []*exec.Cmd
}

func newS3Cluster(t *testing.T) *s3Cluster {
	// For this switch, see onS3 in internal/server/blocks/s3_test.go.
	if os.Getenv("FORKGUARD_TEST_S3") == "" {
		skip.Loudly(t, "S3", "there is no store. Run: .ci/ceph go test ./cmd/forkguard -run S3")
	}
	c := &s3Cluster{shell: newShell(t), url: fixture.Must(url.Parse(os.Getenv("FORKGUARD_TEST_S3")))}
	secret, _ := c.url.User.Password()
	c.store = fixture.Must(minio.New(c.url.Host, &minio.Options{Creds: credentials.NewStaticV4(c.url.User.Username(), secret, "")}))
	c.ok(fmt.Sprintf("echo export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s >keys", c.url.User.Username(), secret))
	for n := range 3 {
		c.ok(fmt.Sprintf("mkdir n%d; forkguard node init n%[1]d --addr %s | tee n%[1]d/name >>names", n, freeAddr(t)))
	}
	c.ok("forkguard found $(cat names); for n in n?; do cp genesis $n; done")
	c.useNewBucket()
	c.start()
	return c
}

func (c *s3Cluster) useNewBucket() {
	c.bucket = strings.ToLower(rand.Text())
	if err := c.store.MakeBucket(c.Context(), c.bucket, minio.MakeBucketOptions{}); err != nil {
		c.Fatal(err)
	}
	if err := c.store.EnableVersioning(c.Context(), c.bucket); err != nil {
		c.Fatal(err)
	}
	c.ok(fmt.Sprintf(`for n in n?; do
		printf 'listen = "%%s"\n[s3]\nendpoint = "http://%s"\nbucket = "%s"\nprefix = "fs"\n' $(cut -d@ -f2 $n/name) >$n/node.toml
	done`, c.url.Host, c.bucket))
}

// start empties the nodes' caches, so that what is read comes from the store.
func (c *s3Cluster) start() {
	c.ok("rm -rf n?/data/blocks/cache")
	for n := range 3 {
		c.nodes = append(c.nodes, c.background(fmt.Sprintf(". ./keys; exec forkguard node run n%d 2>>n%[1]d/log", n)))
	}
	c.ok("until test $(forkguard cluster status | grep -c ready) = 3; do sleep 0.1; done")
}

func (c *s3Cluster) stop(signal syscall.Signal) {
	for _, node := range c.nodes {
		node.Process.Signal(signal)
		node.Wait()
	}
	c.nodes = nil
}

// until repeats a script until the bucket holds from least to most bytes, in all its versions.
func (c *s3Cluster) until(least, most int64, script string) {
	c.Helper()
	for end := time.Now().Add(90 * time.Second); ; c.ok(script) {
		var size int64
		for o := range c.store.ListObjects(c.Context(), c.bucket, minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
			if size += o.Size; o.Err != nil {
				c.Fatal(o.Err)
			}
		}
		if least <= size && size <= most {
			return
		}
		if time.Now().After(end) {
			c.Fatalf("the bucket holds %d bytes:\n%s", size, c.ok("tail -n 5 n?/log"))
		}
	}
}

const mb = 1 << 20

func TestGarbageIsCollectedInS3(t *testing.T) {
	c := newS3Cluster(t)
	c.ok(`head -c 5M /dev/urandom >kept; head -c 20M /dev/urandom >old; head -c 2M /dev/urandom >last
		forkguard put kept /f; echo small | forkguard put - /small; forkguard snapshot add kept; forkguard rm /small
		forkguard put old /f; forkguard stat /f >/dev/null; forkguard put last /f
		mkfifo pipe; forkguard put - /abandoned <pipe & exec 3>pipe; head -c 40M /dev/urandom >&3; kill -9 $!`)
	c.until(30*mb, 70*mb, "sleep 0.1")
	// This comes and goes while the sweeps run, so each save races with them.
	const churn = `head -c 300K old | forkguard put - /churn && forkguard check /churn && forkguard rm /churn || test $? = 1; sleep 0.5`
	c.ok("forkguard retention 4s")
	c.until(7*mb, 8*mb, churn)
	c.stop(syscall.SIGKILL)
	c.start()
	c.prints("forkguard cat /f | cmp - last; forkguard cat --at kept /f | cmp - kept; forkguard cat --at kept /small", "small\n")
	c.ok("forkguard check; forkguard check --at kept; forkguard snapshot remove kept")
	c.until(2*mb, 3*mb, churn)
	// What was freed is uploaded again, though some nodes' caches still have it.
	c.ok("forkguard retention forever; forkguard put old /again")
	c.stop(syscall.SIGKILL)
	c.start()
	c.ok("forkguard check")
}

func TestBackupAndRestoreWithS3(t *testing.T) {
	c := newS3Cluster(t)
	const restore = "rm -r n?/data; for n in n?; do forkguard node restore $n backup; done"
	c.ok(`mkdir tree; head -c 9M /dev/urandom >tree/big; for i in {1..50}; do echo $i >tree/$i; done
		forkguard put -r tree /tree; forkguard snapshot add first; forkguard node backup n0 backup; echo new | forkguard put - /tree/1`)
	c.prints("forkguard node backup n1 backup | grep blocks", "blocks copied: 1\n")
	const good = "rm -rf out forkguard/cache; forkguard check >&2; forkguard get -r --at first /tree out; diff -r tree out; forkguard cat /tree/1"

	// First the nodes alone are lost, and then the bucket too.
	for _, lost := range []func(){func() {}, c.useNewBucket} {
		c.ok("forkguard node backup n2 backup")
		c.stop(syscall.SIGKILL)
		lost()
		c.ok(restore)
		c.start()
		c.prints(good, "new\n")
		c.until(9*mb, 10*mb, "sleep 0.2")
		c.ok("until test $(cat n?/data/blocks/*.pack1 | wc -c) = 0; do sleep 0.2; done")
		c.stop(syscall.SIGKILL)
		c.start()
		c.prints(good, "new\n")
	}
}

func TestAWrongS3ConfigurationIsNamed(t *testing.T) {
	c := newS3Cluster(t)
	c.ok("mkdir bad; cp n0/{key,genesis,node.toml} bad")
	c.exits(1, ". ./keys; AWS_SECRET_ACCESS_KEY=wrong forkguard node run bad", "s3: the store refuses the keys", "AWS_ACCESS_KEY_ID")
	c.exits(1, `. ./keys; sed -i 's/^bucket.*/bucket = "other"/' bad/node.toml; forkguard node run bad`, "s3.bucket: ")
	c.ok("test ! -e bad/data")
}

func TestSavesFailClearlyWhileS3IsDown(t *testing.T) {
	c := newS3Cluster(t)
	c.ok("head -c 1M /dev/urandom >f; forkguard put f /f; for n in n?; do cp $n/node.toml $n/good; done")
	c.stop(syscall.SIGTERM)
	c.ok(`sed -i 's|^endpoint.*|endpoint = "http://` + freeAddr(t) + `"|' n?/node.toml`)
	c.start()
	c.exits(3, "head -c 1M /dev/urandom | forkguard put - /g", "cannot reach their object store")
	c.exits(3, "rm -rf forkguard/cache; forkguard cat /f", "cannot reach their object store")
	c.stop(syscall.SIGTERM)
	c.ok("for n in n?; do cp $n/good $n/node.toml; done")
	c.start()
	c.prints("forkguard cat /f | cmp - f; forkguard ls /", "f\n")
}
