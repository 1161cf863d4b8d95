package fileid

import (
	"fmt"
	"os"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

// Of survives a rename and a reboot, but not a copy. NTFS does not use a file's number again.
func Of(path string) string {
	var s windows.ByHandleFileInformation // a file that cannot be examined has the number 0
	if f, err := os.Open(path); err == nil {
		windows.GetFileInformationByHandle(windows.Handle(f.Fd()), &s)
		f.Close()
	}
	return fmt.Sprint(s.FileIndexHigh, s.FileIndexLow, s.NumberOfLinks, s.VolumeSerialNumber)
}

// Boot is another text after each start of the machine, or empty if the system does not say.
func Boot() string {
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, `SYSTEM\CurrentControlSet\Control\Session Manager\Memory Management\PrefetchParameters`, registry.QUERY_VALUE)
	if err != nil {
		return ""
	}
	defer key.Close()
	count, _, err := key.GetIntegerValue("BootId")
	if err != nil {
		return ""
	}
	return fmt.Sprint(count)
}
