package campaign

import "forkguard.dev/forkguard/internal/lab/harm"

const diskSize = 2 << 30

// addDisk mounts a new disk at dir, if the campaign may.
func (t *trial) addDisk(dir string) error {
	if !t.Mount {
		return nil
	}
	d, err := harm.NewDisk(dir+".img", dir, diskSize, "-m0", "-J", "size=16")
	if err == nil {
		t.disks[dir] = d
	}
	return err
}
