package serve

import "errors"

func mayWrite(string) error { return checkSystem() }

// checkSystem keeps a node from starting here, where its log and its packs could not be replaced safely.
func checkSystem() error { return errors.New("a node cannot run on Windows") }
