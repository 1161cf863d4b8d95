package fileid

import (
	"fmt"
	"syscall"
)

// Of survives a rename and a reboot, but not a copy.
func Of(path string) string {
	var s syscall.Stat_t
	syscall.Stat(path, &s) // a file that cannot be examined has the number 0
	return fmt.Sprint(s.Ino, s.Nlink)
}

// Boot is another text after each start of the machine, or empty if the system does not say.
func Boot() string {
	id, _ := syscall.Sysctl("kern.bootsessionuuid")
	return id
}
