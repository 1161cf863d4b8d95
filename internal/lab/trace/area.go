package trace

import "strconv"

const (
	// dirsPerUser is the size of a user's own tree in the "private" profile.
	dirsPerUser = 4
	// sharedSaves is how many saves a second the "readmostly" profile makes in the
	// tree that all read, at the peak.
	sharedSaves = 0.1
)

// An area is a part of the tree, with what the traffic has made in it so far.
type area struct {
	dirs             []string
	firstFile, files int

	recent   []string // lately written paths, which are likely to be read
	made     []string // files that may yet be renamed or removed
	madeDirs []string
}

func homeOf(user int) string { return "/home/user" + strconv.Itoa(user) }

// growHomes gives each user a small tree, and an equal share of the files.
func (g *generator) growHomes() {
	for user := range g.Users {
		dir := homeOf(user)
		for i := range dirsPerUser {
			g.dirs = append(g.dirs, dir)
			dir = homeOf(user) + "/" + words[i]
		}
	}
	for d := range len(g.dirs) + 1 {
		g.firstFile = append(g.firstFile, d*g.Files/len(g.dirs))
	}
}

// divide sets up the areas: the shared tree, and in some profiles one for each user.
func (t *traffic) divide() {
	t.shared = &area{dirs: t.dirs, files: t.Files, recent: make([]string, 1024)}
	if t.Profile != "private" && t.Profile != "readmostly" {
		return
	}
	for user := range t.Users {
		own := &area{dirs: []string{homeOf(user)}, recent: make([]string, 16)}
		if t.Profile == "private" {
			first := user * dirsPerUser
			own.dirs = t.dirs[first : first+dirsPerUser]
			own.firstFile = t.firstFile[first]
			own.files = t.firstFile[first+dirsPerUser] - own.firstFile
		}
		t.own = append(t.own, own)
	}
}

// readsIn returns the area in which a user reads.
func (t *traffic) readsIn(user int) *area {
	if t.Profile == "private" {
		return t.own[user]
	}
	return t.shared
}

// writesIn returns the area in which a user makes updates.
func (t *traffic) writesIn(user int) *area {
	if t.own != nil {
		return t.own[user]
	}
	return t.shared
}

// saveShared replaces a file of the tree that all read.
func (t *traffic) saveShared() {
	t.emit(t.write(t.user(updateSkew), t.path(t.file(t.shared))))
}
