package roster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// An address can pass from a leaver to a newcomer between two runs. Only the directory's own ID of an account shows that,
// and only to a run that knows what it was.

const seenFile = "roster-accounts"

// Seen is what earlier runs on a home have found, by the heading of the IDs and then by user.
type Seen map[string]map[string]Account

// An Account is whom a user's devices belonged to.
type Account struct {
	ID      string   `json:"id"`
	Devices []string `json:"devices"` // the fingerprints of those that worked
}

// LoadSeen returns an empty one for a home with no earlier run.
func LoadSeen(home string) (Seen, error) {
	seen, file := Seen{}, filepath.Join(home, seenFile)
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return seen, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &seen); err != nil {
		return nil, fmt.Errorf("%s is damaged, so look for addresses that have passed to newcomers yourself, and remove it: %w", file, err)
	}
	return seen, nil
}

// Save comes after a plan has been carried out.
func (s Seen) Save(home string) error {
	if len(s) == 0 {
		return nil
	}
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(home, seenFile), text)
}

func workingDevices(u client.User) (fingerprints []string) {
	for _, d := range u.Devices {
		if !d.Revoked {
			fingerprints = append(fingerprints, d.Fingerprint)
		}
	}
	return fingerprints
}

// hasPassedOn reports whether a user has a device from when another account had the name.
func (r *Roster) hasPassedOn(u client.User, person *Person) bool {
	was, isKnown := r.Earlier[r.idHeading][u.Name]
	return isKnown && person.ID != "" && person.ID != was.ID &&
		slices.ContainsFunc(workingDevices(u), func(device string) bool { return slices.Contains(was.Devices, device) })
}

// note adds to a plan whose account a user who stays has.
func (r *Roster) note(p *Plan, u client.User, person *Person) {
	if person.ID == "" {
		return
	}
	if p.Seen == nil {
		p.Seen = Seen{r.idHeading: {}}
	}
	p.Seen[r.idHeading][u.Name] = Account{person.ID, workingDevices(u)}
}

// Add takes in what a later run has found.
func (s Seen) Add(later Seen) {
	for heading, accounts := range later {
		if s[heading] == nil {
			s[heading] = map[string]Account{}
		}
		for user, account := range accounts {
			s[heading][user] = account
		}
	}
}
