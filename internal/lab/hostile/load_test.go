package hostile_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/hostile"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// count saves and rereads a rising number until ctx ends or an operation fails.
func (u *user) count(ctx context.Context, rounds *atomic.Int64) error {
	for i := 0; ctx.Err() == nil; i++ {
		path, text := "/"+u.name, strconv.Itoa(i)
		limit, cancel := context.WithTimeout(context.Background(), patience)
		_, err := u.WriteFile(limit, path, []byte(text))
		var got []byte
		if err == nil {
			got, _, err = u.ReadFile(limit, path)
		}
		if cancel(); err != nil {
			return err
		}
		if string(got) != text {
			return fmt.Errorf("%s saved %q and was served %q", u.name, text, got)
		}
		rounds.Add(1)
	}
	return nil
}

// busy keeps users working until the function that it returns is called.
func busy(t *testing.T, rounds *atomic.Int64, users ...*user) (finish func() error) {
	ctx, stop := context.WithCancel(t.Context())
	var working errgroup.Group
	for _, u := range users {
		working.Go(func() error { return u.count(ctx, rounds) })
	}
	finish = func() error {
		stop()
		return working.Wait()
	}
	t.Cleanup(func() { finish() })
	return finish
}

func awaitRounds(t *testing.T, rounds *atomic.Int64, more int64) {
	t.Helper()
	for goal, ctx := rounds.Load()+more, within(t, patience); rounds.Load() < goal; time.Sleep(5 * time.Millisecond) {
		must(t, ctx.Err())
	}
}

func TestHonestUntilToldOtherwise(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 3, 3)
	users := []*user{l.user(t), l.user(t), l.user(t)}
	var rounds atomic.Int64
	finish := busy(t, &rounds, users...)
	for _, fault := range []string{"kill", "cut", "pause", "wipe"} {
		awaitRounds(t, &rounds, 20)
		must(t, errorOf(l.Fault(within(t, patience), fault, "leader")))
		awaitRounds(t, &rounds, 20)
		must(t, errors.Join(l.Heal(t.Context()), l.Wait(within(t, patience))))
	}
	must(t, finish())
	if verdict, err := users[0].Compare(users[0].ctx(), users[1].seal()); verdict != client.Consistent || users[0].Status().BadAnswers > 0 {
		t.Errorf("%v, %v, %d bad answers", verdict, err, users[0].Status().BadAnswers)
	}
}

// A fork made under load must be a quiet one: each group goes on sharing its
// history, and only a note from across the divide shows it.
func TestGroupsAreForkedUnderLoad(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 3, 6)
	var (
		users  [6]*user
		rounds [6]atomic.Int64
		finish [6]func() error
	)
	for i := range users {
		users[i] = l.user(t)
		finish[i] = busy(t, &rounds[i], users[i])
	}
	awaitRounds(t, &rounds[0], 20)
	l.attack(t, "fork", users[0].name+"+"+users[1].name, users[2].name+"+"+users[3].name)
	for i := range users {
		awaitRounds(t, &rounds[i], 20)
	}
	var notes [6]string
	for i, u := range users {
		must(t, finish[i]())
		notes[i] = u.seal()
	}
	for i := 0; i < len(users); i += 2 {
		if verdict, err := users[i].Compare(users[i].ctx(), notes[i+1]); verdict != client.Consistent {
			t.Errorf("users %d and %d: %v, %v", i, i+1, verdict, err)
		}
		if verdict, err := users[i+1].Compare(users[i+1].ctx(), notes[(i+2)%6]); verdict != client.Forked {
			t.Errorf("users %d and %d: %v, %v", i+1, (i+2)%6, verdict, err)
		}
	}
}

func TestRandomAttacksUnderLoad(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	seeds := 24
	if testing.Short() {
		seeds = 6
	}
	l := newLab(t, 3, 2*seeds+2)
	var honestRounds atomic.Int64
	witness := l.user(t)
	finishHonest := busy(t, &honestRounds, witness, l.user(t))
	for seed := range uint64(seeds) {
		victims := []*user{l.user(t), l.user(t)}
		var (
			rounds [2]atomic.Int64
			ended  [2]chan error
		)
		ctx, stop := context.WithCancel(t.Context())
		for i, u := range victims {
			ended[i] = make(chan error, 1)
			go func() { ended[i] <- u.count(ctx, &rounds[i]) }()
			awaitRounds(t, &rounds[i], 3)
		}
		r, err := l.Adversary().Start(within(t, patience), hostile.Order{Name: "random", Users: []string{victims[0].name, victims[1].name}, Seed: seed + 1})
		must(t, err)
		for i := range victims {
			for goal := rounds[i].Load() + 5; rounds[i].Load() < goal && len(ended[i]) == 0; {
				time.Sleep(5 * time.Millisecond)
			}
		}
		stop()
		awaitRounds(t, &honestRounds, 10)
		for i, u := range victims {
			// Not saved is an honest answer, and the first half of "void".
			err := <-ended[i]
			if errors.Is(err, client.ErrNotSaved) {
				_, err = u.Stat(u.ctx(), "/")
			}
			if err == nil {
				_, err = u.Compare(u.ctx(), witness.seal())
			}
			if !errors.Is(err, client.ErrTampering) {
				t.Errorf("%s: %s got %v", r.Detail, u.name, err)
			}
			u.crash()
		}
	}
	must(t, finishHonest())
}
