package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/fetched"
	"forkguard.dev/forkguard/internal/access/transfer"
)

func init() { register(groupFiles, newPut, newGet, newCat) }

type putFlags struct {
	recursive, exclusive bool
	growing              bool
	version              uint64
	swap                 bool   // version was given
	umask                uint32 // for a stream
	sync                 syncFlags
}

func newPut(a *app) *cobra.Command {
	var f putFlags
	cmd := &cobra.Command{
		Use:   "put [-r] LOCAL|- PATH",
		Short: "Save a file, a tree or standard input",
		Long: `Save LOCAL as PATH, making missing parents, and return once it is saved. A file
whose PATH ends in a slash goes into that directory under its own name.

With -r, PATH comes to hold all that LOCAL holds. What has not changed is not
sent. Each file appears whole or not at all. An entry that
cannot be saved is named, the others are saved, and the exit code is 1.

A file that changes while it is read is read again, and left out if it keeps
changing. So is one that only grows, which may be an unfinished download, unless
you give --growing.
Private keys, devices' homes and nodes' folders are never saved. Nor is a mount of
Forkguard below LOCAL.

A file keeps its mode. A new one from standard input gets 644, less your umask and
less what a file that is redirected there lacks; where not everyone is a reader, 600.` + syncHelp,
		Example: `  forkguard put report.pdf /docs/
  forkguard put -r --delete --exclude .git ./site /www
  echo "$HOSTNAME" | forkguard put --exclusive - /locks/release`,
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: a.complete(localArg, remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			f.swap = cmd.Flags().Changed("if-version")
			if err := f.sync.check(cmd.Context(), a, f.recursive && !a.isStream(args[0])); err != nil {
				return err
			}
			if f.sync.Delete && remote(args[1]) == "/" && args[1][0] != '/' { // as when put is typed for get
				return usagef("%s would be the whole file system, not a local folder; to delete there, write /", printable(args[1]))
			}
			if !a.isStream(args[0]) {
				return a.putLocal(cmd, args[0], args[1], f)
			}
			if namesDirectory(args[1]) {
				return usagef("%s names a directory, and a stream has no name to go into it under", printable(args[1]))
			}
			return a.putStream(cmd, args[0], remote(args[1]), f)
		},
	}
	cmd.Flags().BoolVarP(&f.recursive, "recursive", "r", false, "save a directory and all below it")
	cmd.Flags().BoolVar(&f.exclusive, "exclusive", false, "fail if PATH exists")
	cmd.Flags().BoolVar(&f.growing, "growing", false, "save a file that is still growing, such as a log, as far as it has got")
	cmd.Flags().Uint64Var(&f.version, "if-version", 0, "fail unless PATH has this `version`, as stat shows it")
	cmd.Flags().Uint32Var(&f.umask, "umask", 0, "how a guest tells its host what streamUmask found")
	cmd.Flags().MarkHidden("umask")
	f.sync.addTo(cmd)
	cmd.MarkFlagsMutuallyExclusive("recursive", "exclusive", "if-version")
	return cmd
}

func (a *app) putStream(cmd *cobra.Command, source, name string, f putFlags) error {
	if err := a.redirectInput(source); err != nil {
		return err
	}
	if a.hosted == nil {
		home, err := a.homeDir()
		if err != nil {
			return err
		}
		f.umask = uint32(a.streamUmask())
		if err := a.guardInput(); err != nil {
			return err
		}
		a.args = slices.Insert(a.args, 0, fmt.Sprint("--umask=", f.umask))
		in, release := watchPipe(cmd.Context(), a.stdin)
		defer release()
		a.spool = &spool{in: in, dir: home}
		a.stdin, a.piped = a.spool, true
	}
	return a.withTransfer(cmd, func(ctx context.Context, c *client.Client, p *progress) error {
		content, err := transfer.Upload(ctx, c, name, "the input", a.stdin, p)
		if err != nil {
			return err
		}
		return saveContent(ctx, c, content, name, client.Attr{Umask: fs.FileMode(f.umask)}, f, p)
	})
}

// guardInput treats a regular file that is redirected to standard input like one that is named.
func (a *app) guardInput() error {
	file, ok := a.stdin.(*os.File)
	if !ok {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	a.stdin = transfer.Steady(file)
	return transfer.CheckSource(fmt.Sprint("/dev/fd/", file.Fd()))
}

// streamUmask returns the permissions that a file made from standard input must not have.
func (a *app) streamUmask() fs.FileMode {
	denied := a.umask
	if file, ok := a.stdin.(*os.File); ok {
		info, err := file.Stat()
		if err == nil && info.Mode().IsRegular() {
			denied |= 0o077 &^ info.Mode()
		}
	}
	return denied
}

func (a *app) putLocal(cmd *cobra.Command, source, target string, f putFlags) error {
	local, err := a.followLocal(source)
	if err != nil {
		return err
	}
	info, err := os.Stat(local)
	if err != nil {
		return err
	}
	if info.IsDir() && !f.recursive {
		return fmt.Errorf("%s is a directory: use put -r", local)
	}
	if !info.IsDir() && f.sync.IsSet() {
		return &fs.PathError{Op: "put", Path: local, Err: client.ErrNotDir}
	}
	return a.withTransfer(cmd, func(ctx context.Context, c *client.Client, p *progress) error {
		if f.sync.Delete {
			if err := a.checkNoLoss(ctx, c); err != nil {
				return f.sync.finish(a, err)
			}
		}
		options := transfer.Options{Observer: p, Growing: f.growing, Sync: f.sync.Sync}
		if info.IsDir() {
			if err := f.sync.Exclude.CheckAgainst(ctx, c, local, remote(target), p); err != nil {
				return f.sync.finish(a, err)
			}
			return f.sync.finish(a, transfer.PutTree(ctx, c, local, remote(target), options))
		}
		if namesDirectory(target) {
			target += "/" + info.Name()
		}
		p.Found(info.Size())
		content, version, err := transfer.UploadFile(ctx, c, local, remote(target), options)
		if err != nil {
			return err
		}
		return saveContent(ctx, c, content, remote(target), transfer.AttrOf(version), f, p)
	})
}

func saveContent(ctx context.Context, c *client.Client, content *client.Content, name string, attr client.Attr, f putFlags, p *progress) error {
	p.Advanced(0)
	if content.Size() == 0 { // Only an empty file can go on being a FIFO.
		old, err := c.Stat(ctx, name)
		if err != nil && !errors.Is(err, client.ErrNotExist) {
			return err
		}
		if transfer.IsSpecial(&old) {
			attr.Xattrs = map[string][]byte{}
		}
	}
	change := client.Write(name, content, attr)
	if f.swap {
		_, err := c.Apply(ctx, change.IfVersion(f.version))
		return err
	}
	if f.exclusive {
		change = change.IfAbsent()
	}
	return transfer.ApplyWithParents(ctx, c, name, change, p)
}

// withTransfer is withClient for commands that show progress.
func (a *app) withTransfer(cmd *cobra.Command, do func(context.Context, *client.Client, *progress) error) error {
	return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
		p := a.newProgress(cmd.Name())
		defer p.stop()
		return do(ctx, c, p)
	})
}

func newGet(a *app) *cobra.Command {
	var recursive bool
	var sync syncFlags
	cmd := &cobra.Command{
		Use:   "get [-r] PATH LOCAL",
		Short: "Fetch a file or a tree",
		Long: `Fetch PATH as LOCAL. A file goes into LOCAL if that is a directory, and gets its
name only once all of it has been verified.

With -r, LOCAL comes to hold all that PATH held at one moment. Nothing is written
outside LOCAL. Modes and times are kept, except the set-id bits of files. A folder
that is there already is opened to nobody but its owner. An entry that cannot be
fetched is named, the others are fetched, and the exit code is 1. Zeros become holes.

A PATH that ends in a slash follows symlinks, as in "get -r /www/latest/ site".
Nothing is written in a device's home, a node's folder or a mount of Forkguard
below LOCAL, nor over a private key.

An earlier get may have fetched a symlink that leads anywhere. So none is followed
in the part of LOCAL that repeats the end of PATH, nor at its end without a slash.
Nor does get or put follow one that this device has fetched.` + syncHelp,
		Example:           "  forkguard get /docs/report.pdf .\n  forkguard get -r /www ./site",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: a.complete(remoteArg, localArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := sync.check(cmd.Context(), a, recursive && !a.isStream(args[1])); err != nil {
				return err
			}
			if a.isStream(args[1]) {
				if err := a.redirectOutput(args[1]); err != nil {
					return err
				}
				return a.cat(cmd, args[:1], 0, -1)
			}
			local, err := a.local(args[1])
			if err := cmp.Or(err, a.checkOwnGroup()); err != nil {
				return err
			}
			return a.withTransfer(cmd, func(ctx context.Context, c *client.Client, progress *progress) error {
				return sync.finish(a, a.get(ctx, c, args[0], local, recursive, sync.Sync, progress))
			})
		},
	}
	a.atFlag(cmd)
	cmd.Flags().BoolVarP(&recursive, "recursive", "r", false, "fetch a directory and all below it")
	sync.addTo(cmd)
	return cmd
}

func (a *app) get(ctx context.Context, c *client.Client, arg, local string, recursive bool, sync transfer.Sync, p *progress) error {
	dir, err := a.homeDir()
	if err != nil {
		return err
	}
	links := fetched.In(dir)
	folder, _ := filepath.Split(local) // a symlink at the very end is never followed
	p.Local(1)
	err = links.Check(folder)
	p.Local(-1)
	if err != nil {
		return err
	}
	options := transfer.Options{Observer: p, Umask: a.umask, Home: dir, Linking: links.Add, Sync: sync}
	if recursive {
		v, name, err := a.viewOf(ctx, c, arg)
		if err != nil {
			return err
		}
		if err := sync.Exclude.CheckAgainst(ctx, v, local, name, p); err != nil {
			return err
		}
		return transfer.GetTree(ctx, c, v, name, local, options)
	}
	tree, name, err := a.treeOf(ctx, c, arg)
	if err != nil {
		return err
	}
	file, name, err := a.openFile(ctx, c, tree, name)                         // a small one comes with its entry
	if errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrIsDir) { // no regular file
		var info client.Info
		info, err = tree.Stat(ctx, name)
		file = c.OpenInfo(info)
	}
	if err != nil {
		return err
	}
	if file.Info().Mode.IsDir() {
		return fmt.Errorf("%s is a directory: use get -r", name)
	}
	p.Advanced(0)
	return transfer.GetFile(ctx, c, file, name, local, options)
}

func newCat(a *app) *cobra.Command {
	var offset, length int64
	cmd := &cobra.Command{
		Use:               "cat PATH...",
		Short:             "Print a file, or a range of it",
		Long:              "Print a file. Each piece is verified before it is printed, and only the range asked for is fetched.",
		Example:           "  forkguard cat /notes.txt\n  forkguard cat --offset 1000000 --length 512 /disk.img",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: a.complete(remoteArg),
		RunE: func(cmd *cobra.Command, args []string) error {
			if offset < 0 || length < 0 {
				return usagef("--offset and --length cannot be negative")
			}
			if !cmd.Flags().Changed("length") {
				length = -1
			}
			return a.cat(cmd, args, offset, length)
		},
	}
	a.atFlag(cmd)
	cmd.Flags().Int64Var(&offset, "offset", 0, "start at this `byte`")
	cmd.Flags().Int64Var(&length, "length", 0, "print at most this many `bytes`")
	return cmd
}

// cat prints a range of each file. A negative length means to the end.
func (a *app) cat(cmd *cobra.Command, names []string, offset, length int64) error {
	a.piped, a.repeatable = true, true
	return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
		tree, err := a.tree(ctx, c)
		if err != nil {
			return err
		}
		for _, arg := range names {
			name, err := a.resolve(ctx, c, tree, arg)
			if err != nil {
				return err
			}
			file, _, err := a.openFile(ctx, c, tree, name)
			if err != nil {
				return err
			}
			a.dog.feed()
			if err := copyRange(ctx, a.stdout, file, offset, length); err != nil {
				return err
			}
		}
		return nil
	})
}

func copyRange(ctx context.Context, w io.Writer, file *client.File, offset, length int64) error {
	if offset == 0 && length < 0 {
		_, err := file.WriteTo(ctx, w)
		return err
	}
	left := max(file.Info().Size-offset, 0)
	if length >= 0 {
		left = min(left, length)
	}
	for buffer := make([]byte, min(left, 16<<20)); left > 0; {
		n, err := file.ReadAt(ctx, buffer[:min(left, int64(len(buffer)))], offset)
		if err != nil && (err != io.EOF || n == 0) {
			return err
		}
		if _, err := w.Write(buffer[:n]); err != nil {
			return err
		}
		offset, left = offset+int64(n), left-int64(n)
	}
	return nil
}
