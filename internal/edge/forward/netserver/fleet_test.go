package netserver

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
)

// A fleet of 27M meters has so many gateways and shards, and each shard's feeds grow once in a pulse.
const fleetGateways, fleetShards, fleetPulse = 1800, 12, 72 * time.Millisecond

// BenchmarkFleet gives one forwarder both feeds, with no cluster, and times each copy from its pulse to the server. Run it with -benchtime 1x.
func BenchmarkFleet(b *testing.B) {
	for _, roundTrip := range []time.Duration{0, 5 * time.Millisecond, 40 * time.Millisecond} {
		for _, rate := range []int{30_000, 60_000, 90_000} {
			b.Run(fmt.Sprintf("round-trip=%v/readings=%d", roundTrip, rate), func(b *testing.B) { forwardFleet(b, rate, roundTrip) })
		}
	}
}

func forwardFleet(b *testing.B, rate int, roundTrip time.Duration) {
	const length = 8 * time.Second
	conn, began := semtechtest.Listen(b), time.Now()
	config := configFor(conn.LocalAddr().String())
	config.LargeBuffer = true
	s, err := New(config)
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	waited := make(chan []time.Duration)
	go func() { waited <- acknowledge(conn, began, roundTrip) }()

	var shards sync.WaitGroup
	var offered [fleetShards]int
	cpu := cpuTime()
	for shard := range uint32(fleetShards) {
		shards.Go(func() { offered[shard] = feedShard(b, s, shard, rate/fleetShards, began, length) })
	}
	shards.Wait()
	took := time.Since(began)
	b.ReportMetric((cpuTime()-cpu).Seconds()/took.Seconds(), "cores") // the feeds' and the server's too
	time.Sleep(sameUplinkFor)
	conn.Close()

	waits, copies := <-waited, 0
	slices.Sort(waits)
	for _, n := range offered {
		copies += n
	}
	b.ReportMetric(float64(rate)*length.Seconds()/took.Seconds(), "readings/s")
	b.ReportMetric(float64(len(waits))/float64(copies), "arrivals/copy")
	b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(waits[len(waits)*99/100].Milliseconds()), "p99-ms")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // which fails only for another first argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// feedShard keeps to a subscription's window, and returns the number of copies. Each has the time of its pulse in tmst.
func feedShard(b *testing.B, s *Server, shard uint32, rate int, began time.Time, length time.Duration) (copies int) {
	r := rand.New(rand.NewPCG(uint64(began.UnixNano()), uint64(shard)))
	radio, _ := (&api.Radio{Chan: 3, Rfch: 1, Mid: new(uint32(8)), Rssis: new(int32(-110)), Foff: new(int32(-1234)), Jver: new(uint32(1))}).MarshalVT()
	var inHand []*forward.Item
	s.behind(shard, 0)
	for at := fleetPulse * time.Duration(shard%3) / 3; at < length; at += fleetPulse {
		time.Sleep(time.Until(began.Add(at)))
		items, verdicts := make([]*forward.Item, int(float64(rate)*fleetPulse.Seconds())), &api.VerdictBatch{Shard: shard}
		for i := range items {
			reading := &api.Reading{DevEui: r.Uint64(), PhyPayload: make([]byte, 33), Confirmed: i%4 == 0, TimeUnixMs: began.Add(at).UnixMilli()}
			home := min(r.Uint64N(fleetGateways), r.Uint64N(fleetGateways)) // so that some gateways are far busier than others
			for n := range [...]uint64{1, 2, 2, 3, 3, 4, 4}[r.IntN(7)] {
				heard := reception((home+n)%fleetGateways, uint32(at.Microseconds()), 868_100_000, -80-r.Int32N(40))
				if heard.Report.Radio = radio; n == 0 {
					reading.Receptions = []*api.Reception{heard}
				}
				verdicts.Verdicts = append(verdicts.Verdicts, &api.Verdict{
					Outcome: api.Outcome_OUTCOME_CLEAN, DevEui: reading.DevEui, Station: heard.Station, Report: heard.Report, TimeUnixMs: reading.TimeUnixMs})
			}
			items[i] = &forward.Item{Shard: shard, Reading: reading}
		}
		for inHand = append(inHand, items...); len(inHand) > api.SubscriptionAhead; inHand = inHand[1:] {
			for inHand[0].Fate() != forward.Delivered {
				time.Sleep(time.Millisecond)
			}
		}
		s.consider(verdicts)
		if err := s.Send(b.Context(), items); err != nil {
			b.Error(err)
		}
		copies += len(verdicts.Verdicts)
	}
	return copies
}

// acknowledge is a server that does no more than that. It returns each copy's wait once its socket is closed.
func acknowledge(conn *net.UDPConn, began time.Time, roundTrip time.Duration) (waits []time.Duration) {
	type answer struct {
		ack semtech.Datagram
		to  netip.AddrPort
		due time.Time
	}
	send := func(a answer) { _, _ = conn.WriteToUDPAddrPort(a.ack.Bytes(), a.to) } // fails once the socket is closed
	delayed := make(chan answer, 1<<16)
	defer close(delayed)
	go func() {
		for a := range delayed {
			time.Sleep(time.Until(a.due))
			send(a)
		}
	}()
	_ = conn.SetReadBuffer(4 << 20) // as a server needs for so many gateways, which heed no window; the system may give less
	waits = make([]time.Duration, 0, 1<<21)
	for buf := make([]byte, semtech.MaxDatagram); ; {
		n, from, err := conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return waits
		}
		d, _ := semtech.Parse(buf[:n])
		now := time.Now()
		if a := (answer{d.Ack(), from, now.Add(roundTrip)}); roundTrip == 0 {
			send(a)
		} else {
			delayed <- a
		}
		for member := range bytes.SplitSeq(d.JSON, []byte(`{"tmst":`)) {
			var tmst time.Duration
			for ; member[0] >= '0' && member[0] <= '9'; member = member[1:] {
				tmst = 10*tmst + time.Duration(member[0]-'0')*time.Microsecond
			}
			if member[0] == ',' {
				waits = append(waits, now.Sub(began)-tmst)
			}
		}
	}
}
