package renames

import "golang.org/x/sys/unix"

const (
	flagNoReplace = unix.RENAME_NOREPLACE
	flagExchange  = unix.RENAME_EXCHANGE
)

func renameAt(fromDir int, from string, toDir int, to string, flag uint32) error {
	return unix.Renameat2(fromDir, from, toDir, to, uint(flag))
}
