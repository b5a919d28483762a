package client

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/pki"
)

const someStation = "station:00800000a0001234"

func idsOf(b *api.ReportBatch) (ids []uint64) {
	for _, r := range b.Reports {
		ids = append(ids, r.Id)
	}
	return ids
}

func ackAll(b *api.ReportBatch) *api.Receipt { return &api.Receipt{Acked: idsOf(b)} }

type testStation struct {
	*Station
	t       *testing.T
	acked   journal[uint64]
	servers journal[string] // that it connected to
}

func startStation(t *testing.T, options StationOptions, nodes ...*fakeNode) *testStation {
	s := &testStation{t: t}
	options.OnAck = func(ids []uint64) { s.acked.add(ids...) }
	options.OnConnection = func(server string, err error) {
		if err == nil {
			s.servers.add(server)
		}
	}
	s.Station = must(NewStation(credentialFor(someStation, nodes...), options))
	t.Cleanup(s.Close)
	return s
}

func (s *testStation) offer(from, to uint64, heard time.Time) {
	for id := from; id < to; id++ {
		check(s.t, s.Offer(&api.Report{Id: id, Frame: []byte{byte(id), 1, 2}}, heard))
	}
}

// expect checks that reports 0 to count-1 are each acknowledged once.
func (s *testStation) expect(count int) {
	s.t.Helper()
	check(s.t, s.Flush(deadline(s.t)))
	acked := slices.Sorted(slices.Values(s.acked.all()))
	if len(acked) != count || len(slices.Compact(acked)) != count || acked[count-1] != uint64(count-1) {
		s.t.Fatalf("%d acknowledgements for %d reports", len(s.acked.all()), count)
	}
}

func onEachTransport(t *testing.T, test func(*testing.T, Transport)) {
	t.Parallel()
	for name, transport := range map[string]Transport{"framed": Framed, "grpc": GRPC} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, transport)
		})
	}
}

func TestStationOutlivesADeadAndAPausedNode(t *testing.T) {
	onEachTransport(t, func(t *testing.T, transport Transport) {
		nodes := map[string]*fakeNode{}
		var all []*fakeNode
		for range 3 {
			n := newFakeNode(t).serveStations(transport, ackAll)
			nodes[n.address()], all = n, append(all, n)
		}
		s := startStation(t, StationOptions{Transport: transport}, all...)
		present := func() *fakeNode { return nodes[s.servers.all()[len(s.servers.all())-1]] }
		s.offer(0, 3000, time.Time{})
		s.expect(3000)
		present().paused.Store(true)
		s.offer(3000, 6000, time.Time{})
		s.expect(6000)
		s.offer(6000, 9000, time.Time{})
		present().kill() // the search for the third may now meet the paused one
		s.expect(9000)
	})
}

func TestStationMovesWithoutResending(t *testing.T) {
	onEachTransport(t, func(t *testing.T, transport Transport) {
		var stored, acked journal[uint64]
		var stopping atomic.Pointer[fakeNode]
		var nodes []*fakeNode
		for range 2 {
			n := newFakeNode(t)
			nodes = append(nodes, n.serveStations(transport, func(b *api.ReportBatch) *api.Receipt {
				stored.add(idsOf(b)...)
				stopping.CompareAndSwap(nil, n)
				return &api.Receipt{Acked: idsOf(b), Move: stopping.Load() == n}
			}))
		}
		var offered journal[time.Time] // by id
		var waits journal[time.Duration]
		s := startStation(t, StationOptions{Transport: transport, Linger: -1, OnReceipt: func(_ string, r *api.Receipt) {
			acked.add(r.Acked...)
			if len(r.Acked) > 0 {
				waits.add(time.Since(offered.all()[slices.Min(r.Acked)]))
			}
		}}, nodes...)
		var sent uint64
		await.Until(t, "a move", func() bool {
			offered.add(time.Now())
			s.offer(sent, sent+1, time.Time{})
			sent++
			return len(s.servers.all()) >= 2
		})
		s.expect(int(sent))
		if len(acked.all()) != int(sent) {
			t.Errorf("%d reports were acknowledged %d times", sent, len(acked.all()))
		}
		// A node that is held up is left before its last answers. Only one that was given up as silent is dialled again.
		servers, waited := s.servers.all(), slices.Max(waits.all())
		if (len(stored.all()) != int(sent) || len(servers) != 2) && waited < prompt || servers[0] == servers[1] && waited < silenceLimit {
			t.Errorf("%d reports were sent %d times, by way of %v", sent, len(stored.all()), servers)
		}
	})
}

func TestStationFollowsTheClusterToNodesThatItsCredentialLacks(t *testing.T) {
	t.Parallel()
	added := newFakeNode(t).serveStations(Framed, ackAll)
	s := startStation(t, StationOptions{}, newFakeNode(t).serveStations(Framed, func(*api.ReportBatch) *api.Receipt {
		return &api.Receipt{Move: true, Servers: []string{added.address()}}
	}))
	s.offer(0, 5, time.Time{})
	s.expect(5)
}

func TestStationStaysWhenThereIsNowhereToMove(t *testing.T) {
	t.Parallel()
	s := startStation(t, StationOptions{}, newFakeNode(t).serveStations(Framed, func(b *api.ReportBatch) *api.Receipt {
		return &api.Receipt{Acked: idsOf(b), Move: true}
	}))
	for id := range uint64(20) {
		s.offer(id, id+1, time.Time{})
		s.expect(int(id + 1))
	}
}

func TestAStationWithOneAddressDialsItAgainWhenAskedToMove(t *testing.T) {
	t.Parallel()
	s := startStation(t, StationOptions{}, newFakeNode(t).serveStations(Framed, func(b *api.ReportBatch) *api.Receipt {
		return &api.Receipt{Acked: idsOf(b), Move: slices.Contains(idsOf(b), 0)}
	}))
	s.offer(0, 1, time.Time{})
	await.Until(t, "a second link", func() bool { return len(s.servers.all()) >= 2 })
}

func TestAMalformedReportIsDroppedAndTold(t *testing.T) {
	t.Parallel()
	var told journal[uint64]
	s := startStation(t, StationOptions{OnRefusal: func(r *api.Refusal) { told.add(r.Ids...) }},
		newFakeNode(t).serveStations(Framed, func(b *api.ReportBatch) *api.Receipt {
			return &api.Receipt{Refused: []*api.Refusal{{Ids: idsOf(b), Reason: api.RefusalReason_REFUSAL_REASON_MALFORMED}}}
		}))
	s.offer(7, 8, time.Time{})
	check(t, s.Flush(deadline(t)))
	if !slices.Equal(told.all(), []uint64{7}) || len(s.acked.all()) > 0 {
		t.Errorf("refused %v, acknowledged %v", told.all(), s.acked.all())
	}
}

func TestStationsSpreadOverNodes(t *testing.T) {
	t.Parallel()
	s := &Station{options: StationOptions{Servers: []string{"a", "b", "c"}}}
	first := map[string]int{}
	for range 1000 {
		order := s.candidates("b")
		first[order[0]]++
		if order[2] != "b" {
			t.Fatalf("the failed node is not last in %v", order)
		}
	}
	if first["a"] < 400 || first["c"] < 400 {
		t.Errorf("first choices: %v", first)
	}
}

func TestStationSaysWhyItCannotConnect(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t).serveStations(Framed, ackAll)
	foreign := must(must(pki.NewAuthority()).Issue(pki.StationIdentity(1), []string{node.address()}, time.Hour))
	ctx, cancel := context.WithCancel(deadline(t))
	defer cancel()
	s := must(NewStation(foreign, StationOptions{OnConnection: func(string, error) { cancel() }}))
	defer s.Close()
	if err := s.WaitConnected(ctx); err == nil || !strings.Contains(err.Error(), "unknown authority") {
		t.Errorf("got %v", err)
	}
	if _, err := NewStation(credentialFor("consumer:c", node), StationOptions{}); err == nil {
		t.Error("a consumer's credential made a station")
	}
}

func TestAReportCostsNoAllocation(t *testing.T) {
	s := newStation(nil, StationOptions{})
	s.link = &link{watching: true}
	report, receipt := &api.Report{Frame: make([]byte, 64)}, &api.Receipt{Acked: []uint64{0}}
	var b batch
	if n := testing.AllocsPerRun(1000, func() {
		report.Id++
		receipt.Acked[0] = report.Id
		check(t, s.Offer(report, time.Time{}))
		s.nextBatch(&b, time.Now())
		s.settle(s.link, receipt)
	}); n > 0 || len(b.ids) != 1 || s.Pending() != 0 {
		t.Errorf("%v allocations; %d sent, %d pending", n, len(b.ids), s.Pending())
	}
}

func TestOfferRefusesAReportThatWouldSpoilItsBatch(t *testing.T) {
	s := newStation(nil, StationOptions{})
	if err := s.Offer(&api.Report{Frame: []byte{1}, Radio: make([]byte, api.MaxBatchBytes/maxBatch)}, time.Time{}); err == nil || s.Pending() > 0 {
		t.Error("it was taken")
	}
}
