package client

import (
	"os/exec"
	"syscall"
)

// shellCommand passes the line as it is, since cmd.exe has its own rules for quotes.
func shellCommand(line string) *exec.Cmd {
	cmd := exec.Command("cmd.exe")
	cmd.SysProcAttr = &syscall.SysProcAttr{CmdLine: `cmd.exe /d /s /c "` + line + `"`}
	return cmd
}
