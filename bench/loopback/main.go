//go:build linux

// Loopback shows a folder at another place through FUSE, with no server behind it.
// Its times are what FUSE alone costs.
//
//	loopback -cache 1s FOLDER MOUNTPOINT
package main

import (
	"flag"
	"log"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

func main() {
	cache := flag.Duration("cache", 0, "how long the kernel keeps names and attributes")
	flag.Parse()
	if flag.NArg() != 2 {
		log.Fatal("usage: loopback [-cache DURATION] FOLDER MOUNTPOINT")
	}
	root, err := fs.NewLoopbackRoot(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	server, err := fs.Mount(flag.Arg(1), root, &fs.Options{
		EntryTimeout: cache, AttrTimeout: cache, NegativeTimeout: cache,
		MountOptions: fuse.MountOptions{
			DirectMount: true, DisableXAttrs: true, MaxWrite: 1 << 20,
			DisabledCapabilities: fuse.CAP_PASSTHROUGH, // or reads and writes would not go through FUSE
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	server.Wait()
}
