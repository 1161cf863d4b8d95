//go:build linux

package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A roll is a file to which callers add lines through gateways, each with a condition or under a lock.
type roll struct {
	mu       sync.Mutex
	accepted []string
	refused  map[string]bool
}

// useGateways has two callers on each of two gateways race to add lines to one file. Three more add to another file under locks.
func (c *conductor) useGateways() {
	name := fmt.Sprint("/roll-", c.record.lastID.Add(idStep))
	var urls []string
	for _, user := range []string{bulkUser, spareUser} {
		cmd := child(c.program, "--home", c.home(user), "--timeout", patience.String(), "gateway", "--write", floodDir)
		output := must(cmd.StdoutPipe())
		check(cmd.Start())
		defer cmd.Wait()
		defer cmd.Process.Signal(syscall.SIGTERM)
		urls = append(urls, strings.TrimSpace(must(bufio.NewReader(output).ReadString('\n')))+name)
	}
	c.underCrashes(func(rng *rand.Rand) {
		r := &roll{refused: map[string]bool{}}
		var callers sync.WaitGroup
		for _, url := range slices.Repeat(urls, 2) {
			rng := rand.New(rand.NewPCG(rng.Uint64(), 0))
			callers.Go(func() {
				for range 200 {
					time.Sleep(between(rng, 0, 60*ms))
					c.demand(ruleGateways, url, r.add(url, pick(rng, ways), fmt.Sprintln(c.record.lastID.Add(idStep))))
				}
			})
		}
		locked, lockedURL := &roll{refused: map[string]bool{}}, urls[0]+"-locked"
		for range 3 {
			rng := rand.New(rand.NewPCG(rng.Uint64(), 0))
			callers.Go(func() {
				for range 100 {
					time.Sleep(between(rng, 0, 120*ms))
					c.demand(ruleGateways, lockedURL, locked.addUnderLock(lockedURL, pick(rng, ways), fmt.Sprintln(c.record.lastID.Add(idStep))))
				}
			})
		}
		callers.Wait()
		_, _, err := r.get(urls[0])
		c.demand(ruleGateways, "the last GET of "+name, err)
		_, _, err = locked.get(lockedURL)
		c.demand(ruleGateways, "the last GET of "+lockedURL, err)
	})
}

// get demands every line that was accepted before it began, and none that was refused.
func (r *roll) get(url string) (text, etag string, err error) {
	r.mu.Lock()
	accepted := r.accepted
	r.mu.Unlock()
	response, err := http.Get(url)
	if err != nil {
		return "", "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch response.StatusCode {
	case http.StatusOK:
		text, etag = string(body), response.Header.Get("ETag")
	case http.StatusNotFound:
	default:
		return "", "", fmt.Errorf("GET gave %s: %s", response.Status, body)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	has := map[string]bool{}
	for line := range strings.Lines(text) {
		if r.refused[line] {
			return "", "", fmt.Errorf("it has the line %q, whose save was refused", line)
		}
		has[line] = true
	}
	for _, line := range accepted {
		if !has[line] {
			return "", "", errors.Join(err, fmt.Errorf("it lacks the line %q, whose save had succeeded", line))
		}
	}
	return text, etag, err
}

// ways are the methods by which a caller replaces a file.
var ways = []string{"PUT", "PUT", "MOVE", "COPY"}

// send fails unless the status is a success, or one of the refusals.
func send(method, url, body string, header http.Header, refusals ...int) (*http.Response, error) {
	request := must(http.NewRequest(method, url, strings.NewReader(body)))
	maps.Copy(request.Header, header)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	complaint, _ := io.ReadAll(response.Body)
	if response.StatusCode >= 300 && !slices.Contains(refusals, response.StatusCode) {
		return nil, fmt.Errorf("%s gave %s: %s", method, response.Status, complaint)
	}
	return response, nil
}

// replace saves a text that ends in a new line, and notes whether that was accepted.
func (r *roll) replace(url, way, text, line string, condition http.Header, refusals ...int) error {
	source, body := url, text+line
	if way != "PUT" {
		source = url + "." + strings.TrimSpace(line)
		if _, err := send("PUT", source, body, nil); err != nil {
			return err
		}
		body = ""
		condition.Set("Destination", url)
	}
	response, err := send(way, source, body, condition, refusals...)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if response.StatusCode < 300 {
		r.accepted = append(r.accepted, line)
	} else {
		r.refused[line] = true
	}
	return nil
}

func (r *roll) add(url, way, line string) error {
	text, etag, err := r.get(url)
	if err != nil {
		return err
	}
	condition := http.Header{}
	switch {
	case way == "PUT" && text == "":
		condition.Set("If-None-Match", "*")
	case way == "PUT":
		condition.Set("If-Match", etag)
	case text == "":
		condition.Set("Overwrite", "F")
	default:
		condition.Set("If", fmt.Sprintf("<%s> ([%s])", url, etag))
	}
	return r.replace(url, way, text, line, condition, http.StatusPreconditionFailed)
}

// addUnderLock gives no ETag, so that only the lock keeps lines from being lost.
func (r *roll) addUnderLock(url, way, line string) error {
	const wish = `<lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>`
	response, err := send("LOCK", url, wish, nil, http.StatusLocked)
	if err != nil || response.StatusCode == http.StatusLocked {
		return err
	}
	token := response.Header.Get("Lock-Token")
	text, _, err := r.get(url)
	if err == nil {
		err = r.replace(url, way, text, line, http.Header{"If": {fmt.Sprintf("<%s> (%s)", url, token)}})
	}
	_, unlocking := send("UNLOCK", url, "", http.Header{"Lock-Token": {token}})
	return errors.Join(err, unlocking)
}
