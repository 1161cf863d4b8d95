package client

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/home"
)

// An Auditor replays the history itself, whoever vouched for it. It is not safe
// for concurrent use.
type Auditor struct {
	device *device.Device
	audit  *device.Audit
}

// Auditor returns one that starts at the genesis, or at the oldest state that
// the policy has servers keep.
func (c *Client) Auditor() *Auditor { return &Auditor{c.device, c.device.Audit()} }

// ErrLostHistory means that the servers say they have all lost a part of the history that they
// should keep. Nothing can prove that, so a false state may be hidden there.
var ErrLostHistory = fault.ErrLostHistory

// A Gap is a run of epochs, from First to Last, that an audit could not replay.
type Gap = device.Gap

// Audited is a stretch of history that was replayed and found true.
type Audited struct {
	From       uint64 // the size of history that it starts at: 1 is the genesis
	Head       Head
	Structures uint64 // updates, amendments and seals
	// Daters are the users on whose word the history before From has expired.
	// Unless one is still an administrator, and that device is not revoked, they and
	// the servers could have hidden a false epoch there, if this device did no work
	// shortly before it.
	Daters     []string
	AdminDated bool
	// Gaps are the epochs since From that the servers say they have lost. The state after each is taken on trust.
	Gaps []Gap
}

// Advance goes on to a fresh head of the device's own, and calls progress on
// the way. A false epoch raises the alarm: [CheckEvidence] then names who signed
// and who vouched. Under an earlier alarm it audits the head in question.
// It goes on past epochs that the servers have lost, and then fails with [ErrLostHistory].
func (a *Auditor) Advance(ctx context.Context, progress func()) (Audited, error) {
	err := a.audit.Advance(ctx, progress)
	audited := Audited{Head: Head(a.audit.Head), Structures: a.audit.Structures, Gaps: slices.Clone(a.audit.Gaps)}
	if h := a.audit.From; h != nil {
		audited.From = h.Size()
		audited.Daters, audited.AdminDated = h.Attesters(a.device.KnownPolicy())
	}
	return audited, fail("audit", "", err)
}

// A Finding is what a file of evidence proves.
type Finding struct {
	// FS is the id of the file system that it is about. Anybody can found one
	// and have its nodes lie, so compare this with the id that you know.
	FS    [32]byte
	What  string
	Nodes []Node // that signed
	// Liars are the devices that vouched that they had replayed a false epoch.
	// The Misled vouched for later ones, on the word of others.
	Liars, Misled []string
}

// CheckEvidence judges the contents of the file at an [Alarm]'s Path. It needs
// no home, no key and no server. An error means that nothing is proved. That is so
// if a node signed which is not a founding one: see [CheckEvidenceWith].
func CheckEvidence(file []byte) (*Finding, error) { return CheckEvidenceWith("", file) }

// CheckEvidenceWith is CheckEvidence that also takes for true the nodes which the device
// in a home knows of, or its root keys have signed for. The file alone cannot show them to be, since
// the thief of a root key can leave out its replacement and add a node of his own.
func CheckEvidenceWith(homeDir string, file []byte) (*Finding, error) {
	var alarm verify.Alarm
	if codec.Decode(file, &alarm) != nil {
		return nil, because(ErrInvalid, "this is not evidence, or it is damaged")
	}
	found, err := alarm.Check()
	if err != nil {
		return nil, because(ErrInvalid, "%v", err)
	}
	p := found.Policy
	names := func(devices []format.DeviceID) (names []string) {
		for _, id := range devices {
			names = append(names, p.DeviceName(id))
		}
		return names
	}
	f := &Finding{FS: p.FS, What: found.What, Liars: names(found.Liars), Misled: names(found.Misled)}
	for _, id := range found.Nodes {
		n := p.Nodes[id]
		if int(id) >= len(alarm.Amendments[0].Nodes) && !knowsNode(homeDir, p.FS, n.Key, p.Charter, &alarm) {
			return nil, because(ErrInvalid, "node %d, with the key %x, is not a founding one, so it takes the home of a device that knows it to confirm this", id, n.Key[:])
		}
		f.Nodes = append(f.Nodes, Node{int(id), nodeInfoOf(n), NodeState(n.State)})
	}
	return f, nil
}

// knowsNode reports whether a home's policy has a node, or a charter or an alarm brings word of it that counts there.
func knowsNode(homeDir string, fs format.Hash, key format.PublicKey, h *format.Charter, alarm *verify.Alarm) bool {
	if homeDir == "" {
		return false
	}
	p, err := device.ReadPolicy(home.Dir(homeDir).State())
	if err != nil || p == nil || p.FS != fs {
		return false
	}
	isChartered := h != nil && slices.Contains(h.Nodes, key) && verify.CheckForeignCharter(fs, h, p.Charter) == nil
	return isChartered || slices.ContainsFunc(p.Nodes, func(n format.Node) bool { return n.Key == key }) || slices.Contains(alarm.ForeignNodes(p), key)
}

// alarmHook returns what runs the home's command, and then o.OnAlarm.
func (c *Client) alarmHook(o Options, command string) func(*Alarm) {
	return func(a *Alarm) {
		if command != "" {
			if err := startCommand(command, o.Home, a); err != nil {
				c.log.Warn("cannot run the command for alarms", "error", err)
			}
		}
		if o.OnAlarm != nil {
			o.OnAlarm(a)
		}
	}
}

// startCommand does not wait: the command may itself need the home.
func startCommand(command, homeDir string, a *Alarm) error {
	cmd := shellCommand(command)
	// If the disk has no room for the log, the output is lost, but somebody is still told.
	if out, err := os.OpenFile(filepath.Join(homeDir, "on-alarm.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		defer out.Close()
		cmd.Stdout = out
		cmd.Stderr = out
	}
	cmd.Env = append(os.Environ(), "FORKGUARD_HOME="+homeDir, "FORKGUARD_ALARM="+a.Reason, "FORKGUARD_EVIDENCE="+a.Path)
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("%s: %w", command, err)
	}
	go cmd.Wait()
	return nil
}
