package netserver

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/lab/await"
)

func awaitEnd(t *testing.T, p *forward.Item) {
	t.Helper()
	await.Until(t, "the server's answer", func() bool { return p.Fate() == forward.Delivered || p.Fate() == forward.Unsure })
}

// holdUp counts the readings for which their shard waits.
func holdUp(items []*forward.Item) int {
	return len(slices.DeleteFunc(slices.Clone(items), func(p *forward.Item) bool { return p.Fate() != forward.Unsent && p.Fate() != forward.Sent }))
}

// lineOf returns one meter's readings of every quarter of an hour until yesterday.
func lineOf(eui uint64, readings uint32) (items []*forward.Item) {
	for fcnt := range readings {
		p := item(time.Now().Add(-24*time.Hour-time.Duration(readings-fcnt)*15*time.Minute), reception(1, fcnt, 1, 0))
		p.Reading.DevEui, items = eui, append(items, p)
	}
	return items
}

func TestAStationsBacklogHoldsUpNoLiveReading(t *testing.T) {
	t.Parallel()
	const rate, backlog = 10, 10_000
	s, _ := start(t, func(c *Config) { c.GatewayRate = rate })
	var old []*forward.Item
	for n := range uint32(backlog) {
		old = append(old, oldItem(1, n))
	}
	before, after := freshItem(backlog), freshItem(backlog+1)
	send(t, s, ofSeparateMeters(slices.Concat([]*forward.Item{before}, old, []*forward.Item{after}))...)
	if waiting := holdUp(old); waiting > 100*rate {
		t.Errorf("the shard waits for %d readings, at %d a second", waiting, rate)
	}
	awaitFate(t, forward.Delivered, after, old[0], old[rate+1])
}

func TestTheForwardersOwnBacklogIsReadNoFasterThanItIsSent(t *testing.T) {
	s, mock := start(t, func(c *Config) { c.GatewayRate = 10 })
	mock.SetDeaf(true)
	var items []*forward.Item
	for n := range uint32(1000) {
		items = append(items, oldItem(1, n))
	}
	if send(t, s, ofSeparateMeters(items)...); holdUp(items) != len(items) {
		t.Errorf("the shard waits for only %d readings", holdUp(items))
	}
}

func TestAMetersReadingsLeaveTheServerTimeToHandleEach(t *testing.T) {
	t.Parallel()
	s, mock := start(t)
	items, began := lineOf(1, 6), time.Now()
	send(t, s, items[:3]...)
	awaitFate(t, forward.Delivered, items[:3]...)
	send(t, s, items[3:]...) // which find no line
	awaitFate(t, forward.Delivered, items...)
	if took := time.Since(began); took < 5*semtech.MeterSpacing {
		t.Errorf("they took only %v", took)
	}
	wantArrivals(t, mock, 0, 1, 2, 3, 4, 5)
}

func TestAFewMetersDeepBacklogsDoNotHoldUpTheirShard(t *testing.T) {
	t.Parallel()
	const deep = 288
	s, mock := start(t)
	mock.SetDeaf(true)
	for eui := range uint64(maxLongLines + 1) {
		line := lineOf(eui, deep)
		send(t, s, line...)
		if waiting := holdUp(line); eui < maxLongLines && waiting > deep/2 || eui == maxLongLines && waiting < deep {
			t.Fatalf("the shard waits for %d readings of meter %d", waiting, eui)
		}
	}
}

func TestALineThatWasSetAsideArrivesWhole(t *testing.T) {
	t.Parallel()
	s, mock := start(t)
	line := lineOf(1, 20)
	send(t, s, line...)
	awaitFate(t, forward.Delivered, line...)
	wantArrivals(t, mock, 0, 5, 10, 11, 12, 13, 19)
	s.fates.Lock()
	defer s.fates.Unlock()
	if len(s.longLines)+len(s.cameLate)+s.setAside > 0 {
		t.Error("answered readings are still counted")
	}
}

func TestAGatewaysLongQueueHoldsUpNoShardThatIsCaughtUp(t *testing.T) {
	t.Parallel()
	const live, lagging, rate, readings = 0, 1, 10, 1000
	s, _ := start(t, func(c *Config) { c.GatewayRate = rate })
	s.behind(live, 0)
	s.behind(lagging, maxBehind+1)
	var items []*forward.Item
	for n := range uint32(2*readings + 1) {
		p := item(time.Now(), reception(1, n, 1, 0))
		p.Shard, items = n/(readings+1), append(items, p)
	}
	send(t, s, ofSeparateMeters(items)[0])
	awaitFate(t, forward.Delivered, items[0])
	ofLive, ofLagging := items[1:readings+1], items[readings+1:]
	send(t, s, items[1:]...)
	await.Until(t, "the live shard to go on", func() bool {
		s.hurry()
		return holdUp(ofLive) == 0
	})
	if queued := s.countQueued(); queued < readings/2 || queued > readings || holdUp(ofLagging) < readings {
		t.Errorf("a stop would wait for %d readings, and the shard that is behind waits for %d", queued, holdUp(ofLagging))
	}
}

func TestANewReadingBehindAGatewaysLongQueueIsSetAsideAtOnce(t *testing.T) {
	t.Parallel()
	const rate, readings = 100, 300
	s, mock := start(t, func(c *Config) { c.GatewayRate = rate })
	s.behind(0, 0)
	var items []*forward.Item
	for n := range uint32(readings) {
		items = append(items, item(time.Now(), reception(1, n, 1, 0)))
	}
	mock.SetDelay(time.Second) // so that its last answer counts for seconds
	if !s.answers(t.Context()) {
		t.Fatal("the server does not answer")
	}
	mock.SetDelay(0)
	send(t, s, ofSeparateMeters(items)...)
	awaitFate(t, forward.SetAside, items[readings-1])
	awaitFate(t, forward.Delivered, items...)
	s.fates.Lock()
	defer s.fates.Unlock()
	if len(s.heardBy)+s.queued+s.setAside > 0 {
		t.Error("answered readings are still counted")
	}
}

func TestNoLiveReadingIsSetAsideForAServerThatIsDown(t *testing.T) {
	t.Parallel()
	s, mock := start(t, func(c *Config) { c.GatewayRate = 10 })
	mock.SetDeaf(true)
	s.behind(0, 0)
	var items []*forward.Item
	for n := range uint32(100) {
		items = append(items, item(time.Now(), reception(1, n, 1, 0)))
	}
	send(t, s, ofSeparateMeters(items)...)
	await.Until(t, "some tries", func() bool { return mock.Record().Unheard >= 4 })
	if s.hurry(); holdUp(items) != len(items) {
		t.Errorf("the shard waits for only %d readings", holdUp(items))
	}
}

// A reading that is not set aside waits behind its gateway's whole queue, and its shard with it.
func TestAQueueThatIsLongerThanAShardSendsAheadHoldsUpNoShard(t *testing.T) {
	t.Parallel()
	s, _ := start(t, func(c *Config) { c.GatewayRate = 10 })
	s.behind(0, 0)
	var items []*forward.Item
	for n := range uint32(2 * api.SubscriptionAhead) {
		items = append(items, item(time.Now(), reception(1, n, 1, 0)))
	}
	send(t, s, ofSeparateMeters(items)[0])
	awaitFate(t, forward.Delivered, items[0])
	send(t, s, items[1:]...)
	await.Until(t, "no reading to hold up the shard", func() bool {
		s.hurry()
		return holdUp(items) == 0
	})
}
