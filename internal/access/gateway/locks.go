package gateway

import (
	"sync"
	"time"

	"golang.org/x/net/webdav"
)

// checkedLocks is for every request but LOCK and UNLOCK. To see that nobody has locked a name, package webdav locks it for as
// long as a request lasts, and so would refuse the second of two writers. Here that lock ends at once: the servers order them.
type checkedLocks struct {
	webdav.LockSystem
	mu sync.Mutex
}

func (l *checkedLocks) Create(now time.Time, details webdav.LockDetails) (token string, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if token, err = l.LockSystem.Create(now, details); err != nil {
		return "", err
	}
	return "", l.LockSystem.Unlock(now, token)
}
