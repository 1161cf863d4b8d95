package device

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/sys/durable"
)

const alarmFile = "alarm"

// An Alarm means that the servers were caught in a lie. It is kept on disk, and
// the device does no more work until a person resolves it.
type Alarm struct {
	Reason   string
	Path     string          // of the file with the evidence
	Evidence verify.Evidence `json:"-"`
}

func (a *Alarm) Error() string        { return "alarm: " + a.Reason }
func (a *Alarm) Is(target error) bool { return target == ErrTampering }

func readAlarm(dir string) (*Alarm, error) {
	path := filepath.Join(dir, alarmFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var a verify.Alarm
	if codec.Decode(data, &a) != nil {
		a = verify.Alarm{Reason: "an alarm was raised, and its evidence could not be saved or has since been damaged"}
	}
	return &Alarm{a.Reason, path, a.Evidence}, nil
}

// raiseIfAlarm raises the alarm if err is one, and returns what callers should see.
// The mutex is held.
func (d *core) raiseIfAlarm(err error) error {
	var found *verify.Alarm
	if !errors.As(err, &found) {
		return err
	}
	if d.fatal != nil {
		d.improveEvidence(found)
		return d.fatal
	}
	found.Amendments = d.evidence.keptAmendments()
	a := &Alarm{found.Reason, filepath.Join(d.config.Dir, alarmFile), found.Evidence}
	if err := storeAlarm(d.config.Dir, found); err != nil {
		a.Reason += fmt.Sprintf(" (the evidence could not be saved: %v)", err)
	}
	d.config.Logger.Error("alarm", "reason", a.Reason, "evidence", a.Path)
	d.halt(a)
	if d.config.OnAlarm != nil {
		d.running.Go(func() { d.config.OnAlarm(a) })
	}
	return a
}

// improveEvidence replaces the evidence of a standing alarm if that proves nothing to others,
// and the new does. Servers could otherwise spoil it by raising the first alarm themselves. The mutex is held.
func (d *core) improveEvidence(found *verify.Alarm) {
	var standing *Alarm
	if !errors.As(d.fatal, &standing) {
		return
	}
	found.Amendments = d.evidence.keptAmendments()
	var kept verify.Alarm
	data, _ := os.ReadFile(standing.Path) // what cannot be read proves nothing
	if codec.Decode(data, &kept) == nil && proves(&kept) || !proves(found) {
		return
	}
	found.Evidence.FalseState = standing.Evidence.FalseState // for an audit to go to
	if err := durable.WriteFile(standing.Path, codec.Encode(found)); err != nil {
		d.config.Logger.Warn("cannot keep better evidence for the alarm", "error", err)
		return
	}
	d.fatal = &Alarm{found.Reason, standing.Path, found.Evidence}
}

func proves(a *verify.Alarm) bool {
	_, err := a.Check()
	return err == nil
}
