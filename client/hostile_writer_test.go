package client_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A forgedEntry is a few bytes of a fuzzer's input. Each picks from a list.
type forgedEntry struct{ kind, name, flaw, value byte }

func pick[T any](choice byte, from []T) T { return from[int(choice)%len(from)] }

const falseLine = "forkguard: ALARM"

var (
	hostileNames = []string{
		"a", "b", "sub", "x\n" + falseLine, "\x1b[2J", "\x9b2J", "a\u202etxt.exe", "a\u2028" + falseLine, "$(touch ran)", "-rf",
		"a\tb", `"a\nb"`, " ", "\xff\xfe", strings.Repeat("n", client.MaxName), ".forkguard-partial-x", "%s%n", "\r" + falseLine,
	}
	illegalNames   = []string{"", ".", "..", "../escaped", "/escaped", "a\x00b", strings.Repeat("n", 300)}
	hostileTargets = []string{"..", "../outside", "../../outside", ".", "a", "", "a\x00b", strings.Repeat("t", 4100), "\n" + falseLine}
	hostileNumbers = []uint64{0, 1, 2, 3, 0o4777, 1 << 16, math.MaxUint32, 1 << 40, math.MaxInt64, 1 << 63, math.MaxUint64}
)

// forge saves the entry in a directory, unless the servers refuse it, and returns its path.
func (e forgedEntry) forge(bob user, dir, text string) string {
	name := path.Join(dir, pick(e.name, append(slices.Clip(hostileNames), "x"+text)))
	change := pick(e.kind, []client.Change{
		bob.file(name, "hostile"), client.Symlink(name, "../outside", none), client.Mkdir(name, none),
		client.SetAttr(name, none), client.Link(path.Join(dir, "a"), name), client.Rename(path.Join(dir, "a"), name),
	})
	index := codec.Encode(&format.Index{Children: []format.Hash{format.BlockHash([]byte(text))}, Secret: []byte(text)})
	bob.Forge(bob.ctx, change, func(z *secret.Zone, c *format.Change) { e.spoil(z, c, index, text) }, index, []byte(text))
	return name
}

// spoil gives a change the entry's flaw, after its encryption.
func (e forgedEntry) spoil(z *secret.Zone, c *format.Change, index []byte, text string) {
	if len(c.Path) == 0 { // the client has refused it
		return
	}
	number := pick(e.value, hostileNumbers)
	tag := &c.Path[len(c.Path)-1]
	if len(c.To) > 0 {
		tag = &c.To[len(c.To)-1]
	}
	c.Fields = format.AllFields
	pick(e.flaw, []func(){
		func() {},
		func() { c.Name = []byte(text) },
		func() { *tag = format.Tag{e.value}.Name() },
		func() {
			name := pick(e.value, illegalNames)
			*tag = z.Tag(name)
			c.Name = z.EncryptName(name, *tag)
		},
		func() { c.Content.Secret = z.Encrypt(secret.Target, []byte(pick(e.value, hostileTargets))) },
		func() { c.Content.Secret = []byte(text) },
		func() { c.Content.Size = number },
		func() { c.Content.Levels = uint8(number) },
		func() { c.Content = format.Content{Size: number} },
		func() {
			c.Content = format.Content{Size: number, Levels: 2, Root: format.BlockHash(index)}
			c.Content.Secret = z.WrapKey(secret.NewBlockKey(), &c.Content)
		},
		func() { c.Attr.Mode = uint16(number) },
		func() {
			c.Attr = format.Attr{UID: uint32(number), GID: uint32(number), Mtime: int64(number), Atime: int64(number)}
		},
		func() { c.Attr.Xattrs = []byte(text) },
		func() { c.Attr.Xattrs = z.Encrypt(secret.Xattrs, []byte(text)) },
		func() { // as long as servers allow, which is more than a client does
			sealed := z.Encrypt(secret.Xattrs, nil)
			c.Attr.Xattrs = z.Encrypt(secret.Xattrs, client.XattrsOfSize(format.MaxXattrs-len(sealed)))
		},
	})()
}

// A terminal runs the administrator's commands in a folder of its own.
type terminal struct {
	user
	program, home, dir string
}

// run fails the test if a command crashes, hangs, blames the servers, prints what a writer could deceive with,
// or succeeds though it has skipped something.
func (term terminal) run(args ...string) (stdout string, code int) {
	term.t.Helper()
	var out, said bytes.Buffer
	cmd := exec.CommandContext(term.ctx, term.program, args...)
	cmd.Env = append(os.Environ(), "FORKGUARD_HOME="+term.home)
	cmd.Dir = term.dir
	cmd.Stdout = &out
	cmd.Stderr = &said
	cmd.Run()
	code = cmd.ProcessState.ExitCode()
	printed := "\n" + out.String() + "\n" + said.String()
	if code != 0 && code != 1 || deceives(printed) {
		term.t.Fatalf("%q ended with code %d, and printed %q", args, code, printed)
	}
	if code == 0 && strings.Contains(printed, "\nforkguard: skipped: ") {
		term.t.Fatalf("%q ended with code 0, though it printed %q", args, printed)
	}
	term.t.Logf("%q: code %d, and said %q", args, code, said.String())
	return out.String(), code
}

func (term terminal) succeeds(args ...string) string {
	term.t.Helper()
	stdout, code := term.run(args...)
	if code != 0 {
		term.t.Fatalf("%q failed", args)
	}
	return stdout
}

func deceives(printed string) bool {
	for i, r := range printed {
		isRawControl := printed[i] >= 0x80 && printed[i] <= 0x9f
		if isRawControl || r != '\n' && r != '\t' && unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			return true
		}
	}
	return strings.Contains(printed, "\n"+falseLine)
}

// fetches checks that get -r brings the honest files, and writes nothing outside its folder.
func (term terminal) fetches(honest []string) {
	term.t.Helper()
	term.run("get", "-r", "/d", "out")
	term.ok(filepath.WalkDir(term.dir, func(name string, entry fs.DirEntry, err error) error {
		short := strings.TrimPrefix(name, term.dir)
		if !slices.Contains([]string{"", "/outside", "/out"}, short) && !strings.HasPrefix(short, "/out/") {
			term.t.Errorf("get -r made %q", name)
		}
		if err == nil && entry.IsDir() {
			err = os.Chmod(name, 0o700) // so that the test can look inside, and clean up
		}
		return err
	}))
	for _, name := range honest {
		term.ok(os.Remove(filepath.Join(term.dir, "out", name)))
	}
}

// Bob stores what no honest client would, beside some honest files. Alice, the administrator, then uses the real program on it.
func FuzzCommandsOnAHostileWritersEntries(f *testing.F) {
	skip.Slow(f)
	f.Add([]byte{0, 3, 0, 0, 2, 4, 10, 0, 1, 5, 4, 8, 0, 6, 12, 0, 0, 7, 11, 9}, "")
	f.Add([]byte{0, 0, 5, 0, 4, 1, 1, 0, 0, 8, 6, 10, 0, 9, 9, 7, 0, 10, 8, 7}, "nonsense")
	f.Add([]byte{1, 0, 4, 5, 1, 1, 4, 7, 1, 2, 4, 1, 0, 11, 3, 3, 2, 12, 2, 1, 0, 13, 14, 0}, "")
	program := clustertest.Build(f) // here, since the fuzzer allows an input only ten seconds
	f.Fuzz(func(t *testing.T, entries []byte, text string) {
		t.Parallel()
		cluster := inproc.Start(t, 1, "alice", "bob")
		bob := as(t, cluster, "bob")
		alice := terminal{bob, program, cluster.Home("alice"), t.TempDir()}
		bob.ok(os.Mkdir(filepath.Join(alice.dir, "outside"), 0o700))
		changes := []client.Change{client.Mkdir("/d", none)}
		var honest []string
		for i := range 20 {
			honest = append(honest, fmt.Sprint("honest", i))
			changes = append(changes, bob.file("/d/"+honest[i], "text"))
		}
		bob.apply(changes...)
		clean, cleanTree := fmt.Sprint(bob.view().Epoch()), bob.stat("/d").Tree

		const mostEntries = 8
		text = strings.NewReplacer("/", "", "\x00", "").Replace(text[:min(len(text), 80)])
		dir, names := "/d", []string{"/d"}
		for b := range slices.Chunk(entries[:min(len(entries)/4, mostEntries)*4], 4) {
			name := forgedEntry{b[0], b[1], b[2], b[3]}.forge(bob, dir, text)
			names = append(names, name)
			if info, _ := bob.Stat(bob.ctx, name); info.IsDir() && b[3]%2 == 1 {
				dir = name
			}
		}
		spoiled := fmt.Sprint(bob.view().Epoch())

		for _, name := range names {
			alice.run("ls", "-l", name)
			alice.run("stat", name)
			alice.run("log", name)
		}
		if offered := alice.succeeds("__complete", "ls", "/d/"); strings.ContainsAny(offered, "$`\"' \t\\;&|<>*?") {
			t.Errorf("completion offers %q", offered)
		}
		if checked, _ := alice.run("check", "/d"); !strings.Contains(checked, " are good, ") {
			t.Errorf("check printed %q", checked)
		}
		alice.fetches(honest)
		alice.fetches(honest) // over what the first has made
		differences := alice.succeeds("diff", "--from", clean)
		if (differences == "") != (bob.stat("/d").Tree == cleanTree) {
			t.Errorf("diff printed %q", differences)
		}
		alice.succeeds("restore", "--at", clean, "/d")
		slices.Sort(honest)
		bob.lists("/d", honest...)
		if differences := alice.succeeds("diff", "--from", clean); differences != "" {
			t.Errorf("after the restore, diff printed %q", differences)
		}
		alice.succeeds("rm", "-r", "/d")
		alice.run("restore", "--at", spoiled, "/d")
		for _, name := range honest {
			bob.reads("/d/"+name, "text")
		}
		alice.succeeds("rm", "-r", "/d")
		bob.lists("/")
	})
}
