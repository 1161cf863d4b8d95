package state

import (
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// A token works only while the registry holds its grant, so revoking one makes the
// state smaller. Each user has a list of their tokens, by which they are found and counted.

const (
	// sweptAtOnce is how many expired tokens the making of a new one removes.
	sweptAtOnce = 8
	// lastExpiry keeps a full list within one value of a trie. It is in the year 3058.
	lastExpiry = 1<<35 - 1
)

// A listedToken is one line of a user's list.
type listedToken struct {
	id      format.TokenID
	expires uint64
}

func (t *listedToken) Code(c *codec.Coder) {
	t.id.Code(c)
	codec.Uint(c, &t.expires)
}

// A tokenList is in the order in which the tokens were made.
type tokenList []listedToken

func (l *tokenList) Code(c *codec.Coder) { codec.List(c, (*[]listedToken)(l), format.MaxTokens) }

func (l tokenList) index(id format.TokenID) int {
	return slices.IndexFunc(l, func(listed listedToken) bool { return listed.id == id })
}

func tokenListTag(u format.UserID) format.Tag { return recordTag('e', uint32(u), 0) }

func tokenTag(u format.UserID, id format.TokenID) format.Tag {
	return keyTag('o', codec.Func(func(c *codec.Coder) {
		codec.Uint(c, &u)
		id.Code(c)
	}))
}

// tokenKeysTag names a page of a token's keys. Each tag is the hash of the one before, starting from the grant's.
func tokenKeysTag(u format.UserID, id format.TokenID, page int) format.Tag {
	tag := tokenTag(u, id)
	for range page + 1 {
		tag = keyTag('o', &tag)
	}
	return tag
}

func (s *State) tokenKeys(w *merkle.Walk, q *format.Query) (keys format.WrappedKeys) {
	for page := 0; page < format.MaxTokenKeyPages && len(keys) == page*format.TokenKeysPerPage; page++ {
		var more format.WrappedKeys
		s.record(w, tokenKeysTag(q.User, q.Token, page), &more)
		keys = append(keys, more...)
	}
	for i := range keys {
		keys[i].Wrapped = slices.Clone(keys[i].Wrapped) // an answer shares no memory with the tree
	}
	return keys
}

// tokens returns a page of a user's grants, oldest first, and whether more follow.
func (s *State) tokens(w *merkle.Walk, q *format.Query) (page []format.TokenGrant, more bool) {
	var list tokenList
	s.record(w, tokenListTag(q.User), &list)
	maxCost := w.Cost() + maxPageCost
	for _, listed := range list[min(int(q.Since), len(list)):] {
		if len(page) == int(q.Limit) || w.Cost() > maxCost {
			return page, true
		}
		var t format.TokenGrant
		s.record(w, tokenTag(q.User, listed.id), &t)
		page = append(page, t)
	}
	return page, false
}

// The reasons why a job may not work.
var (
	ErrMakerRevoked  = errors.New("the device that made the token has been revoked")
	ErrTokenRevoked  = errors.New("the token has been revoked")
	ErrTokenExpired  = errors.New("the token has expired")
	ErrTokenOutdated = errors.New("the token is from before an administrator ended a fork or a restore")
	ErrTokenTooLong  = errors.New("the token would last for more than a year")
	ErrUncertified   = errors.New("the job's credential is not signed by its token")
)

// CheckToken returns why a token cannot work under p at a date, in Unix seconds, or nil. Only the state knows whether it is revoked.
func (p *Policy) CheckToken(t *format.TokenGrant, date uint64) error {
	switch {
	case p.Device(t.Maker) == nil:
		return ErrMakerRevoked
	case date >= t.Expires:
		return ErrTokenExpired
	case t.Generation != p.Settings.Generation:
		return ErrTokenOutdated
	}
	return nil
}

// CheckToken returns why a token does not work at a date, in Unix seconds, or nil.
func (s *State) CheckToken(w *merkle.Walk, t *format.TokenGrant, date uint64) error {
	if err := s.Policy.CheckToken(t, date); err != nil {
		return err
	}
	digest := t.Digest()
	var known format.TokenGrant
	found := s.record(w, tokenTag(s.Policy.Devices[t.Maker].User, format.TokenID(digest[:])), &known)
	isKnown := found && known.Digest() == digest && known.Signature == t.Signature
	if !isKnown || s.Policy.Settings.Apply < format.ApplyTokens {
		return ErrTokenRevoked
	}
	return nil
}

// changeTokens applies an update that makes a token, gives it keys or revokes it.
func (e *EpochBuilder) changeTokens(s *format.Structure) format.Status {
	u, change := &s.Update, s.Update.Token
	holdsMore := len(u.Changes) > 0 || u.Link != nil || u.Reserve != nil
	if holdsMore || e.Policy.Settings.Apply < format.ApplyTokens {
		return format.Invalid
	}
	if s.Job != nil {
		return format.Denied
	}
	isOwn := change.User == e.Policy.UserOf(s)
	isAdmin := e.Policy.Administers(s.Device)
	switch {
	case change.Create != nil && isOwn:
		return e.createToken(s)
	case change.Create != nil:
	case len(change.Keys) > 0 && isAdmin:
		return e.rekeyToken(change)
	case len(change.Keys) == 0 && (isOwn || isAdmin):
		return e.revokeToken(change.User, change.ID)
	}
	return format.Denied
}

func (e *EpochBuilder) createToken(s *format.Structure) format.Status {
	user, t := s.Update.Token.User, s.Update.Token.Create
	isCurrent := t.Generation == e.Policy.Settings.Generation && t.Expires <= lastExpiry
	// The update's time is its maker's word. Nodes hold the expiry against their own clocks when they admit a job.
	isTooLong := e.Policy.Settings.Apply >= format.ApplyBars && t.Expires > seconds(s.Update.Time)+format.MaxTokenLife
	isTooNew := t.NoInnerZones && e.Policy.Settings.Apply < format.ApplyRecalls
	if t.Maker != s.Device || !isCurrent || isTooLong || isTooNew || !e.Policy.SignedByMaker(t) {
		return format.Invalid
	}
	var list tokenList
	e.record(e.walk, tokenListTag(user), &list)
	id := t.ID()
	if list.index(id) >= 0 {
		return format.Exists
	}
	date := seconds(s.Update.Time) // a user's own word can end that user's tokens, but either clock may be wrong
	if len(list) < format.MaxTokens {
		date = min(date, e.header.Date)
	}
	list = e.sweep(user, list, date)
	if len(list) == format.MaxTokens {
		return format.TooLarge
	}
	list = append(list, listedToken{id, t.Expires})
	e.setRecord(e.walk, tokenListTag(user), &list)
	e.setRecord(e.walk, tokenTag(user, id), t)
	e.startCalendar()
	return format.OK
}

// sweep removes a few of a user's tokens that have expired by a date.
func (e *EpochBuilder) sweep(user format.UserID, list tokenList, date uint64) (kept tokenList) {
	swept := 0
	for _, listed := range list {
		if listed.expires > date || swept == sweptAtOnce {
			kept = append(kept, listed)
			continue
		}
		e.removeToken(user, listed.id)
		swept++
	}
	return kept
}

func (e *EpochBuilder) removeToken(user format.UserID, id format.TokenID) {
	e.removeRecord(tokenTag(user, id))
	e.removeRecord(tokenKeysTag(user, id, 0))
	e.removeKeysAfter(user, id, 0)
}

// removeKeysAfter removes the later pages of a token's keys.
func (e *EpochBuilder) removeKeysAfter(user format.UserID, id format.TokenID, page int) {
	for page++; e.Policy.Settings.Apply >= format.ApplyBars && page < format.MaxTokenKeyPages; page++ {
		tag := tokenKeysTag(user, id, page)
		if e.walk.Get(e.Registry, tag) == nil {
			return
		}
		e.removeRecord(tag)
	}
}

func (e *EpochBuilder) rekeyToken(change *format.TokenChange) format.Status {
	if e.walk.Get(e.Registry, tokenTag(change.User, change.ID)) == nil {
		return format.NotFound
	}
	page := int(change.Page)
	switch {
	case page == 0:
	case e.Policy.Settings.Apply < format.ApplyBars:
		return format.Invalid
	case e.walk.Get(e.Registry, tokenKeysTag(change.User, change.ID, page-1)) == nil: // or nothing would ever remove it
		return format.Conflict
	}
	e.setRecord(e.walk, tokenKeysTag(change.User, change.ID, page), &change.Keys)
	if len(change.Keys) < format.TokenKeysPerPage {
		e.removeKeysAfter(change.User, change.ID, page)
	}
	return format.OK
}

func (e *EpochBuilder) revokeToken(user format.UserID, id format.TokenID) format.Status {
	var list tokenList
	e.record(e.walk, tokenListTag(user), &list)
	i := list.index(id)
	if i < 0 {
		return format.NotFound
	}
	e.removeToken(user, id)
	list = slices.Delete(list, i, i+1)
	if len(list) == 0 {
		e.removeRecord(tokenListTag(user))
	} else {
		e.setRecord(e.walk, tokenListTag(user), &list)
	}
	return format.OK
}

// SignedByMaker reports whether a grant is that of a device in the policy.
func (p *Policy) SignedByMaker(t *format.TokenGrant) bool {
	return int(t.Maker) < len(p.Devices) && p.Devices[t.Maker].Key.Signed(t.Claim(p.FS), t.Signature)
}

// tokenWrites reports whether a token, unless it is nil, allows writing at a path that a rule governs.
// None writes in a protected directory, whose readers take nobody's word for it that a token still works.
func (p *Policy) tokenWrites(t *format.TokenGrant, path format.Path, r *format.Rule) bool {
	return t == nil || !t.ReadOnly && r.Chain == 0 && t.Covers(path) && (p.tokenEnters(t, r.Path) || t.Names(path))
}

// tokenEnters reports whether a token, unless it is nil, is not kept out of the zone of what is inside dir.
func (p *Policy) tokenEnters(t *format.TokenGrant, dir format.Path) bool {
	return t == nil || !t.NoInnerZones || t.Names(p.Zone(dir).Path)
}

// MayReach reports whether a device may read what is inside dir, and inside every directory above it.
func (p *Policy) MayReach(id format.DeviceID, dir format.Path) bool {
	for d, i := p.ruled, 0; d != nil; d, i = d.below[dir[i]], i+1 {
		if d.rule != nil && d.rule.Readers != nil && !p.mayReadInside(id, dir[:i]) {
			return false
		}
		if i == len(dir) {
			break
		}
	}
	return true
}

// tokenAllows reports whether a token, unless it is nil, lets a job name the paths of a change.
func (p *Policy) tokenAllows(t *format.TokenGrant, c *format.Change) bool {
	if t == nil {
		return true
	}
	if isAdmitted := t.Admits(c); !isAdmitted || p.Settings.Apply < format.ApplyBars {
		return isAdmitted
	}
	displaces := c.Action.Moves() || c.Action == format.Remove || c.Action == format.RemoveDir || c.Action == format.RemoveTree
	mayName := func(path format.Path) bool {
		parent := path[:max(len(path)-1, 0)]
		if t.LeadsToDir(path) {
			return p.tokenPasses(t, parent) && !displaces
		}
		return p.tokenPasses(t, parent) && p.tokenEnters(t, parent)
	}
	return mayName(c.Path) && (!c.Action.HasTo() || mayName(c.To))
}

// tokenPasses reports whether apply lets the jobs of a token, unless it is nil, get to what is inside dir.
func (p *Policy) tokenPasses(t *format.TokenGrant, dir format.Path) bool {
	return t == nil || p.Settings.Apply < format.ApplyBars || p.MayReach(t.Maker, dir)
}

// TokenCovers reports whether a path is at or in one of a token's directories that its maker can still reach.
func (p *Policy) TokenCovers(t *format.TokenGrant, path format.Path) bool {
	return slices.ContainsFunc(t.Dirs, func(dir format.Path) bool { return path.Within(dir) && p.MayReach(t.Maker, dir) })
}

// tokenReaches is TokenCovers, and also holds for each entry on the way to those directories that the maker can see.
func (p *Policy) tokenReaches(t *format.TokenGrant, path format.Path) bool {
	return p.TokenCovers(t, path) || len(path) == 0 || t.Reaches(path) && p.MayReach(t.Maker, path[:len(path)-1])
}

// TokenAdmits reports whether a job may ask a query. Besides what its token covers,
// it has to see the way there, and the tips of protected directories.
func (p *Policy) TokenAdmits(t *format.TokenGrant, q *format.Query) bool {
	switch q.Kind {
	case format.Stat, format.ChainLinks:
		// A removed rule counts, since the job may not have heard of that yet.
		isProtected := func(r format.Rule) bool { return r.Chain > 0 && slices.Equal(r.Path, q.Path) }
		return p.tokenReaches(t, q.Path) || slices.ContainsFunc(p.Rules, isProtected)
	case format.Ping:
		return true
	case format.Usages:
		return p.tokenReaches(t, q.Path)
	case format.TokenKeys:
		return len(q.Path) == 0 && q.Token == t.ID()
	case format.List, format.Subtree, format.Locks:
		return p.TokenCovers(t, q.Path)
	}
	return false
}
