package roster

import (
	"context"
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

// A step that takes rights changes the policy first, and then sees to the keys. After an interruption between the two,
// the policy alone would say that nothing is left to do. So the home has the step for as long as it is under way.
const stepFile = "roster-step"

// Do carries out a step. Doing it twice is harmless.
func (s Step) Do(ctx context.Context, c *client.Client, home string) error {
	if s.Action == Add {
		return c.AddToGroupIf(ctx, s.checkNoneIsGone, s.Group, s.Users...)
	}
	file := filepath.Join(home, stepFile)
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(file, text); err != nil {
		return err
	}
	if s.Action == Revoke {
		err = c.Revoke(ctx, s.Users[0])
	} else {
		err = c.RemoveFromGroup(ctx, s.Group, s.Users...)
	}
	if err != nil {
		return err
	}
	return os.Remove(file)
}

// checkNoneIsGone keeps a group from going to whoever is next given a leaver's name.
func (s Step) checkNoneIsGone(policy *client.Policy) error {
	for _, u := range policy.Users {
		if isGone(u) && slices.Contains(s.Users, u.Name) {
			return fmt.Errorf("%s has been revoked meanwhile: run this again", u.Name)
		}
	}
	return nil
}

// Unfinished returns the step that an earlier run has begun, as far as the policy shows it. A new plan decides on the rest.
func Unfinished(home string, policy *client.Policy) ([]Step, error) {
	file := filepath.Join(home, stepFile)
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var begun Step
	if err := json.Unmarshal(text, &begun); err != nil {
		return nil, fmt.Errorf("%s is damaged, so run 'forkguard rekey', and remove it: %w", file, err)
	}
	rest := Step{Action: begun.Action, Group: begun.Group}
	for _, u := range policy.Users {
		shows := begun.Action == Revoke && isGone(u) || begun.Action == Remove && !slices.Contains(u.Groups, begun.Group)
		if shows && slices.Contains(begun.Users, u.Name) {
			rest.Users = append(rest.Users, u.Name)
		}
	}
	if rest.Users == nil {
		return nil, nil
	}
	return []Step{rest}, nil
}
