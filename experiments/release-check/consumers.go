package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"fernmoor.example/reweave/client"
	"github.com/tidwall/gjson"
)

const asConsumer = " --credential consumer-ops.pem"

// consumers is the product's own: two of `tail`, and perhaps two forwarders for each of seven targets.
type consumers struct {
	rec                   *record
	cluster               *cluster
	cursors, subscription *machine
	forwarders            map[string][]*machine    // by target
	printed               map[string]func() growth // by the name of each `tail`
}

func startConsumers(rec *record, c *cluster, forward bool) *consumers {
	s := &consumers{rec, c, newMachine(rec, "cursors"), newMachine(rec, "subscription"), map[string][]*machine{}, map[string]func() growth{}}
	for _, m := range []*machine{s.cursors, s.subscription} {
		s.printed[m.name] = watchGrowth(m.name + ".out")
	}
	s.cursors.args, s.subscription.args = "tail --cursors cursors.json"+asConsumer, "tail --subscription ops/subscription"+asConsumer
	c.do("credential issue consumer ops --out .")
	c.do("consumers register ops/subscription")
	if forward {
		try(os.Setenv("REWEAVE_HTTP_SECRET", strings.Repeat("c2Vj", 11)))
		startPostgres()
		serveKafka(rec.consumer("kafka", exactlyOnce))
		serveMQTT(rec.consumer("mqtt", onceOrInDoubt))
		serveSemtech(rec.consumer("semtech", standardFrame))
		for target, args := range map[string]string{
			"table1":   "postgres --table table1 " + postgresURL,
			"table2":   "postgres --table table2 " + postgresURL,
			"kafka":    "kafka --replicas 1 " + kafkaBroker,
			"mqtt":     "mqtt mqtt://" + hub,
			"semtech":  "network-server " + hub + ":1700",
			"http":     "http " + serveHTTP(rec.consumer("http", onceOrInDoubt)),
			"discards": "http --discards-repeats " + serveHTTP(rec.consumer("discards", atLeastOnce)),
		} {
			c.do("consumers register ops/%s", target)
			for _, side := range []string{"-a", "-b"} {
				m := newMachine(rec, target+side)
				m.args = "forward " + args + asConsumer + " --name ops/" + target + " --standby"
				s.forwarders[target] = append(s.forwarders[target], m)
			}
		}
	}
	for _, m := range s.all() {
		m.start()
	}
	return s
}

func (s *consumers) all() []*machine {
	all := []*machine{s.cursors, s.subscription}
	for _, pair := range s.forwarders {
		all = append(all, pair...)
	}
	return all
}

// active waits until `status` shows one active forwarder and one standby for each target, and returns the active ones.
func (s *consumers) active() map[string]*machine {
	active := map[string]*machine{}
	try(insist(time.Minute, func() error {
		status, _ := s.cluster.command("status") // It also fails for meters that await their keys.
		is := func(m *machine, state string) bool {
			return strings.Contains(status, fmt.Sprintf("[%d] is %s", m.process.Pid, state))
		}
		for target, pair := range s.forwarders {
			switch {
			case is(pair[0], "active") && is(pair[1], "standing by"):
				active[target] = pair[0]
			case is(pair[1], "active") && is(pair[0], "standing by"):
				active[target] = pair[1]
			default:
				return fmt.Errorf("%s lacks an active forwarder or a standby: %s", target, status)
			}
		}
		return nil
	}))
	return active
}

// takeOver gives every active forwarder a fault that outlasts the manual's limit for it.
func (s *consumers) takeOver(what string, limit time.Duration, fault func(*machine) func()) {
	var faults sync.WaitGroup
	for target, m := range s.active() {
		faults.Go(func() {
			t := takeover{period{now(), now() + limit + 4*time.Second}, target, what, limit}
			if target == "mqtt" {
				t.Limit += 2 * time.Second // for the test of the broker, as docs/forward.md says
			}
			end := fault(m)
			time.Sleep(t.To - now())
			end()
			s.rec.change(func() { s.rec.Takeovers = append(s.rec.Takeovers, t) })
		})
	}
	faults.Wait()
	time.Sleep(4 * time.Second) // A standby that has just started listens for 3 s before it may take over.
}

// await waits until every registered consumer has confirmed all.
func (s *consumers) await(admin *client.Client) {
	for _, name := range must(admin.ConsumerNames(context.Background())) {
		err := insist(30*time.Second, func() error {
			c := must(admin.GetConsumer(context.Background(), name))
			for _, span := range c.Unconfirmed {
				if span.To-span.From > span.Gap {
					return fmt.Errorf("it lacks %v", span)
				}
			}
			return nil
		})
		if err != nil {
			s.rec.mishap("%s does not finish: %v", name, err)
		}
	}
}

// printDoubts records the frames that a target has in doubt as if they had been replayed to it.
func (s *consumers) printDoubts(target string) {
	must(s.cluster.command("consumers replay ops/%s >%[1]s.replay", target))
	s.rec.change(func() {
		standard, x := map[name][]byte{}, s.rec.Consumers[target]
		for _, t := range s.rec.Sent {
			if !t.Forged {
				standard[t.Name] = t.Standard
			}
		}
		for line := range strings.Lines(string(must(os.ReadFile(target + ".replay")))) {
			v := gjson.GetMany(line, "dev_eui", "session", "fcnt")
			x.Got = append(x.Got, arrival{Standard: standard[parseName(v[0].Str, v[1].Str, v[2].Uint())], Replay: true})
		}
		s.rec.Consumers[target] = x
	})
}

// finish replays what is in doubt, and records what the tables and files hold.
func (s *consumers) finish(admin *client.Client) {
	s.await(admin)
	s.cursors.stop()
	s.subscription.stop()
	must(s.cluster.command("%s --no-follow >>cursors.out", s.cursors.args))
	s.rec.change(func() { s.rec.Replayed = now() })
	must(s.cluster.command("%s --replay >cursors.replay", s.cursors.args))
	must(s.cluster.command("consumers replay ops/subscription --settle >subscription.replay"))
	var replays sync.WaitGroup
	for target, pair := range s.forwarders {
		switch target {
		case "mqtt", "http", "semtech":
			if target == "semtech" && *quick { // Its replay takes minutes, since each of a meter's frames waits 100 ms.
				s.printDoubts(target)
				continue
			}
			replays.Go(func() { must(s.cluster.command("%s", strings.Replace(pair[0].args, "--standby", "--replay", 1))) })
		case "table1", "table2":
			readTable(target, s.rec.consumer(target, exactlyOnce))
		}
	}
	replays.Wait()
	for _, tail := range []string{"cursors", "subscription"} {
		got, printed := s.rec.consumer(tail, onceOrInDoubt), s.printed[tail]()
		for _, file := range []string{".out", ".replay"} {
			var size int64
			for line := range strings.Lines(string(must(os.ReadFile(tail + file)))) {
				size += int64(len(line))
				// A kill may tear a subscription's last line. That reading is in doubt.
				if line = line[max(0, strings.LastIndex(line, `{"shard"`)):]; gjson.Valid(line) {
					v := gjson.GetMany(line, "dev_eui", "session", "fcnt", "payload")
					a := arrival{Name: parseName(v[0].Str, v[1].Str, v[2].Uint()), Payload: must(hex.DecodeString(v[3].Str)), Replay: file == ".replay"}
					if !a.Replay {
						a.At = printed.when(size)
					}
					got(a)
				}
			}
		}
	}
}
