package owneronly

import (
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

// Advice tells a user how to close a file.
const Advice = `run icacls FILE /inheritance:r /grant:r "%USERNAME%:F", and remove other accounts' rights`

// IsOpen reports whether any account may read or change a file but this one, the system and the administrators. So it is on a disk that keeps no rights.
func IsOpen(f *os.File, _ os.FileInfo) bool {
	account, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return true
	}
	rights, err := windows.GetSecurityInfo(windows.Handle(f.Fd()), windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	if err != nil {
		return true
	}
	list, _, err := rights.DACL()
	if err != nil || list == nil {
		return true
	}
	const telling = windows.FILE_READ_DATA | windows.FILE_WRITE_DATA | windows.WRITE_DAC | windows.WRITE_OWNER |
		windows.GENERIC_READ | windows.GENERIC_WRITE | windows.GENERIC_ALL
	for i := range uint32(list.AceCount) {
		var entry *windows.ACCESS_ALLOWED_ACE
		if windows.GetAce(list, i, &entry) != nil {
			return true
		}
		if entry.Header.AceType != windows.ACCESS_ALLOWED_ACE_TYPE || entry.Mask&telling == 0 {
			continue
		}
		who := (*windows.SID)(unsafe.Pointer(&entry.SidStart))
		if !who.Equals(account.User.Sid) && !who.IsWellKnown(windows.WinLocalSystemSid) && !who.IsWellKnown(windows.WinBuiltinAdministratorsSid) {
			return true
		}
	}
	return false
}

// descriptor admits this account and the system, and takes over nothing from the folder above.
func descriptor(inheritance string) (*windows.SECURITY_DESCRIPTOR, error) {
	account, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	}
	allow := "(A;" + inheritance + ";FA;;;"
	return windows.SecurityDescriptorFromString("D:P" + allow + account.User.Sid.String() + ")" + allow + "SY)")
}

// Folder closes a folder, and all that is or will be in it.
func Folder(path string) error {
	rights, err := descriptor("OICI")
	if err != nil {
		return err
	}
	list, _, err := rights.DACL()
	if err == nil {
		const what = windows.DACL_SECURITY_INFORMATION | windows.PROTECTED_DACL_SECURITY_INFORMATION
		err = windows.SetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, what, nil, nil, list, nil)
	}
	if err != nil {
		return &os.PathError{Op: "restrict", Path: path, Err: err}
	}
	return nil
}

// Create makes a new file, for writing.
func Create(path string) (*os.File, error) {
	rights, err := descriptor("")
	if err != nil {
		return nil, err
	}
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return nil, err
	}
	attributes := windows.SecurityAttributes{SecurityDescriptor: rights}
	attributes.Length = uint32(unsafe.Sizeof(attributes))
	handle, err := windows.CreateFile(name, windows.GENERIC_WRITE, windows.FILE_SHARE_READ|windows.FILE_SHARE_WRITE,
		&attributes, windows.CREATE_NEW, windows.FILE_ATTRIBUTE_NORMAL, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}
