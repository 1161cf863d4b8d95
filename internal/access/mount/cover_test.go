//go:build linux

package mount_test

import (
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
)

// cover binds a new private file over a name, and returns that file's own path.
func cover(t *testing.T, name string) (private string) {
	private = t.TempDir() + "/private"
	write(t, private, "private")
	check(t, unix.Mount(private, name, "", unix.MS_BIND, ""))
	return private
}

// ranInOwnNamespace runs a test in a new mount namespace, where it returns false. A test that unmounts a cover needs that:
// any namespace that another program makes meanwhile would keep a copy of the cover, and the mount would keep its name.
func ranInOwnNamespace(t *testing.T) bool {
	needRoot(t)
	if os.Getenv("FORKGUARD_OWN_NAMESPACE") != "" {
		return false
	}
	again := exec.Command(os.Args[0], "-test.v", "-test.parallel=1", "-test.timeout=5m", "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), "FORKGUARD_OWN_NAMESPACE=1")
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	output, err := again.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	if !strings.Contains(string(output), "--- PASS: "+t.Name()+" ") {
		t.Skipf("%s", output)
	}
	return true
}

// coveredTree returns two mounts. On the first, a private file covers /top/app/f.
func coveredTree(t *testing.T, options mount.Options) (a, b, private string) {
	needRoot(t)
	a, b = twoMounts(t, options, mount.Options{})
	run(t, b, `mkdir -p top/app other; printf shared >top/app/f`)
	return a, b, cover(t, a+"/top/app/f")
}

func wantCovered(t *testing.T, name, private string) {
	t.Helper()
	write(t, private, "")
	write(t, name, "secret")
	wantFile(t, private, "secret")
}

var coverModes = map[string]mount.Options{"default": {}, "build": forBuilds, "shared": {AllowOther: true}}

func TestACoverOutlastsWhatAnotherMachineDoesToItsPath(t *testing.T) {
	if ranInOwnNamespace(t) {
		return
	}
	scripts := map[string]string{
		"edit":                  `printf new >top/app/f`,
		"replace":               `printf new >g; mv g top/app/f`,
		"remove":                `rm top/app/f`,
		"rename":                `mv top/app/f g`,
		"make a directory":      `rm top/app/f; mkdir top/app/f`,
		"remove its directory":  `rm -r top`,
		"replace its directory": `rm -r top; mkdir -p top/app; printf new >top/app/f`,
	}
	for mode, options := range coverModes {
		for name, script := range scripts {
			t.Run(mode+" "+name, func(t *testing.T) {
				a, b, private := coveredTree(t, options)
				check(t, unix.Unmount(a+"/top/app/f", 0))
				reader := open(t, a+"/top/app/f", os.O_RDONLY)
				check(t, unix.Mount(private, a+"/top/app/f", "", unix.MS_BIND, ""))
				run(t, b, script)
				run(t, a, `mkdir update; sync .`) // It ends a stale view.
				wantCovered(t, a+"/top/app/f", private)
				wantContent(t, reader, "shared")

				check(t, unix.Unmount(a+"/top/app/f", unix.MNT_DETACH))
				run(t, b, `rm -rf top; mkdir -p top/app; printf last >top/app/f`)
				run(t, a, `rmdir update; sync .`)
				wantContent(t, open(t, a+"/top/app/f", os.O_RDWR), "last")
			})
		}
	}
}

func TestACoverFollowsItsDirectory(t *testing.T) {
	for _, target := range []string{"/top/new", "/other/new"} {
		for _, first := range []string{"old name", "new name", "both names", "mkdir"} {
			t.Run(target+" "+first, func(t *testing.T) {
				a, b, private := coveredTree(t, mount.Options{})
				check(t, os.Rename(b+"/top/app", b+target))
				switch first {
				case "new name":
					wantCovered(t, a+target+"/f", private)
				case "both names":
					var looking sync.WaitGroup
					for range 8 {
						looking.Go(func() { os.Stat(a + "/top/app") })
						looking.Go(func() { os.Stat(a + target) })
					}
					looking.Wait()
				case "mkdir": // It locks the old parent, without which the kernel moves nothing.
					if os.Mkdir(a+"/top/app", 0o755) == nil {
						check(t, os.Remove(a+"/top/app"))
					}
				}
				wantNothing(t, a+"/top/app")
				wantCovered(t, a+target+"/f", private)
				wantFile(t, b+target+"/f", "shared")
			})
		}
	}
}

// Neither directory can move, since the other's cover keeps its new name taken.
func TestANameThatIsKeptForACoverLeadsToNothingElse(t *testing.T) {
	if ranInOwnNamespace(t) {
		return
	}
	a, b, private := coveredTree(t, mount.Options{})
	run(t, b, `printf shared >other/f; printf app >top/app/g; printf other >other/g`)
	second := cover(t, a+"/other/f")
	run(t, b, `mv other aside; mv top/app other; mv aside top/app`)
	wantCovered(t, a+"/top/app/f", private)
	wantCovered(t, a+"/other/f", second)
	_, readErr := os.ReadFile(a + "/other/g")
	_, listErr := os.ReadDir(a + "/other")
	for _, err := range []error{readErr, listErr, unix.Unlink(a + "/other/g"), os.Mkdir(a+"/other/d", 0o755), os.Chmod(a+"/other", 0o700)} {
		wantErr(t, err, unix.ESTALE)
	}
	check(t, unix.Unmount(a+"/other/f", unix.MNT_DETACH))
	wantFile(t, a+"/other/g", "app")
	wantFile(t, a+"/top/app/g", "other")
	wantCovered(t, a+"/other/f", private)
}

func TestACoveredFileOpensByTheNameThatAnotherMachineHasGivenIt(t *testing.T) {
	a, b, private := coveredTree(t, mount.Options{})
	check(t, os.Rename(b+"/top/app/f", b+"/g"))
	wantCovered(t, a+"/top/app/f", private)
	renamed := open(t, a+"/g", os.O_RDONLY)
	wantCovered(t, a+"/top/app/f", private)
	check(t, renamed.Chmod(0o600))
	wantContent(t, renamed, "shared")
}

func TestACoverOutlastsALookupThatFails(t *testing.T) {
	needRoot(t)
	cluster := startCluster(t)
	alice := cluster.Client("alice")
	_, err := alice.Apply(t.Context(), client.Mkdir("/app", client.Attr{}), client.Write("/app/f", nil, client.Attr{}))
	check(t, err)
	root := mountAs(t, cluster, "bob", mount.Options{})
	cover(t, root+"/app/f")
	check(t, alice.Revoke(t.Context(), "bob"))
	_, err = os.Stat(root + "/app/f")
	wantErr(t, err, unix.ENOMEM)
	run(t, "/", `grep -q ' `+root+`/app/f ' /proc/self/mountinfo`)
}

func TestACoverOnABindMountOfADirectoryStays(t *testing.T) {
	if ranInOwnNamespace(t) {
		return
	}
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, b, `mkdir 'my app'; printf shared >'my app/f'`)
	volume := t.TempDir()
	check(t, unix.Mount(a+"/my app", volume, "", unix.MS_BIND, ""))
	defer unix.Unmount(volume, unix.MNT_DETACH)
	check(t, unix.Mount("", volume, "", unix.MS_PRIVATE, ""))
	private := cover(t, volume+"/f")
	run(t, b, `printf new >g; mv g 'my app/f'`)
	_, err := os.ReadFile(a + "/my app/f")
	wantErr(t, err, unix.ESTALE)
	wantCovered(t, volume+"/f", private)
	check(t, unix.Unmount(volume+"/f", unix.MNT_DETACH))
	wantFile(t, a+"/my app/f", "new")
}
