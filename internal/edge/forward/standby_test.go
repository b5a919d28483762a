//go:build integration

package forward_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/twmb/franz-go/pkg/kmsg"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/health"
)

// sink is a target of any kind.
type sink struct {
	args  []string
	count func() int // of the readings that it has had
	// suspend begins an outage that breaks no connection with an answer outstanding, and resume ends it.
	suspend, resume func()
}

var sinks = map[string]func(testing.TB) sink{
	"network-server": func(t testing.TB) sink {
		server, frames := semtechtest.NewNetworkServer(t), 0
		return sink{[]string{"network-server", server.Address(), "--settle-late", "--gateway-rate", "10000"}, func() int { frames += len(server.TakeUplinks()); return frames },
			func() { server.SetDeaf(true) }, func() { server.SetDeaf(false) }}
	},
	"mqtt": func(t testing.TB) sink {
		broker := startMosquitto(t)
		received := broker.subscribe(t)
		return sink{[]string{"mqtt", broker.url()}, func() int { return len(received()) }, func() { check(broker.Pause()) }, func() { check(broker.Resume()) }}
	},
	"postgres": func(t testing.TB) sink {
		db := startPostgres(t)
		return sink{[]string{"postgres", db.url}, func() int { return db.count("SELECT count(*) FROM reweave_readings") },
			func() { db.crash(t) }, func() { check(db.Start()) }}
	},
	"kafka": func(t testing.TB) sink {
		cluster, down := startKafka(t), new(atomic.Bool)
		cluster.Control(func(kmsg.Request) (kmsg.Response, error, bool) {
			if cluster.KeepControl(); down.Load() {
				return nil, errors.New("down"), true
			}
			return nil, nil, false
		})
		brokers := cluster.ListenAddrs()
		var topic *committed
		return sink{[]string{"kafka", brokers[0], "--user", "ops"}, func() int {
			if topic == nil { // the topic exists only now
				topic = follow(t, brokers)
			}
			return topic.count()
		}, func() { down.Store(true) }, func() { down.Store(false) }}
	},
	"http": func(t testing.TB) sink {
		r, stall := startReceiver(t), new(sync.RWMutex)
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			stall.RLock()
			defer stall.RUnlock()
			r.Config.Handler.ServeHTTP(w, request)
		}))
		t.Cleanup(front.Close)
		return sink{[]string{"http", front.URL}, r.distinct, stall.Lock, stall.Unlock}
	},
}

func (c *cluster) standBy(args ...string) *localcluster.Process {
	return start(c.t, c.forwardArgs(append(slices.Clone(args), "--standby")...)...)
}

// awaitCrew waits until status shows so many of some forwarders as active, and the rest as standing by. It returns the former.
func (c *cluster) awaitCrew(want int, crew ...*localcluster.Process) (active []*localcluster.Process) {
	await.Until(c.t, "the forwarders to settle", func() bool {
		status, _ := c.admin.GetStatus(c.t.Context(), &api.StatusRequest{})
		text := health.Assess(status, time.Now()).String()
		those := func(state string) []*localcluster.Process {
			return slices.DeleteFunc(slices.Clone(crew), func(p *localcluster.Process) bool {
				return !strings.Contains(text, fmt.Sprintf("[%d] is %s", p.PID(), state))
			})
		}
		active = those("active")
		return len(active) == want && len(those("standing by")) == len(crew)-want
	})
	return active
}

func (c *cluster) awaitUnheard(p *localcluster.Process) {
	await.Until(c.t, "the nodes to miss a forwarder", func() bool {
		return !strings.Contains(health.Assess(must(c.admin.GetStatus(c.t.Context(), &api.StatusRequest{})), time.Now()).String(), fmt.Sprintf("[%d]", p.PID()))
	})
}

func (s sink) awaitMore(t testing.TB) {
	before := s.count()
	await.Until(t, "more readings", func() bool { return s.count() > before+100 })
}

func takeovers(crew ...*localcluster.Process) (n int) {
	for _, p := range crew {
		n += strings.Count(logOf(p), "taking over")
	}
	return n
}

// awaitAll requires each reading to be at the target or in doubt.
func (c *cluster) awaitAll(to sink, sent int) {
	await.Until(c.t, "each reading", func() bool {
		return c.unconfirmed(to.args[0]) == 0 && to.count()+len(c.inDoubt(to.args[0])) >= sent
	})
	if resends := to.args[0] == "network-server"; to.count() > sent && !resends {
		c.t.Errorf("%d of %d readings came", to.count(), sent)
	}
}

func TestAStandbyTakesOverFromADeadOrFrozenForwarder(t *testing.T) {
	for name, open := range sinks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, to := startCluster(t), open(t)
			crew := []*localcluster.Process{c.standBy(to.args...), c.standBy(to.args...), c.standBy(to.args...)}
			first := c.awaitCrew(1, crew...)[0]
			stop := c.load(2000, 300)
			to.awaitMore(t)
			first.Kill()
			to.awaitMore(t)
			check(first.Start())
			second := c.awaitCrew(1, crew...)[0]
			check(second.Pause())
			c.awaitCrew(1, slices.DeleteFunc(slices.Clone(crew), func(p *localcluster.Process) bool { return p == second })...)
			to.awaitMore(t)
			check(second.Resume())
			c.awaitCrew(1, crew...)
			c.awaitAll(to, stop())
		})
	}
}

var everyOutage = flag.Bool("every-outage", false, "try outages of each length from 1 to 20 s, which takes 6 minutes")

// TestNoOutageThatAllShareBringsATakeover tries far more lengths, on a fake clock.
func TestAnOutageOfTheTargetCostsNothingBesideAStandby(t *testing.T) {
	shortest, longest := 7, 7
	if *everyOutage {
		shortest, longest = 1, 20
	}
	for name, open := range sinks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, to := startCluster(t), open(t)
			crew := []*localcluster.Process{c.standBy(to.args...), c.standBy(to.args...)}
			c.awaitCrew(1, crew...)
			stop, before := c.load(2000, 100), takeovers(crew...)
			to.awaitMore(t)
			for seconds := shortest; seconds <= longest; seconds++ {
				to.suspend()
				time.Sleep(time.Duration(seconds) * time.Second)
				to.resume()
				owed := int(c.acked.Load()) + 300
				await.Until(t, "the backlog, and 3 s more", func() bool { return to.count()+len(c.inDoubt(name)) >= owed })
			}
			c.awaitAll(to, stop())
			if more, doubtful := takeovers(crew...)-before, len(c.inDoubt(name)); more > 0 || doubtful > 0 {
				t.Errorf("%d takeovers, and %d readings are in doubt", more, doubtful)
			}
		})
	}
}

func TestAForwarderThatLosesItsWayToTheNetworkServerGivesBackWhatItHolds(t *testing.T) {
	t.Parallel()
	c, near, far := startCluster(t), sinks["network-server"](t), sinks["network-server"](t) // as if they were two ways to one server
	first := c.forward(near.args...)
	c.awaitCrew(1, first, c.standBy(far.args...))
	near.suspend()
	const sent = 300
	c.register(sent)
	c.sendRound(sent, 1)
	awaitFenced(t, first)
	if c.awaitAll(far, sent); far.count() < sent {
		t.Errorf("the server has %d of %d readings", far.count(), sent)
	}
}

// The whole backlog is in the forwarder's hands before the server has answered for any of it, and no later reading shows the stall.
func TestAStandbyRelievesAForwarderThatLosesItsWayInAPacedBacklog(t *testing.T) {
	t.Parallel()
	c, near, far := startCluster(t), semtechtest.NewNetworkServer(t), sinks["network-server"](t) // as if they were two ways to one server
	first := c.forward("network-server", near.Address(), "--settle-late", "--gateway-rate", "2")
	c.awaitCrew(1, first, c.standBy(far.args...))
	const sent = 1000
	c.register(sent)
	c.sendRound(sent, 1)
	c.readings(sent)
	before := len(near.Record().Uplinks)
	await.Until(t, "some of the backlog", func() bool { return len(near.Record().Uplinks) > before+12 })
	near.SetDeaf(true)
	awaitFenced(t, first)
}

func TestEachShareKeepsItsForwarderThroughTheClustersTroubles(t *testing.T) {
	t.Parallel()
	c, to := startCluster(t), sinks["mqtt"](t)
	var crew []*localcluster.Process
	for _, share := range []string{"1/2", "2/2", "1/2", "2/2"} {
		crew = append(crew, c.standBy(append(to.args, "--share", share)...))
	}
	active := c.awaitCrew(2, crew...)
	stop, before := c.load(2000, 300), takeovers(crew...)
	c.reweave("cluster", "split")
	c.nodes[0].Kill()
	to.awaitMore(t)
	c.nodes[1].Kill()
	c.nodes[2].Kill()
	for _, node := range c.nodes {
		check(node.Start())
	}
	to.awaitMore(t)
	if now := c.awaitCrew(2, crew...); !slices.Equal(now, active) || takeovers(crew...) > before {
		t.Error("a standby took over from a forwarder that was well")
	}
	check(active[0].Stop(t.Context()))
	c.awaitCrew(2, slices.DeleteFunc(crew, func(p *localcluster.Process) bool { return p == active[0] })...)
	c.awaitAll(to, stop())
}

func TestAStandbyRelievesAForwarderThatCannotReachItsTarget(t *testing.T) {
	t.Parallel()
	c, near, far := startCluster(t), startMosquitto(t), startMosquitto(t) // as if they were two ways to one broker
	first := c.forward("mqtt", near.url(), "--allow-unsubscribed")
	second := c.standBy("mqtt", far.url(), "--allow-unsubscribed")
	c.awaitCrew(1, first, second)
	far.Kill()
	near.Kill()
	await.Until(t, "both to say so", func() bool {
		return strings.Count(health.Assess(must(c.admin.GetStatus(t.Context(), &api.StatusRequest{})), time.Now()).String(), "cannot reach its target") == 2
	})
	if takeovers(second) > 0 {
		t.Error("it took over, though it could do no better")
	}
	check(far.Start())
	awaitFenced(t, first)
	c.backlog(100)
	await.Until(t, "the readings", func() bool { return c.unconfirmed("mqtt") == 0 })
}

func TestAFrozenForwarderIsSentNothingMore(t *testing.T) {
	t.Parallel()
	c, to := startCluster(t), sinks["network-server"](t)
	c.register(300)
	active := c.forward(to.args...)
	c.awaitCrew(1, active)
	check(active.Pause())
	c.awaitUnheard(active)
	c.sendRound(300, 1)
	c.readings(300)
	time.Sleep(500 * time.Millisecond) // for a node that would send them
	c.standBy(to.args...)
	c.awaitAll(to, 300)
	if doubtful := len(c.inDoubt("network-server")); doubtful > 0 {
		t.Errorf("%d readings are in doubt", doubtful)
	}
}

// The readings in hand are too young for the check of erasures when it wakes.
func TestAReplacedHTTPForwarderPostsNothingAsItWakes(t *testing.T) {
	t.Parallel()
	c, r := startCluster(t), startReceiver(t)
	old := c.standBy("http", r.URL)
	c.awaitCrew(1, old)
	c.register(50)
	held, release := make(chan struct{}), make(chan struct{})
	r.trouble.Store(new(func(_ http.ResponseWriter, store func()) {
		r.trouble.Store(nil)
		store()
		close(held)
		select {
		case <-release:
		case <-t.Context().Done():
		}
	}))
	c.sendRound(50, 1) // of which a new connection posts only one
	<-held
	await.Until(t, "all to be in hand", func() bool {
		sent := 0
		for _, span := range c.consumer("http").Outstanding {
			sent += int(span.To - span.From)
		}
		return sent == 50
	})
	check(old.Pause())
	c.forward("http", r.URL)
	await.Until(t, "the takeover", func() bool { return len(c.inDoubt("http")) == 50 })
	c.awaitUnheard(old)
	close(release) // only now, since a signal takes a moment to stop every thread
	check(old.Resume())
	awaitLogged(t, old, "another forwarder has taken over")
	if r.distinct() > 1 {
		t.Errorf("it posted %d readings as it woke", r.distinct()-1)
	}
}

// The active forwarder dies with its database.
func TestAStandbyWaitsForVanishedTablesToBeRestored(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	args := []string{"postgres", db.url, "--name", consumerName + "/postgres"}
	active := c.forward(args...)
	standby := c.standBy(args...)
	c.awaitCrew(1, active, standby)
	c.register(100)
	c.sendRound(100, 1)
	await.Until(t, "the readings", func() bool { return db.stored() == 100 && c.unconfirmed("postgres") == 0 })
	exec := func(sql string) {
		check(db.with(func(ctx context.Context, conn *pgx.Conn) error { _, err := conn.Exec(ctx, sql); return err }))
	}
	exec("ALTER SCHEMA public RENAME TO dump; CREATE SCHEMA public")
	active.Kill()
	awaitLogged(t, standby, "waits for them to be restored")
	c.sendRound(100, 2)
	exec("DROP SCHEMA public; ALTER SCHEMA dump RENAME TO public") // which fails if there are new tables
	await.Until(t, "every reading", func() bool { return db.stored() == 200 })
}

func TestAStandbyWaitsForVanishedCursorsInKafkaUntilAllAreStartedAgain(t *testing.T) {
	t.Parallel()
	c, to := startCluster(t), sinks["kafka"](t)
	args := append(to.args, "--name", consumerName+"/kafka")
	active := c.forward(args...)
	standby := c.standBy(append(args, "--topic", "vanished")...)
	c.awaitCrew(1, active, standby)
	c.register(100)
	c.sendRound(100, 1)
	await.Until(t, "the readings", func() bool { return to.count() == 100 && c.unconfirmed("kafka") == 0 })
	active.Kill()
	awaitLogged(t, standby, "waits for them to be restored")
	restart(standby)
	awaitLogged(t, standby, "this table or topic is new")
}

func TestTheEarlierOfTwoKafkaForwardersStandsBy(t *testing.T) {
	t.Parallel()
	c, to := startCluster(t), sinks["kafka"](t)
	first := c.forward(to.args...)
	stop := c.load(2000, 300)
	second := c.forward(to.args...)
	if c.awaitCrew(1, first, second)[0] != second {
		t.Error("the earlier one is active")
	}
	to.awaitMore(t)
	second.Kill()
	c.awaitCrew(1, first)
	c.awaitAll(to, stop())
}

// BenchmarkTakeover reports the longest time from a fault until the target gets readings again.
func BenchmarkTakeover(b *testing.B) {
	for name, open := range sinks {
		b.Run(name, func(b *testing.B) {
			c, to := startCluster(b), open(b)
			crew := []*localcluster.Process{c.standBy(to.args...), c.standBy(to.args...)}
			c.awaitCrew(1, crew...)
			defer c.load(20_000, 300)()
			worst := map[string]time.Duration{}
			for b.Loop() {
				for unit, fault := range map[string]func(*localcluster.Process){
					"s/kill": (*localcluster.Process).Kill, "s/freeze": func(p *localcluster.Process) { check(p.Pause()) },
				} {
					active := c.awaitCrew(1, crew...)[0]
					to.awaitMore(b)
					fault(active)
					began, owed := time.Now(), int(c.acked.Load())+30
					for to.count()+len(c.inDoubt(name)) < owed {
						time.Sleep(20 * time.Millisecond)
					}
					for before := to.count(); to.count() == before; {
						time.Sleep(5 * time.Millisecond)
					}
					worst[unit] = max(worst[unit], time.Since(began))
					active.Kill()
					check(active.Start())
				}
			}
			for unit, pause := range worst {
				b.ReportMetric(pause.Seconds(), unit)
			}
		})
	}
}
