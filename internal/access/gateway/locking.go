package gateway

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"html"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"forkguard.dev/forkguard/client"
)

var errLocked = refusal{http.StatusLocked, "that is locked, and the request does not have the lock's token"}

// checkLocks demands the token of each lock that guards one of the touches.
func (x *exchange) checkLocks(held []lock, touches []touch) error {
	for _, l := range held {
		if slices.Contains(x.tokens, l.Token) {
			continue
		}
		for _, t := range touches {
			isGuarded, err := l.guards(t), error(nil)
			if !isGuarded && !t.changesName {
				isGuarded, err = x.coversEntry(l, t.entry)
			}
			if err != nil {
				return err
			} else if isGuarded {
				return errLocked
			}
		}
	}
	return nil
}

// coversEntry is [lock.covers] that also knows a file by its other names.
func (x *exchange) coversEntry(l lock, e entry) (bool, error) {
	if l.covers(e.path) || !e.IsLinked() {
		return l.covers(e.path), nil
	}
	var holds func(at string, info client.Info) (bool, error)
	holds = func(at string, info client.Info) (bool, error) {
		if !info.IsDir() || !l.IsDeep {
			return info.ID == e.ID && info.Chain == e.Chain, nil
		}
		_, children, err := x.client.ReadDir(x.ctx, at)
		for _, child := range children {
			if isThere, err := holds(path.Join(at, child.Name), child); isThere || err != nil {
				return isThere, err
			}
		}
		if isAbsence(err) || errors.Is(err, client.ErrPermission) { // All of a file's names are under one rule.
			err = nil
		}
		return false, err
	}
	root, err := x.client.Stat(x.ctx, l.Path)
	if isAbsence(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return holds(l.Path, root)
}

// A lockWish is the body of a LOCK.
type lockWish struct {
	XMLName   xml.Name  `xml:"DAV: lockinfo"`
	Exclusive *struct{} `xml:"lockscope>exclusive"`
	Write     *struct{} `xml:"locktype>write"`
	Owner     ownerXML  `xml:"owner"`
}

// An ownerXML is written anew, since the request's own XML may rest on prefixes that an answer lacks.
type ownerXML struct{ strings.Builder }

func (o *ownerXML) UnmarshalXML(d *xml.Decoder, _ xml.StartElement) error {
	for depth := 0; o.Len() <= maxOwner; {
		token, err := d.Token()
		if err != nil {
			return err
		}
		switch t := token.(type) {
		case xml.StartElement:
			depth++
			fmt.Fprintf(o, `<%s xmlns="%s">`, t.Name.Local, html.EscapeString(t.Name.Space))
		case xml.EndElement:
			if depth--; depth < 0 {
				return nil
			}
			fmt.Fprintf(o, "</%s>", t.Name.Local)
		case xml.CharData:
			o.WriteString(html.EscapeString(string(t)))
		}
	}
	return errors.New("the lock's owner is too long")
}

func (x *exchange) lock(w http.ResponseWriter, name string) error {
	expires, err := expiry(x.request.Header.Get("Timeout"), time.Now())
	if err != nil {
		return err
	}
	if len(bytes.TrimSpace(x.body)) == 0 {
		return x.renewLock(w, name, expires)
	}
	var wish lockWish
	if err := xml.Unmarshal(x.body, &wish); err != nil {
		return refusal{http.StatusBadRequest, "the body is no lockinfo: " + err.Error()}
	}
	isDeep, err := x.isDeep()
	switch {
	case err != nil:
		return err
	case wish.Exclusive == nil || wish.Write == nil:
		return refusal{http.StatusNotImplemented, "there are only exclusive write locks"}
	}
	target, _, err := x.findOrPlace(name)
	if err != nil {
		return err
	}
	l := lock{Token: uuid.New().URN(), Path: target.path, IsDeep: isDeep, URL: x.request.URL.EscapedPath(), Owner: wish.Owner.String(), Expires: expires}
	if err = x.locks.take(x.ctx, l); err == nil {
		err = x.completeLock(w, l)
	}
	if err != nil {
		x.locks.end(l.Token)
	}
	return err
}

// completeLock makes an empty file if nothing is at the lock's path.
func (x *exchange) completeLock(w http.ResponseWriter, l lock) error {
	x.tokens = append(x.tokens, l.Token)
	x.forget() // The saves that it has waited for may have changed anything.
	return x.change(w, l.Path, func(held []lock) (update, error) {
		target, isThere, err := x.findOrPlace(l.Path)
		if err != nil {
			return update{}, err
		}
		for _, other := range held {
			if isTaken, err := x.coversEntry(other, target); err != nil {
				return update{}, err
			} else if isTaken && other.Token != l.Token {
				return update{}, errLocked
			}
		}
		u := update{answer: lockAnswer(l)}
		u.answer.header.Set("Lock-Token", "<"+l.Token+">")
		if !isThere {
			u.answer.status = http.StatusCreated
			u.changes = []client.Change{client.Write(target.path, nil, client.Attr{}).IfAbsent()}
			u.touches = []touch{{target, true}}
		}
		return u, nil
	})
}

func (x *exchange) renewLock(w http.ResponseWriter, name string, expires time.Time) error {
	if len(x.tokens) == 0 {
		return refusal{http.StatusBadRequest, "a LOCK needs a body, or else the token of the lock to renew"}
	}
	token, err := x.tokenFor(name, x.tokens)
	if err != nil {
		return err
	}
	l, isHeld := x.locks.renew(token, expires)
	if !isHeld {
		return errCondition
	}
	lockAnswer(l).send(w)
	return nil
}

func (x *exchange) unlock(w http.ResponseWriter) error {
	given := strings.Trim(x.request.Header.Get("Lock-Token"), "<> ")
	if given == "" {
		return refusal{http.StatusBadRequest, "an UNLOCK needs a Lock-Token"}
	}
	// The token is enough: the name may no longer lead to the locked file.
	if !slices.ContainsFunc(x.locks.all(), func(l lock) bool { return l.Token == given }) {
		return refusal{http.StatusConflict, "there is no such lock"}
	}
	x.locks.end(given)
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// tokenFor returns the one of some tokens whose lock covers what a name leads to, or "".
func (x *exchange) tokenFor(name string, tokens []string) (string, error) {
	target, _, err := x.findOrPlace(name)
	if err != nil {
		return "", err
	}
	for _, l := range x.locks.all() {
		if !slices.Contains(tokens, l.Token) {
			continue
		}
		if isCovered, err := x.coversEntry(l, target); isCovered || err != nil {
			return l.Token, err
		}
	}
	return "", nil
}

// expiry reads a Timeout header, which lists wishes. With none, the lock lasts.
func expiry(header string, now time.Time) (time.Time, error) {
	wish, _, _ := strings.Cut(strings.ToLower(header), ",")
	if wish = strings.TrimSpace(wish); wish == "" || wish == "infinite" {
		return time.Time{}, nil
	}
	digits, isSeconds := strings.CutPrefix(wish, "second-")
	seconds, err := strconv.ParseUint(digits, 10, 32)
	if !isSeconds || err != nil {
		return time.Time{}, refusal{http.StatusBadRequest, "Timeout is Infinite, or such as Second-600"}
	}
	return now.Add(time.Duration(seconds) * time.Second), nil
}

// describe returns an activelock, in which D is the prefix of WebDAV's names.
func (l lock) describe() string {
	depth, timeout := "0", "Infinite"
	if l.IsDeep {
		depth = "infinity"
	}
	if !l.Expires.IsZero() {
		timeout = fmt.Sprintf("Second-%.0f", max(time.Until(l.Expires).Seconds(), 0))
	}
	return fmt.Sprintf(`<D:activelock xmlns:D="DAV:"><D:locktype><D:write/></D:locktype><D:lockscope><D:exclusive/></D:lockscope>`+
		`<D:depth>%s</D:depth><D:owner>%s</D:owner><D:timeout>%s</D:timeout>`+
		`<D:locktoken><D:href>%s</D:href></D:locktoken><D:lockroot><D:href>%s</D:href></D:lockroot></D:activelock>`,
		depth, l.Owner, timeout, l.Token, html.EscapeString(l.URL))
}

func lockAnswer(l lock) *heldAnswer {
	a := newAnswer(http.StatusOK)
	a.header.Set("Content-Type", "application/xml; charset=utf-8")
	fmt.Fprintf(a, `%s<D:prop xmlns:D="DAV:"><D:lockdiscovery>%s</D:lockdiscovery></D:prop>`, xml.Header, l.describe())
	return a
}
