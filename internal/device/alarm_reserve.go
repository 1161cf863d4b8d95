package device

import (
	"errors"
	"os"
	"path/filepath"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// The reserve is a file that holds room for an alarm, in case the disk is full by then.
const (
	reserveFile = "alarm-reserve"
	reserveSize = 64 << 10
)

func reserveAlarmSpace(dir string) error {
	path := filepath.Join(dir, reserveFile)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	return durable.WriteFile(path, make([]byte, reserveSize))
}

// storeAlarm puts an alarm on disk. An error means that its evidence is not there.
// Any file with the alarm's name stops the device, and a rename takes no room, so
// the alarm itself stands unless the disk refuses every change.
func storeAlarm(dir string, alarm *verify.Alarm) error {
	path := filepath.Join(dir, alarmFile)
	whole := codec.Encode(alarm)
	if durable.WriteFile(path, whole) == nil {
		return nil
	}
	durable.Rename(filepath.Join(dir, reserveFile), path) // if this fails, overwrite creates the file
	err := overwrite(path, whole)
	if err == nil {
		return nil
	}
	reason := &verify.Alarm{Reason: alarm.Reason + " (there was no room for the evidence)"}
	return errors.Join(err, overwrite(path, codec.Encode(reason)))
}

// overwrite replaces a file's bytes in the blocks that it already has.
func overwrite(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.Write(data); err != nil {
		return err
	}
	if err := f.Truncate(int64(len(data))); err != nil {
		return err
	}
	return f.Sync()
}
