//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
)

// limitTree gives a node so little memory for its tree that nearly all of that is read from disk.
func (n *node) limitTree(bytes int) {
	path := filepath.Join(n.dir, "node.toml")
	check(os.WriteFile(path, fmt.Appendf(nil, "tree_cache_bytes = %d\n%s", bytes, must(os.ReadFile(path))), 0o600))
}

// damagePages spoils the pages of a running node's tree. It must find that out, and mend them, by itself.
func (c *conductor) damagePages() {
	n := c.victims(1)[0]
	path := filepath.Join(n.dir, "data", "ledger", "tree.pages")
	pages, err := os.ReadFile(path)
	if err != nil { // its disk is new
		return
	}
	c.mark(true, n)
	switch c.rng.IntN(3) {
	case 0:
		c.say("flip a bit in every kilobyte of the %d that %v has of pages", len(pages)>>10, n)
		for at := 0; at+1024 <= len(pages); at += 1024 {
			pages[at+c.rng.IntN(1024)] ^= 1 << c.rng.IntN(8)
		}
	case 1:
		c.say("cut the pages of %v short", n)
		pages = pages[:len(pages)/8]
	case 2:
		c.say("lose the next writes to the pages of %v", n)
		c.wait(4, 6)
	}
	check(os.WriteFile(path, pages, 0o600))
	c.wait(3, 5)
	c.mark(false, n)
}
