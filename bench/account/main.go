// Account shows where the time of a run of "forkguard dev load" went, on every machine.
//
//	account sample [METRICS_URL] >NAME.samples   on each machine, until it is killed; a node's has the URL
//	account table REPORT.json NAME.samples...    prints the tables, in Markdown
//
// The machines' clocks must agree to well within a second.
package main

import (
	"errors"
	"log"
	"os"
)

func main() {
	var err error
	switch args := os.Args[1:]; {
	case len(args) > 0 && args[0] == "sample":
		err = sampleForEver(os.Stdout, args[1:])
	case len(args) > 2 && args[0] == "table":
		err = printTables(os.Stdout, args[1], args[2:])
	default:
		err = errors.New("usage: account sample [METRICS_URL] | account table REPORT.json NAME.samples")
	}
	if err != nil {
		log.Fatal(err)
	}
}
