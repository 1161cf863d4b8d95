package cli

import "io/fs"

// dataVariable names the folder that holds the usual home. That one does not roam, as a home must stay on one machine.
const dataVariable = "LOCALAPPDATA"

func readUmask() fs.FileMode { return 0o022 }

// The user's terminal.
const (
	keyboardFile = "CONIN$"
	screenFile   = "CONOUT$"
)
