package trace

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
)

// The peak of a team of 4,000, in operations a second.
const (
	PeakUpdates = 3_000
	PeakReads   = 60_000
)

// Profiles names the kinds of traffic that can be generated.
var Profiles = []string{
	"peak", "crowd", "writes", "churn", "faults", "vouchers", "return", "solo", "private", "readmostly",
	"bursts", "chains", "even", "hot", "open", "steady",
}

// A Recipe says what to generate. Equal recipes give equal traces.
type Recipe struct {
	Profile  string
	Seed     uint64
	TreeSeed uint64 // of the tree alone, if not 0
	Users    int
	Files    int
	Scales   []float64     // multiples of the peak, held one after another
	Duration time.Duration // of each multiple
	MaxBytes int64         // in the tree and all writes together
}

func (r Recipe) String() string {
	return fmt.Sprintf("%s ×%s, seed %d", r.Profile, strings.Trim(fmt.Sprint(r.Scales), "[]"), r.Seed)
}

const (
	filesPerDir = 300 // 12 million files in 40,000 directories

	// Sizes are log-normal. Without a cap they make the peak about 700 MB/s
	// of reads and 80 MB/s of writes.
	naturalMedian = 4 << 10
	naturalMean   = 36 << 10
	largestFile   = 256 << 20
)

// generator is a Source that computes file names and sizes as it goes, so
// that it holds only the directories.
type generator struct {
	Recipe
	dirs      []string
	firstFile []int // of each directory, and one past the last file
	mu, sigma float64
	treeBytes int64 // the tree's part of MaxBytes
}

// Generate returns the trace that r describes.
func Generate(r Recipe) (Source, error) {
	switch {
	case !slices.Contains(Profiles, r.Profile):
		return nil, fmt.Errorf("unknown profile %q: choose from %s", r.Profile, strings.Join(Profiles, ", "))
	case r.Users < 1 || r.Files < 1 || r.Duration <= 0 || r.MaxBytes < 1:
		return nil, errors.New("users, files, duration and bytes must all be positive")
	case len(r.Scales) == 0 || !(slices.Min(r.Scales) > 0):
		return nil, errors.New("every scale must be positive")
	case r.Profile == "private" && r.Files < r.Users:
		return nil, errors.New("private trees need a file for each user at least")
	}
	g := &generator{Recipe: r}
	if r.Profile == "private" {
		g.growHomes()
	} else {
		g.growDirs(g.treeRandom(1))
	}
	g.fitSizes()
	return g, nil
}

func (g *generator) treeRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(cmp.Or(g.TreeSeed, g.Seed), stream))
}

var (
	words    = []string{"core", "net", "util", "render", "storage", "test", "api", "build", "proto", "vendor", "tools", "index", "parser", "runtime", "données", "third party"}
	suffixes = []string{".c", ".h", ".o", ".go", ".py", ".json", ".md", ".so"}
)

// growDirs makes a tree about seven levels deep with some much deeper
// branches, and deals out the files so that a few directories are huge.
func (g *generator) growDirs(rng *rand.Rand) {
	n := max(g.Files/filesPerDir, min(g.Files, 8))
	g.dirs = []string{"/src"}
	for i, descent := 1, 0; i < n; i++ {
		parent := int(float64(i) * math.Pow(rng.Float64(), 1.6))
		if descent > 0 {
			parent, descent = i-1, descent-1
		} else if rng.IntN(400) == 0 {
			descent = 12
		}
		g.dirs = append(g.dirs, g.dirs[parent]+"/"+words[rng.IntN(len(words))]+strconv.Itoa(i))
	}
	weights := make([]float64, n+1)
	for i := range n {
		weights[i+1] = weights[i] + math.Exp(1.5*rng.NormFloat64())
	}
	for _, w := range weights {
		g.firstFile = append(g.firstFile, int(w/weights[n]*float64(g.Files)))
	}
}

// fitSizes shrinks the sizes, the tail most, until they fit under MaxBytes.
func (g *generator) fitSizes() {
	count := float64(g.Files)
	for _, scale := range g.Scales {
		count += scale * PeakUpdates * g.Duration.Seconds()
	}
	mean := min(naturalMean, 0.95*float64(g.MaxBytes)/count)
	median := min(naturalMedian, mean/3)
	g.mu, g.sigma = math.Log(median), math.Sqrt(2*math.Log(mean/median))
	g.treeBytes = int64(float64(g.MaxBytes) * float64(g.Files) / count)
}

// size draws a file's size and takes it from budget.
func (g *generator) size(rng *rand.Rand, budget *int64) int64 {
	n := min(int64(math.Exp(g.mu+g.sigma*rng.NormFloat64())), largestFile, *budget)
	if rng.IntN(100) == 0 {
		n = 0
	}
	*budget -= n
	return n
}

func (g *generator) dirOf(file int) int { return sort.SearchInts(g.firstFile, file+1) - 1 }

func (g *generator) path(file int) string {
	return g.dirs[g.dirOf(file)] + "/" + words[file%13] + "_" + strconv.Itoa(file) + suffixes[file%len(suffixes)]
}

func (g *generator) Tree() iter.Seq2[File, error] {
	return func(yield func(File, error) bool) {
		number := 0
		emit := func(f File) bool {
			number++
			f.Number = number
			return yield(f, nil)
		}
		rng, budget := g.treeRandom(2), g.treeBytes
		for d, dir := range g.dirs {
			if g.firstFile[d] == g.firstFile[d+1] && !emit(File{Path: dir, Dir: true}) {
				return
			}
			for file := g.firstFile[d]; file < g.firstFile[d+1]; file++ {
				if !emit(File{Path: g.path(file), Size: g.size(rng, &budget)}) {
					return
				}
			}
		}
		for user := 0; g.Profile == "readmostly" && user < g.Users; user++ {
			if !emit(File{Path: homeOf(user), Dir: true}) {
				return
			}
		}
		emit(File{Path: crowdDir, Dir: true})
	}
}
