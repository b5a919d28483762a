//go:build faults && linux

package faults

import (
	"context"
	"encoding/json"
	"flag"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"github.com/jackc/pgx/v5"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/pki"
)

var (
	targetDatabase = flag.String("postgres", "", "with -program: also forward to the empty database at this `URL`, to -mqtt and to Kafka")
	targetBroker   = flag.String("mqtt", "", "with -postgres: the `address` of a broker that drops no message")
)

// readingName is what promise 3 allows once.
type readingName struct {
	eui, session uint64
	fcnt         uint32
}

// arrivals is what one consumer or target got.
type arrivals struct {
	mu       sync.Mutex
	payloads map[readingName]string
	repeats  []readingName
}

func newArrivals() *arrivals { return &arrivals{payloads: map[readingName]string{}} }

func (a *arrivals) add(name readingName, payload []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, had := a.payloads[name]; had {
		a.repeats = append(a.repeats, name)
	}
	a.payloads[name] = string(payload)
}

func (a *arrivals) count() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.payloads)
}

func (r *rig) nameOf(eui, session string, fcnt uint32) readingName {
	e, euiErr := strconv.ParseUint(eui, 16, 64)
	s, sessionErr := strconv.ParseUint(session, 16, 64)
	if euiErr != nil || sessionErr != nil {
		r.Errorf("a target got meter %q, session %q", eui, session)
	}
	return readingName{e, s, fcnt}
}

// targets is a forwarder of each kind, a subscriber that crashes, and the audited feed that they must match.
type targets struct {
	*rig
	credentials string
	mu          sync.Mutex
	feed        map[readingName]placed

	published, replayed, committed, subscribed *arrivals
}

type placed struct {
	shard   uint32
	offset  uint64
	port    uint32
	payload string
}

// startTargets ends each forwarder and the subscriber every few seconds, until the check that it returns is called.
// That check must follow the load's end.
func (r *rig) startTargets() (check func()) {
	t := &targets{
		rig: r, credentials: filepath.Dir(string(r.dir)), feed: map[readingName]placed{},
		published: newArrivals(), replayed: newArrivals(), committed: newArrivals(), subscribed: newArrivals(),
	}
	t.followFeed()
	t.followBroker()
	forwarded := map[string]string{"postgres": *targetDatabase, "mqtt": "mqtt://" + *targetBroker, "kafka": t.followKafka()}
	crashing, stop := context.WithCancel(r.ctx)
	r.Cleanup(stop)
	var crashers sync.WaitGroup
	for kind, target := range forwarded {
		p, d := r.spawn(t.credentials, pki.Identity{Role: pki.Consumer, Name: kind}, "forward", kind, target), r.fork()
		crashers.Go(func() {
			for ends := 0; ; ends++ {
				select {
				case <-crashing.Done():
					r.note("the %s forwarder was ended %d times", kind, ends)
					return
				case <-time.After(time.Duration(5000+d.rand.IntN(20_000)) * time.Millisecond):
				}
				if err := p.Crash(); err != nil {
					r.Errorf("the %s forwarder %v", kind, err)
				}
				if d.chance(0.5) {
					p.Kill()
				}
				ctx, cancel := context.WithTimeout(r.ctx, patience)
				if err := p.Stop(ctx); err != nil {
					r.note("the %s forwarder %v", kind, err)
				}
				cancel()
				if err := p.Start(); err != nil {
					r.Error(err)
				}
			}
		})
	}
	t.followCrashing(crashing, r.fork())
	return func() {
		stop()
		crashers.Wait()
		r.checkFeedsComplete()
		t.checkSubscriber()
		t.checkBroker()
		t.checkDatabase()
		t.compare("Kafka", t.committed, nil, false)
	}
}

func (t *targets) followFeed() {
	reader := t.history.Reader("for the targets")
	t.follow("the targets' reader", func(ctx context.Context) error {
		return t.consumer.ReadReadings(ctx, client.ReadOptions{}, func(b *api.ReadingBatch) error {
			reader.Readings(time.Now(), b)
			t.mu.Lock()
			defer t.mu.Unlock()
			for _, x := range b.Readings {
				t.feed[readingName{x.DevEui, x.Session, x.Fcnt}] = placed{b.Shard, x.Offset, x.GetFport(), string(x.Payload)}
			}
			return nil
		})
	})
}

const crashingSubscriber = "test/crashing"

// followCrashing loses what it was sent last in each life, and has one last life when crashing ends.
func (t *targets) followCrashing(crashing context.Context, d dice) {
	record := t.history.Subscription(crashingSubscriber)
	live := func(ctx context.Context, loses func() bool) error {
		s := t.consumer.NewSubscription(crashingSubscriber, client.SubscribeOptions{ManualConfirm: true})
		return s.Run(ctx, func(b *api.ReadingBatch) error {
			record.Readings(time.Now(), b)
			if !loses() {
				for _, x := range b.Readings {
					t.subscribed.add(readingName{x.DevEui, x.Session, x.Fcnt}, x.Payload)
				}
				s.Confirm(b)
			}
			return nil
		})
	}
	t.follow("the crashing subscriber", func(ctx context.Context) error {
		for crashing.Err() == nil {
			crash := time.Now().Add(time.Duration(20+d.rand.IntN(10_000)) * time.Millisecond)
			life, cancel := context.WithDeadline(ctx, crash)
			err := live(life, func() bool { return time.Until(crash) < 200*time.Millisecond })
			early := life.Err() == nil
			cancel()
			if early {
				return err
			}
		}
		return live(ctx, func() bool { return false })
	})
}

func (t *targets) followBroker() {
	conn, err := net.Dial("tcp", *targetBroker)
	t.must(err)
	subscriber := paho.NewClient(paho.ClientConfig{
		Conn: packets.NewThreadSafeConn(conn),
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(p paho.PublishReceived) (bool, error) {
			var event struct {
				DeviceInfo struct {
					DevEui string
					Tags   map[string]string
				}
				FCnt uint32
				Data []byte
			}
			if err := json.Unmarshal(p.Packet.Payload, &event); err != nil {
				t.Errorf("the broker got %s: %v", p.Packet.Payload, err)
			}
			got := t.published
			if _, replay := event.DeviceInfo.Tags["reweaveReplay"]; replay {
				got = t.replayed
			}
			got.add(t.nameOf(event.DeviceInfo.DevEui, event.DeviceInfo.Tags["reweaveSession"], event.FCnt), event.Data)
			return true, nil
		}},
	})
	_, err = subscriber.Connect(t.ctx, &paho.Connect{ClientID: "test", CleanStart: true})
	t.must(err)
	t.Cleanup(func() { _ = subscriber.Disconnect(&paho.Disconnect{}) })
	_, err = subscriber.Subscribe(t.ctx, &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: "application/+/device/+/event/up"}}})
	t.must(err)
}

// followKafka starts franz-go's in-process broker, and returns its address.
func (t *targets) followKafka() string {
	broker, err := kfake.NewCluster()
	t.must(err)
	t.Cleanup(broker.Close)
	consumer, err := kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.ConsumeTopics("reweave.readings"), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	t.must(err)
	t.follow("Kafka's consumer", func(ctx context.Context) error {
		defer consumer.Close()
		for ctx.Err() == nil {
			for record := range consumer.PollFetches(ctx).RecordsAll() {
				var row struct {
					DevEUI  string `json:"dev_eui"`
					Session string
					FCnt    uint32
					Payload []byte
				}
				if err := json.Unmarshal(record.Value, &row); err != nil {
					return err
				}
				t.committed.add(t.nameOf(row.DevEUI, row.Session, row.FCnt), row.Payload)
			}
		}
		return nil
	})
	return broker.ListenAddrs()[0]
}

// awaitConfirmed returns what a consumer has in doubt once it has confirmed the rest.
func (t *targets) awaitConfirmed(name string) []*api.Span {
	var state *api.Consumer
	t.await(name+" has confirmed all", patience, func() bool {
		state, _ = t.consumer.GetConsumer(t.ctx, name)
		if state == nil {
			state, _ = t.admin.GetConsumer(t.ctx, name)
		}
		return state != nil && !slices.ContainsFunc(state.Unconfirmed, func(s *api.Span) bool { return s.From < s.To })
	})
	return state.InDoubt
}

func (t *targets) checkSubscriber() {
	doubted := t.awaitConfirmed(crashingSubscriber)
	t.history.Subscription(crashingSubscriber).InDoubt(doubted)
	t.compare("the crashing subscriber", t.subscribed, doubted, false)
}

func (t *targets) checkBroker() {
	t.compare("MQTT", t.published, t.awaitConfirmed("mqtt/mqtt"), true)
	replay := exec.CommandContext(t.ctx, t.program, "forward", "mqtt", "mqtt://"+*targetBroker, "--replay", "--credential", filepath.Join(t.credentials, "mqtt.pem"))
	if out, err := replay.CombinedOutput(); err != nil {
		t.Errorf("replay: %v: %s", err, out)
	}
	time.Sleep(2 * time.Second) // for the broker to pass them on
	t.replayed.mu.Lock()
	t.published.mu.Lock()
	for name, payload := range t.replayed.payloads {
		t.published.payloads[name] = payload
	}
	t.published.repeats = t.replayed.repeats
	t.published.mu.Unlock()
	t.replayed.mu.Unlock()
	t.compare("MQTT with its replay", t.published, nil, true)
}

func (t *targets) checkDatabase() {
	t.awaitConfirmed("postgres/postgres")
	conn, err := pgx.Connect(t.ctx, *targetDatabase)
	t.must(err)
	defer conn.Close(t.ctx)
	rows, err := conn.Query(t.ctx, "SELECT dev_eui, session, fcnt, payload FROM reweave_readings")
	t.must(err)
	var (
		eui, session string
		fcnt         uint32
		payload      []byte
	)
	stored := newArrivals()
	_, err = pgx.ForEachRow(rows, []any{&eui, &session, &fcnt, &payload}, func() error {
		stored.add(t.nameOf(eui, session, fcnt), payload)
		return nil
	})
	t.must(err)
	t.compare("PostgreSQL", stored, nil, false)
}

// compare requires each reading of the feed to have arrived once or to be in doubt, and nothing else to have arrived.
func (t *targets) compare(what string, got *arrivals, doubted []*api.Span, withoutPort0 bool) {
	var missing, wrong []readingName
	var inFeed, unsent int
	within(patience, func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		got.mu.Lock()
		defer got.mu.Unlock()
		missing, wrong, inFeed, unsent = nil, nil, len(t.feed), 0
		for name, want := range t.feed {
			if _, arrived := got.payloads[name]; arrived {
				continue
			}
			unsent++
			if !slices.ContainsFunc(doubted, func(s *api.Span) bool { return s.Shard == want.shard && s.From <= want.offset && want.offset < s.To }) {
				missing = append(missing, name)
			}
		}
		for name, payload := range got.payloads {
			want, sent := t.feed[name]
			if withoutPort0 && want.port == 0 {
				want.payload = ""
			}
			if !sent || payload != want.payload {
				wrong = append(wrong, name)
			}
		}
		return len(missing)+len(wrong) == 0
	})
	t.note("%s got %d of %d readings; the other %d, less %d missing, are in doubt", what, got.count(), inFeed, unsent, len(missing))
	got.mu.Lock()
	defer got.mu.Unlock()
	for fault, names := range map[string][]readingName{"missing": missing, "wrong": wrong, "repeated": got.repeats} {
		if len(names) > 0 {
			t.Errorf("%s: %d readings are %s, such as %x", what, len(names), fault, names[:min(5, len(names))])
		}
	}
}
