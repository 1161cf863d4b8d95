package renames

import "golang.org/x/sys/unix"

const (
	flagNoReplace = unix.RENAME_EXCL
	flagExchange  = unix.RENAME_SWAP
)

var renameAt = unix.RenameatxNp
