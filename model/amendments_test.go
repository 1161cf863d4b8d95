package model

import (
	"strings"
	"testing"
)

// A chain of amendments is a string, with a letter for each one's signer: a and b are honest, and t is a thief.
// A signature covers all bodies before it, so it is named by the chain that ends with its amendment.
// An honest signer's capital letter is a body that she would never sign.
const (
	chainLetters = "abtAB"
	longestChain = 7
)

// A checkRule says whether a device checks the signature at some place in the amendments that came together.
type checkRule func(batch string, i int) bool

// findForgery returns a chain that honest devices can come to accept, with a body that its honest signer never signed. The servers send any
// batch on top of any accepted chain, and each honest signer signs on top of every chain that is accepted. The search ends when nothing more can be.
func findForgery(checks checkRule) (forgery string, accepted int) {
	signed, isAccepted := map[string]bool{"a": true, "b": true}, map[string]bool{"": true}
	passes := func(chain string, from int) bool {
		for i := from; i < len(chain); i++ {
			if checks(chain[from:], i-from) && chain[i] != 't' && !signed[chain[:i+1]] {
				return false
			}
		}
		return true
	}
	for queue := strings.Split(chainLetters, ""); len(queue) > 0; queue = queue[1:] { // shortest first, so all that a chain rests on is known
		chain := queue[0]
		for from := range len(chain) {
			if isAccepted[chain[:from]] && passes(chain, from) {
				isAccepted[chain] = true
				signed[chain+"a"] = true
				signed[chain+"b"] = true
			}
		}
		if isAccepted[chain] && strings.ContainsAny(chain, "AB") {
			return chain, len(isAccepted)
		}
		for i := 0; len(chain) < longestChain && i < len(chainLetters); i++ {
			queue = append(queue, chain+chainLetters[i:i+1])
		}
	}
	return "", len(isAccepted)
}

func TestEachSignersLastSignatureIsEnough(t *testing.T) {
	signer := func(batch string, i int) string { return strings.ToLower(batch[i : i+1]) }
	lastOfItsSigner := func(batch string, i int) bool {
		return !strings.Contains(strings.ToLower(batch[i+1:]), signer(batch, i))
	}
	_, honest := findForgery(func(string, int) bool { return true })
	if forgery, accepted := findForgery(lastOfItsSigner); forgery != "" || accepted != honest {
		t.Errorf("%d chains are accepted, not %d; the forgery is %q", accepted, honest, forgery)
	}
	for name, rule := range map[string]checkRule{
		"the very last":       func(batch string, i int) bool { return i == len(batch)-1 },
		"each signer's first": func(batch string, i int) bool { return !strings.Contains(strings.ToLower(batch[:i]), signer(batch, i)) },
	} {
		if forgery, _ := findForgery(rule); forgery == "" {
			t.Errorf("checking only %s lets no forgery through", name)
		}
	}
}
