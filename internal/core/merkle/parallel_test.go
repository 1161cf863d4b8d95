package merkle

import (
	"errors"
	"fmt"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

func TestSharedHashingGivesTheSameAnswers(t *testing.T) {
	started := 0
	async := Async(func(check func() bool) func() bool {
		started++
		done := make(chan bool, 1)
		go func() { done <- check() }()
		return func() bool { return <-done }
	})
	tagOf := func(i int) format.Tag {
		h := format.BlockHash(fmt.Append(nil, i))
		return format.Tag(h[:])
	}
	for _, files := range []int{1, 2, 40, 1000} {
		build := func() *Node {
			var dir *Node
			for i := range files {
				dir = new(Walk).Set(dir, tagOf(i), Leaf(tagOf(i), []byte("value")))
			}
			return Dir(tagOf(0), nil, dir)
		}
		alone, shared := build(), build()
		async.Hash(shared)
		if alone.Hash() != shared.Hash() {
			t.Fatalf("the hashes of %d files differ", files)
		}

		var w Walk
		w.Record()
		w.Range(w.Get(alone, tagOf(0)).Children(), nil, func(*Node, []byte) bool { return true })
		witness := w.Witness(alone)
		w.Release()
		parser := NewParser()
		parser.Async = async
		if _, err := parser.Parse(witness, alone.Hash()); err != nil {
			t.Errorf("%d files: %v", files, err)
		}
		witness[len(witness)/2]++
		if _, err := parser.Parse(witness, alone.Hash()); !errors.Is(err, ErrWitness) {
			t.Errorf("a changed witness of %d files gives %v", files, err)
		}
		parser.Release()
	}
	if started == 0 {
		t.Error("nothing was shared")
	}
}
