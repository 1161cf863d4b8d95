package roster

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/signon"
)

// An Action is what a step does to its users.
type Action string

// The actions, in the order of a plan: rights are taken before any are given.
const (
	Revoke Action = "revoke"
	Remove Action = "remove"
	Add    Action = "add"
)

// A Step is one change of the policy.
type Step struct {
	Action Action
	Group  string // unless it revokes
	Users  []string
}

// A Plan is what would bring a policy in line with a roster.
type Plan struct {
	Steps []Step
	// Absent are the users whom the roster lacks and who do not sign on. They are left as they are.
	Absent []string
	// Administrators have left, but only a person can say what becomes of their appointees.
	Administrators []string
	// Removals counts the people who lose anything. More than UsualRemovals suggest a file that is wrong or incomplete.
	Removals, UsualRemovals int
	// Seen has the accounts of those who stay, for the next run.
	Seen Seen
}

// Plan compares the roster with a policy. Of the groups it changes only those that are given.
func (r *Roster) Plan(policy *client.Policy, groups []string) (*Plan, error) {
	groups = spellings(groups, policy.Groups)
	if err := r.checkGroups(groups); err != nil {
		return nil, err
	}
	people, err := r.match(policy.Users, groups)
	if err != nil {
		return nil, err
	}
	p := new(Plan)
	removed, added := map[string][]string{}, map[string][]string{}
	governed := 0
	for _, u := range policy.Users {
		person := people[u.Name]
		signsOn := slices.Contains(u.Groups, signon.Group)
		hasLeft := person == nil || person.HasLeft || r.hasPassedOn(u, person)
		switch {
		case isGone(u), !hasDevice(u) && !signsOn && !hasLeft:
			continue // Groups would go to whoever is next given the name.
		case person == nil && !signsOn:
			p.Absent = append(p.Absent, u.Name)
			continue
		case hasLeft && u.Admin:
			p.Administrators = append(p.Administrators, u.Name)
		case hasLeft:
			p.Steps = append(p.Steps, Step{Action: Revoke, Users: []string{u.Name}})
			p.Removals++
		default:
			p.compareGroups(u, person, groups, removed, added)
			r.note(p, u, person)
		}
		governed++
	}
	p.addSteps(Remove, removed)
	p.addSteps(Add, added)
	p.UsualRemovals = min(max(governed/5, 1), 10)
	return p, nil
}

func hasDevice(u client.User) bool {
	return slices.ContainsFunc(u.Devices, func(d client.Device) bool { return !d.Revoked })
}

func isGone(u client.User) bool {
	return !hasDevice(u) && len(u.Groups) == 0 && u.Rules == 0 && !u.Admin
}

func (p *Plan) compareGroups(u client.User, person *Person, groups []string, removed, added map[string][]string) {
	loses := false
	for _, group := range groups {
		switch is, should := slices.Contains(u.Groups, group), slices.Contains(person.Groups, groupKey(group)); {
		case is && !should:
			removed[group], loses = append(removed[group], u.Name), true
		case should && !is:
			added[group] = append(added[group], u.Name)
		}
	}
	if loses {
		p.Removals++
	}
}

func (p *Plan) addSteps(action Action, members map[string][]string) {
	for _, group := range slices.Sorted(maps.Keys(members)) {
		p.Steps = append(p.Steps, Step{action, group, members[group]})
	}
}

// spellings returns the names that some groups have here, or will get.
func spellings(given, existing []string) (names []string) {
	for _, name := range given {
		if !slices.Contains(existing, name) {
			name = groupKey(name)
			if i := slices.IndexFunc(existing, func(other string) bool { return groupKey(other) == name }); i >= 0 {
				name = existing[i]
			}
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (r *Roster) checkGroups(groups []string) error {
	switch {
	case slices.Contains(groups, signon.Group):
		return fmt.Errorf("the group %s says who may sign on, and no file may fill it", signon.Group)
	case len(groups) > 0 && !r.HasGroups:
		return errors.New("the file has no column of groups: give its heading with --groups-column")
	}
	return nil
}

// Groups lists all that the roster names, as they would be called here.
func (r *Roster) Groups() []string {
	all := map[string]bool{}
	for _, person := range r.People {
		for _, group := range person.Groups {
			all[group] = true
		}
	}
	return slices.Sorted(maps.Keys(all))
}

// Unnamed returns those of some groups that have nobody in the roster, perhaps since they are mistyped.
func (r *Roster) Unnamed(groups []string) []string {
	named := r.Groups()
	return slices.DeleteFunc(slices.Clone(groups), func(group string) bool { return slices.Contains(named, groupKey(group)) })
}
