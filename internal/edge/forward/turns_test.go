package forward

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// failure is how a kind of target that is down treats a look.
type failure struct {
	patience time.Duration // the look fails after so long
	wakes    bool          // it succeeds if the target is back by then
}

var failures = map[string]failure{
	"a refused connection":          {0, false},
	"a silent server or broker":     {ReachWithin, true},
	"a lost packet":                 {ReachWithin, false},
	"three silent brokers or hosts": {3 * ReachWithin, false},
	"a stalled receiver":            {30 * time.Second, true},
}

// crew runs forwarders on a fake clock. One node stands for all.
type crew struct {
	t       *testing.T
	failure failure
	// storeCloses makes the jobs stores, which take so long to end.
	storeCloses time.Duration
	running     sync.WaitGroup

	mu      sync.Mutex
	said    map[uint64]*api.Forwarder
	holders uint64
	ends    []error // the causes that ended jobs
}

// hand is one of them. The crew's mu guards it.
type hand struct {
	post           *Post
	down, minority bool // its way to the target, and to most nodes
	soleLogin      bool
	logins, jobs   int
	others         []*api.Forwarder
	since          time.Time
	kill           context.CancelFunc
}

func withCrew(t *testing.T, f failure, test func(*crew)) {
	synctest.Test(t, func(t *testing.T) {
		c := &crew{t: t, failure: f, said: map[uint64]*api.Forwarder{}}
		t.Cleanup(c.running.Wait)
		test(c)
	})
}

func (c *crew) do(step func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	step()
}

func (c *crew) isDown(h *hand) (down bool) {
	c.do(func() { down = h.down })
	return down
}

func (c *crew) setDown(down bool, hands ...*hand) {
	for _, h := range hands {
		c.do(func() { h.down = down })
	}
}

func (c *crew) begun() (jobs int) {
	c.do(func() { jobs = int(c.holders) })
	return jobs
}

func pass(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// join starts a standby, and gives it time to settle.
func (c *crew) join() *hand {
	ctx, kill := context.WithCancel(c.t.Context())
	h := &hand{post: NewPost("ops", client.Share{}, true), kill: kill}
	m := &member{Source: Source{Post: h.post, Counts: new(Counts), Log: slog.New(slog.DiscardHandler)}, families: 3}
	m.present = func() (p client.Present, _ error) {
		c.do(func() { p = client.Present{Others: h.others, Since: h.since} })
		return p, nil
	}
	job := Job{
		Run:       func(ctx context.Context, from Source) error { return c.forward(ctx, h, from) },
		Reach:     func(ctx context.Context) error { c.do(func() { h.logins++ }); return c.reach(ctx, h) },
		Knock:     func(ctx context.Context) error { return c.reach(ctx, h) },
		SoleLogin: func() (sole bool) { c.do(func() { sole = h.soleLogin }); return sole },
	}
	job.HoldsNothing = c.storeCloses > 0
	c.running.Go(func() { c.attend(ctx, h) })
	c.running.Go(func() { _ = m.takeTurns(ctx, func() (Job, error) { return job, nil }) })
	time.Sleep(5*time.Second + 70*time.Millisecond)
	return h
}

func (c *crew) attend(ctx context.Context, h *hand) {
	self := h.post.get().Id
	defer c.do(func() { delete(c.said, self) })
	for more := true; more; more = pass(ctx, client.AttendEvery) {
		c.do(func() {
			c.said[self], h.others = h.post.get(), nil
			for id, other := range c.said {
				if id != self {
					h.others = append(h.others, other)
				}
			}
			if h.minority {
				h.since = time.Time{}
			} else if h.since.IsZero() {
				h.since = time.Now()
			}
		})
	}
}

func (c *crew) reach(ctx context.Context, h *hand) error {
	if !c.isDown(h) {
		return nil
	}
	for began := time.Now(); time.Since(began) < c.failure.patience && pass(ctx, 10*time.Millisecond); {
		if c.failure.wakes && !c.isDown(h) {
			return nil
		}
	}
	return errors.New("down")
}

// forward takes longer to notice that the target is back than any look does, as a Retrier may.
func (c *crew) forward(ctx context.Context, h *hand, from Source) error {
	c.do(func() { c.holders++; h.jobs++; from.Post.begin(c.holders) })
	for pass(ctx, 100*time.Millisecond) {
		if from.Counts.Offer(); c.isDown(h) {
			pass(ctx, longestPause)
		} else {
			from.Counts.forwarded.Add(1)
		}
	}
	c.do(func() { c.ends = append(c.ends, context.Cause(ctx)) })
	pass(c.t.Context(), c.storeCloses)
	return nil
}

func TestNoOutageThatAllShareBringsATakeover(t *testing.T) {
	for name, f := range failures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for length := time.Second; length <= 20*time.Second; length += 250 * time.Millisecond {
				withCrew(t, f, func(c *crew) {
					all := []*hand{c.join(), c.join(), c.join()}
					c.setDown(true, all...)
					time.Sleep(length)
					c.setDown(false, all...)
					time.Sleep(15 * time.Second)
					if c.begun() != 1 || all[0].post.get().Problem != "" {
						t.Errorf("after an outage of %v, %d jobs have begun, and the first says %v", length, c.begun(), all[0].post.get())
					}
				})
			}
		})
	}
}

// The standby gets through in the target's one good moment.
func TestATargetThatComesBackAndFailsAgainBringsNoTakeover(t *testing.T) {
	withCrew(t, failures["a refused connection"], func(c *crew) {
		active, standby := c.join(), c.join()
		c.setDown(true, active, standby)
		time.Sleep(10 * time.Second)
		c.setDown(false, standby)
		for began := time.Now(); standby.post.get().Challenge == 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("it posts no challenge")
			}
		}
		c.setDown(true, standby)
		if time.Sleep(time.Minute); c.begun() != 1 {
			t.Error("a standby took over")
		}
	})
}

// requireRelief wants one takeover within a time, which begins with the first job's orderly end.
func (c *crew) requireRelief(within time.Duration) {
	time.Sleep(within)
	inTime := c.begun()
	time.Sleep(time.Minute)
	c.do(func() {
		if inTime != 2 || c.holders != 2 || len(c.ends) != 1 || !errors.Is(c.ends[0], errRelieved) {
			c.t.Errorf("%d jobs began in time, and %d in all; they ended with %#v", inTime, c.holders, c.ends)
		}
	})
}

func TestOneStandbyRelievesAForwarderThatAloneCannotReachTheTarget(t *testing.T) {
	for name, f := range failures {
		for standbys := 1; standbys <= 3; standbys++ {
			t.Run(fmt.Sprint(name, standbys), func(t *testing.T) {
				withCrew(t, f, func(c *crew) {
					active := c.join()
					for range standbys {
						c.join()
					}
					c.setDown(true, active)
					c.requireRelief(4*time.Second + 2*f.patience)
				})
			})
		}
	}
}

func TestAStandbyRelievesAForwarderThatHearsTooFewNodes(t *testing.T) {
	withCrew(t, failure{}, func(c *crew) {
		active, _ := c.join(), c.join()
		c.do(func() { active.minority = true })
		c.requireRelief(3 * time.Second)
	})
}

func TestAStandbyDoesNotWaitForAStoreToClose(t *testing.T) {
	withCrew(t, failures["a lost packet"], func(c *crew) {
		c.storeCloses = stopGrace
		active, _ := c.join(), c.join()
		c.setDown(true, active)
		c.requireRelief(10 * time.Second)
		if said := active.post.get(); !said.Standby || !said.Waiting {
			t.Errorf("the relieved forwarder says %v", said)
		}
	})
}

func TestTheReturnOfMostNodesBringsNoTakeover(t *testing.T) {
	withCrew(t, failure{}, func(c *crew) {
		active, standby := c.join(), c.join()
		c.do(func() { active.minority, standby.minority = true, true })
		time.Sleep(10 * time.Second)
		c.do(func() { standby.minority = false })
		time.Sleep(acquaintFor - client.AttendEvery)
		c.do(func() { active.minority = false })
		if time.Sleep(time.Minute); c.begun() != 1 {
			t.Error("a standby took over")
		}
	})
}

func TestALoneForwarderSaysThatItCannotReachItsTarget(t *testing.T) {
	withCrew(t, failures["a silent server or broker"], func(c *crew) {
		lone := c.join()
		c.setDown(true, lone)
		if time.Sleep(5 * time.Second); lone.post.get().Problem == "" {
			t.Error("it says nothing")
		}
	})
}

func TestAStandbyMakesNoLoginThatCouldEndTheActiveForwarders(t *testing.T) {
	for sole, want := range map[bool]int{false: 1, true: 0} {
		withCrew(t, failure{}, func(c *crew) {
			active := c.join()
			c.do(func() { active.soleLogin = sole })
			time.Sleep(time.Second)
			standby := c.join()
			c.do(func() {
				if standby.logins != want {
					t.Errorf("with a sole login %t, it made %d", sole, standby.logins)
				}
			})
		})
	}
}
