//go:build linux

package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A roll is a file to which callers add lines through gateways, each with a conditional PUT.
type roll struct {
	mu       sync.Mutex
	accepted []string
	refused  map[string]bool
}

// useGateways has two callers on each of two gateways race to add lines to one file.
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
					c.demand(ruleGateways, url, r.add(url, fmt.Sprintln(c.record.lastID.Add(idStep))))
				}
			})
		}
		callers.Wait()
		_, _, err := r.get(urls[0])
		c.demand(ruleGateways, "the last GET of "+name, err)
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
			return "", "", fmt.Errorf("it has the line %q, whose PUT was refused", line)
		}
		has[line] = true
	}
	for _, line := range accepted {
		if !has[line] {
			return "", "", errors.Join(err, fmt.Errorf("it lacks the line %q, whose PUT had succeeded", line))
		}
	}
	return text, etag, err
}

func (r *roll) add(url, line string) error {
	text, etag, err := r.get(url)
	if err != nil {
		return err
	}
	request := must(http.NewRequest(http.MethodPut, url, strings.NewReader(text+line)))
	if text == "" {
		request.Header.Set("If-None-Match", "*")
	} else {
		request.Header.Set("If-Match", etag)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	complaint, _ := io.ReadAll(response.Body)
	r.mu.Lock()
	defer r.mu.Unlock()
	switch response.StatusCode {
	case http.StatusCreated, http.StatusNoContent:
		r.accepted = append(r.accepted, line)
	case http.StatusPreconditionFailed:
		r.refused[line] = true
	default:
		return fmt.Errorf("PUT gave %s: %s", response.Status, complaint)
	}
	return nil
}
