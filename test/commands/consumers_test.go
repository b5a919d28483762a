package commands_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestTailKeepsItsPlace(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(60), s.station(s.credential("station:"+gateway), client.StationOptions{})
	ways := map[string][]string{
		"cursors":      {"tail --no-follow --cursors place.json"},
		"subscription": {"tail --no-follow --subscription sub"},
		"shares":       {"tail --no-follow --subscription halves --share 1/2", "tail --no-follow --subscription halves --share 2/2"},
	}
	s.run("consumers register keeper", "0 readings") // so that retention waits
	for fcnt := range uint32(2) {
		s.transmit(station, fcnt, fleet...)
		s.delivered(60 * int(fcnt+1))
		for way, commands := range ways {
			meters := map[string]int{}
			for _, command := range commands {
				for _, l := range s.lines(command) {
					meters[l.DevEUI]++
					if l.FCnt != fcnt || meters[l.DevEUI] > 1 {
						t.Fatalf("%s repeated %+v", way, l)
					}
				}
			}
			if len(meters) != 60 {
				t.Fatalf("%s gave %d readings of counter %d", way, len(meters), fcnt)
			}
		}
	}
	s.refused("tail --audit --cursors place.json", "the other feed")
	s.refused("tail --share 7/7", "no share")
	s.refused("tail --subscription sub --cursors place.json", "can't be used together")
	if got := strings.Join(strings.Fields(s.run("consumers list")), " "); !strings.HasSuffix(got, "halves 0 0 keeper 120 0 sub 0 0") {
		t.Errorf("the list is %q", got)
	}
	s.refused("consumers remove keeper", "120 readings unconfirmed")
	s.run("consumers remove keeper --yes")
	s.run("consumers remove sub")
	s.refused("consumers list sub", "no consumer")
	s.refused("consumers remove half --yes", "nothing was removed")
}

func TestFeedsFilterByStation(t *testing.T) {
	s := newSite(t)
	fleet := s.register(60)
	for i := range 3 {
		s.transmit(s.station(s.credential(fmt.Sprintf("station:%016x", i+1)), client.StationOptions{}), 0, fleet[i*20:(i+1)*20]...)
	}
	s.delivered(60)
	for stations, want := range map[string]int{"0000000000000002": 20, "0000000000000002,0000000000000003": 40, gateway: 0} {
		for _, feed := range []string{"tail", "tail --audit"} {
			await.Until(s, "the filtered feed", func() bool {
				lines := s.lines(feed + " --no-follow --station " + stations)
				for _, l := range lines {
					if from := l.Station + strings.Join(l.Stations, ""); len(from) != 16 || !strings.Contains(stations, from) {
						t.Fatalf("%s of %s gave %+v", feed, stations, l)
					}
				}
				return len(lines) >= want
			})
		}
	}
}

func TestAFencedHoldersReadingsAreInDoubtUntilSettled(t *testing.T) {
	s := newSite(t)
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, s.register(60)...)
	var received sync.WaitGroup
	received.Add(60)
	ended := make(chan error)
	go func() {
		holder := s.client(s.credential("consumer:billing")).NewSubscription("billing/eu", client.SubscribeOptions{ManualConfirm: true})
		ended <- holder.Run(s.ctx, func(b *api.ReadingBatch) error {
			received.Add(-len(b.Readings))
			return nil
		})
	}()
	received.Wait()
	if again := s.lines("tail --no-follow --subscription billing/eu"); len(again) > 0 {
		t.Errorf("%d readings were sent twice", len(again))
	}
	if err := <-ended; !errors.Is(err, client.ErrFenced) {
		t.Errorf("the first holder ended with %v", err)
	}

	replayed := s.lines("consumers replay billing/eu")
	if len(replayed) != 60 || !replayed[0].Replay {
		t.Fatalf("replayed %+v", replayed)
	}
	s.refused("consumers settle billing/eu", "either spans or --all")
	s.refused("consumers replay billing/eu 0:5000-5001", "end")
	s.run(fmt.Sprintf("consumers settle billing/eu %d:0-1", replayed[0].Shard))
	for _, want := range []int{59, 0} {
		if got := len(s.lines("consumers replay billing/eu --settle")); got != want {
			t.Errorf("%d readings in doubt, want %d", got, want)
		}
	}
}

// follower checks that a handler gets each reading once, in order.
type follower struct {
	mu    sync.Mutex
	next  client.Cursors
	count int
	err   error
}

func (s *site) follow(read func(context.Context, func(*api.ReadingBatch) error) error) *follower {
	f := &follower{next: client.Cursors{}}
	go func() {
		err := read(s.ctx, func(b *api.ReadingBatch) error {
			f.mu.Lock()
			defer f.mu.Unlock()
			for _, r := range b.Readings {
				if r.Offset != f.next[b.Shard] {
					return fmt.Errorf("shard %d: got offset %d, want %d", b.Shard, r.Offset, f.next[b.Shard])
				}
				f.next[b.Shard]++
				f.count++
			}
			return nil
		})
		f.mu.Lock()
		defer f.mu.Unlock()
		f.err = err
	}()
	return f
}

func (f *follower) state() (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.count, f.err
}

// traffic is a fleet with a consumer of each kind.
type traffic struct {
	*site
	fleet     []meter
	stations  []*client.Station
	followers []*follower
	rounds    int
}

func (s *site) startTraffic() *traffic {
	consumer := s.client(s.credential("consumer:c"))
	tr := &traffic{site: s, fleet: s.register(60), followers: []*follower{
		s.follow(consumer.NewSubscription("c", client.SubscribeOptions{}).Run),
		s.follow(func(ctx context.Context, handle func(*api.ReadingBatch) error) error {
			return consumer.ReadReadings(ctx, client.ReadOptions{}, handle)
		}),
	}}
	for i := range 4 {
		tr.stations = append(tr.stations, s.station(s.credential(fmt.Sprintf("station:%016x", i+1)), client.StationOptions{Transport: client.Transport(i % 2)}))
	}
	return tr
}

// round sends an uplink from each meter, and waits until both consumers have all.
func (tr *traffic) round() {
	tr.Helper()
	for i, station := range tr.stations {
		tr.transmit(station, uint32(tr.rounds), tr.fleet[i*15:(i+1)*15]...)
	}
	tr.rounds++
	for _, f := range tr.followers {
		await.Until(tr, "a consumer to catch up", func() bool {
			count, err := f.state()
			tr.check(err)
			return count == tr.rounds*len(tr.fleet)
		})
	}
}

func (tr *traffic) expectNoDoubt() {
	await.Until(tr, "all to be confirmed, and none in doubt", func() bool {
		return strings.HasSuffix(strings.Join(strings.Fields(tr.run("consumers list c")), " "), "c 0 0")
	})
}

func TestClientsOutliveAPausedAndAKilledNode(t *testing.T) {
	tr := newSite(t).startTraffic()
	tr.round()
	tr.check(tr.Node(1).Pause())
	tr.round()
	tr.check(tr.Node(1).Resume())
	tr.round()
	tr.check(tr.WaitReady(tr.ctx))
	tr.Node(2).Kill()
	tr.round()
	tr.expectNoDoubt()
}

// A node cannot tell this holder from one that is cut off, and is still using its readings.
func TestAReplayDoesNotLeaveOutACrashedHoldersReadingsInSilence(t *testing.T) {
	s := newSite(t)
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, s.register(10)...)
	holder, received := s.client(s.Admin), 0
	err := holder.NewSubscription("billing", client.SubscribeOptions{ManualConfirm: true}).Run(s.ctx, func(b *api.ReadingBatch) error {
		if received += len(b.Readings); received == 10 {
			holder.Close() // so that it can tell the cluster nothing
		}
		return nil
	})
	if received != 10 {
		t.Fatal("the holder ended early:", err)
	}
	s.refused("consumers replay billing", "start it, and then replay again")
	if again, listed := s.lines("tail --no-follow --subscription billing"), s.lines("consumers replay billing"); len(again) > 0 || len(listed) != 10 {
		t.Errorf("the next holder got %d readings, and %d are listed", len(again), len(listed))
	}
}

// Registering the name anew stands for an accepted loss of the second holder's claims.
func TestAHolderConfirmsOnlyItsOwnReadings(t *testing.T) {
	s := newSite(t)
	admin, fleet, station := s.client(s.Admin), s.register(10), s.station(s.credential("station:"+gateway), client.StationOptions{})
	var holder *client.Subscription
	var batches []*api.ReadingBatch
	for round := range 2 {
		s.transmit(station, uint32(round), fleet...)
		s.delivered(10 * (round + 1))
		holder, batches = admin.NewSubscription("billing", client.SubscribeOptions{ManualConfirm: true, ToEnd: true}), nil
		s.check(holder.Run(s.ctx, func(b *api.ReadingBatch) error { batches = append(batches, b); return nil }))
	}
	s.run("consumers remove billing --yes")
	s.run("consumers register billing")
	for _, b := range batches {
		holder.Confirm(b)
	}
	s.check(holder.Flush(s.ctx))
	if listed := s.lines("consumers replay billing"); len(listed) != 10 || listed[0].FCnt != 0 {
		t.Errorf("the first holder's 10 readings must be in doubt, and these are: %+v", listed)
	}
}
