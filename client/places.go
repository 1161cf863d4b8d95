package client

import (
	"context"
	"path"
	"slices"
	"strings"
	"sync"

	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/secret"
)

// maxPlaces bounds the directories that are remembered.
const maxPlaces = 4096

// knownPlaces has the place of one entry in each directory that was read in lately. That of any
// other entry there differs only in its name and its last tag. It is safe for concurrent use.
type knownPlaces struct {
	mu    sync.Mutex
	basis placeBasis
	byDir map[string]*place
}

// A placeBasis is all that a place depends on, beside its path.
type placeBasis struct {
	policy     *state.Policy
	zonesFound uint64
}

func (k *knownPlaces) get(basis placeBasis, dir string) *place {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.basis != basis {
		return nil
	}
	return k.byDir[dir]
}

func (k *knownPlaces) put(basis placeBasis, dir string, at place) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.basis != basis || len(k.byDir) == maxPlaces {
		k.basis, k.byDir = basis, map[string]*place{}
	}
	k.byDir[strings.Clone(dir)] = &at
}

// sibling returns the place of another name in the same directory.
func (at place) sibling(name string) place {
	at.name, at.tags = name, slices.Clone(at.tags)
	at.tags[len(at.tags)-1] = at.zone.Tag(name)
	return at
}

// locateAgain is keyring.locate for reads. It makes the tags of a directory's path only once.
func (c *Client) locateAgain(ctx context.Context, p *state.Policy, at string) (place, error) {
	dir, name := path.Split(at)
	if secret.CheckName(name) != nil || c.keys.token != nil { // A token can get keys under one policy.
		return c.keys.locate(ctx, p, at)
	}
	basis := placeBasis{p, c.keys.zonesFound.Load()}
	if known := c.places.get(basis, dir); known != nil {
		return known.sibling(name), nil
	}
	located, err := c.keys.locate(ctx, p, at)
	if err == nil && !located.isBeforeBreak { // whether that may be entered depends on the name
		c.places.put(basis, dir, located)
	}
	return located, err
}
