package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/buildcache"
)

func init() { register(groupFiles, newCache) }

// cachePatience takes the place of --timeout's default: a miss is better than a long wait.
const cachePatience = 3 * time.Second

func newCache(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "cache", Short: "Keep a build cache for Go, Bazel, ccache or sccache"}
	cmd.AddCommand(newCacheCreate(a), newCacheGo(a), newCacheServe(a), newCacheStatus(a), newCacheTrim(a))
	return cmd
}

const cacheHelp = `

Every hit is verified. A device that may only read PATH uses its entries and adds none.
If the servers are silent for --timeout, which is 3s here unless it is given, the build
goes on with misses until they are back.`

func (a *app) prepareCache(cmd *cobra.Command, dir string) error {
	if !cmd.Flags().Changed("timeout") {
		a.timeout = cachePatience
	}
	return checkCachePath(dir)
}

func checkCachePath(dir string) error {
	if dir == "" || dir == "/" || slices.Contains(strings.Split(dir, "/"), "..") {
		return usagef("PATH must name a directory below the root, such as /cache")
	}
	return nil
}

// withCache makes a job of what do does with the cache in dir.
func (a *app) withCache(dir string, stale time.Duration, promises *buildcache.Promises, do func(context.Context, *buildcache.Store) error) job {
	return func(ctx context.Context, c *client.Client) error {
		store := buildcache.Open(ctx, c, dir, buildcache.Options{Patience: a.timeout, Warn: a.warnOfCache, KeepsCopies: a.brief, Stale: stale, Promises: promises,
			Before: a.awaitMount})
		err := do(ctx, store)
		a.offline = store.Silent()
		return errors.Join(err, store.Close())
	}
}

func (a *app) warnOfCache(err error) {
	switch {
	case errors.Is(err, client.ErrTampering):
		a.reportTampering(err)
	case errors.Is(err, client.ErrNoAnswer):
		a.say("forkguard: warning: build cache: %v; going on with misses until they are back", err)
	default:
		a.say("forkguard: warning: build cache: %v", err)
	}
}

// A byteSize is a flag such as 100GB or 2TiB.
type byteSize int64

func (b *byteSize) Type() string { return "size" }

func (b *byteSize) String() string {
	if *b == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*b))
}

func (b *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n < 1<<16 || n > 1<<60 {
		return errors.New("give a size of at least 64KiB, such as 100GB")
	}
	*b = byteSize(n)
	return nil
}

func newCacheCreate(a *app) *cobra.Command {
	var writers []string
	maxSize := byteSize(buildcache.DefaultMaxSize)
	cmd := a.policyCommand("create PATH", "Make a build cache that only some may write",
		"cache create /cache/go --writers ci --max-size 100GB", cobra.ExactArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			dir := remote(args[0])
			if err := checkCachePath(dir); err != nil {
				return err
			}
			if len(writers) == 0 {
				return usagef("--writers must name somebody")
			}
			return buildcache.Create(ctx, c, dir, writers, int64(maxSize))
		})
	cmd.Long = `Make a directory for a build cache, and give it a rule: only the writers add entries, and
the servers free what is evicted within hours. For administrators.`
	cmd.Flags().StringSliceVar(&writers, "writers", nil, "`who` may add entries: users, @groups or \"everyone\"")
	cmd.Flags().Var(&maxSize, "max-size", "how much it may hold")
	cmd.MarkFlagRequired("writers")
	return cmd
}

func newCacheStatus(a *app) *cobra.Command {
	var asJSON bool
	cmd := a.policyCommand("status PATH", "Show how full a build cache is", "cache status /cache/go", cobra.ExactArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			usage, err := buildcache.Measure(ctx, c, remote(args[0]), a.dog.feed)
			if err != nil {
				return err
			}
			if asJSON {
				return printFields(a.stdout, true, []field{{"entries", usage.Entries}, {"bytes", usage.Size}, {"max_bytes", usage.MaxSize}})
			}
			return a.printUsage(usage)
		})
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	return cmd
}

func newCacheTrim(a *app) *cobra.Command {
	var maxSize byteSize
	cmd := a.policyCommand("trim PATH", "Evict a build cache's least recently used entries now, or change its size",
		"cache trim /cache/go --max-size 50GB", cobra.ExactArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			dir := remote(args[0])
			if maxSize > 0 {
				if _, err := c.Stat(ctx, dir); err != nil {
					return err
				}
				if err := buildcache.SetMaxSize(ctx, c, dir, int64(maxSize)); err != nil {
					return err
				}
			}
			usage, err := buildcache.Trim(ctx, c, dir, a.dog.feed)
			if err != nil {
				return err
			}
			a.say("forkguard: evicted %d entries", usage.Evicted)
			return a.printUsage(usage)
		})
	cmd.Flags().Var(&maxSize, "max-size", "how much it may hold from now on")
	return cmd
}

func (a *app) printUsage(u buildcache.Usage) error {
	_, err := fmt.Fprintf(a.stdout, "%d entries, %s of %s\n", u.Entries, humanize.IBytes(uint64(u.Size)), humanize.IBytes(uint64(u.MaxSize)))
	return err
}
