package netserver

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// configFor is for a server that takes frames at any rate, and whose answers are believed however late.
func configFor(address string) Config {
	return Config{Address: address, GatewayRate: 100_000, SettleLate: true, Log: slog.New(slog.DiscardHandler)}
}

func start(t *testing.T, changes ...func(*Config)) (*Server, *semtechtest.NetworkServer) {
	mock := semtechtest.NewNetworkServer(t)
	config := configFor(mock.Address())
	for _, change := range changes {
		change(&config)
	}
	s, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s, mock
}

func reception(station uint64, tmst, frequencyHz uint32, rssi int32) *api.Reception {
	return &api.Reception{Station: station, Report: &api.Report{Tmst: tmst, FrequencyHz: frequencyHz, DataRate: 9, RssiDbm: rssi}}
}

// item's counter is its last reception's tmst.
func item(at time.Time, receptions ...*api.Reception) *forward.Item {
	return &forward.Item{Reading: &api.Reading{Fcnt: receptions[len(receptions)-1].Report.Tmst, PhyPayload: []byte{0x80, 1},
		Confirmed: true, Receptions: receptions, TimeUnixMs: at.UnixMilli()}}
}

// ofSeparateMeters is for readings that are not to wait for each other.
func ofSeparateMeters(items []*forward.Item) []*forward.Item {
	for i, p := range items {
		p.Reading.DevEui = uint64(1 + i)
	}
	return items
}

func send(t *testing.T, s *Server, items ...*forward.Item) {
	if err := s.Send(t.Context(), items); err != nil {
		t.Fatal(err)
	}
}

func awaitFate(t *testing.T, want forward.Fate, items ...*forward.Item) {
	t.Helper()
	await.Until(t, "the items' fate", func() bool {
		return !slices.ContainsFunc(items, func(p *forward.Item) bool { return p.Fate() != want })
	})
}

func TestTheServerGetsTheStandardFrameInTheGatewaysName(t *testing.T) {
	s, mock := start(t)
	plain := reception(1, 10, 868_100_000, -90)
	plain.Report.Crc = api.RadioCRC_RADIO_CRC_GOOD
	plain.Report.SetRelay(api.Relay_RELAY_ANSWERED)
	items := []*forward.Item{item(time.Now(), plain), item(time.Now(), reception(2, 22, 868_100_000, -80), reception(3, 23, 868_300_000, -99))}
	send(t, s, items...)
	awaitFate(t, forward.Delivered, items...)
	record := mock.Record()
	for _, u := range record.Uplinks { // a busy machine may cause a resend
		if u.Tmst != 23 || u.Stat != 1 || u.Freq != 868.3 || u.Datr != "SF9BW125" || u.Gateway != 3 || u.Size != 2 || record.Routes != 0 {
			t.Errorf("got %+v", record)
		}
	}
}

func TestFramesOutwaitAServerThatIsDown(t *testing.T) {
	t.Parallel()
	s, mock := start(t)
	mock.SetDeaf(true)
	first, second := item(time.Now(), reception(1, 10, 1, 0)), item(time.Now(), reception(1, 11, 1, 0))
	second.Reading.DevEui++
	send(t, s, first)
	await.Until(t, "some tries", func() bool { return mock.Record().Unheard >= 4 })
	send(t, s, second)
	await.Until(t, "another", func() bool { return mock.Record().Unheard >= 6 })
	if first.Fate() != forward.Sent || second.Fate() != forward.Unsent {
		t.Errorf("fates %v and %v", first.Fate(), second.Fate())
	}
	mock.SetDeaf(false)
	awaitFate(t, forward.Delivered, first, second)
}

func TestOnlyIgnoredGatewaysWait(t *testing.T) {
	t.Parallel()
	const ignored = 200 // more than the window holds
	s, mock := start(t)
	var gateways []uint64
	var waiting, others []*forward.Item
	for n := range uint32(3 * ignored) {
		gateways = append(gateways, uint64(n%ignored))
		waiting = append(waiting, item(time.Now(), reception(uint64(n%ignored), n, 1, 0)))
		others = append(others, item(time.Now(), reception(1000, 1000+n, 1, 0)))
	}
	mock.Ignore(gateways...)
	send(t, s, ofSeparateMeters(slices.Concat(waiting, others))...)
	awaitFate(t, forward.Delivered, others...)
	awaitFate(t, forward.SetAside, waiting...)

	shared := item(time.Now(), reception(1, 5000, 1, -50))
	s.consider(&api.VerdictBatch{Verdicts: []*api.Verdict{verdict(5000, reception(1000, 5001, 1, -90), time.Now(), false)}})
	send(t, s, shared)
	awaitFate(t, forward.Delivered, shared)
	mock.Ignore()
	awaitFate(t, forward.Delivered, waiting...)
}

func TestOneGatewaysBacklogGoesInOrderAndPaced(t *testing.T) {
	s, mock := start(t)
	var items []*forward.Item
	for tmst := range uint32(800) {
		items = append(items, item(time.Now().Add(-time.Hour), reception(1, tmst, 868_100_000, 0)))
	}
	began := time.Now()
	send(t, s, ofSeparateMeters(items)...)
	awaitFate(t, forward.Delivered, items...)
	if took := time.Since(began); took < 160*time.Millisecond { // a datagram holds under ten, and one goes in 2 ms
		t.Errorf("it took only %v", took)
	}
	var next uint32
	for _, u := range mock.Record().Uplinks {
		if u.Tmst > next {
			t.Fatalf("frame %d came before frame %d", u.Tmst, next)
		}
		next = max(next, u.Tmst+1)
	}
	if next != 800 {
		t.Errorf("%d frames came", next)
	}
}

func TestVerdictsThatAreNoLongerKeptDoNotStopTheForwarder(t *testing.T) {
	s, _ := start(t)
	answers := []codes.Code{codes.OutOfRange, codes.PermissionDenied}
	err := s.followCopies(t.Context(), func(context.Context, client.ReadOptions, func(*api.VerdictBatch) error) error {
		defer func() { answers = answers[1:] }()
		return status.Error(answers[0], "")
	}, client.Share{})
	if status.Code(err) != codes.PermissionDenied {
		t.Errorf("it ended with %v", err)
	}
}

func TestAFrameWhoseAnswerIsLostArrivesOnce(t *testing.T) {
	t.Parallel()
	conn := semtechtest.Listen(t)
	var arrived atomic.Int32
	go func() {
		for buf := make([]byte, 1<<16); ; {
			n, from, err := conn.ReadFromUDP(buf)
			if err != nil {
				return
			}
			if !bytes.Contains(buf[:n], []byte(`"tmst"`)) || arrived.Add(1) > 1 {
				_, _ = conn.WriteToUDP([]byte{2, buf[1], buf[2], 1}, from) // fails once the test is over
			}
		}
	}()
	s, err := New(configFor(conn.LocalAddr().String()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	reading := item(time.Now(), reception(1, 10, 1, 0))
	send(t, s, reading)
	awaitFate(t, forward.Delivered, reading)
	knownbug.Expect(t, "lost-answer-repeats-a-frame", func() error {
		if times := arrived.Load(); times > 1 {
			return fmt.Errorf("it arrived %d times, and is not in doubt", times)
		}
		return nil
	})
}

func TestAReadingThatIsHeldUpTakesOverItsCopies(t *testing.T) {
	t.Parallel()
	s, mock := start(t)
	s.behind(0, 0)
	for fcnt, deaf := range []bool{false, true} {
		mock.SetDeaf(deaf)
		heard := reception(1, uint32(fcnt), 1, 0)
		s.consider(&api.VerdictBatch{Verdicts: []*api.Verdict{verdict(uint32(fcnt), heard, time.Now(), true)}})
		await.Until(t, "the copy", func() bool { r := mock.Record(); return !deaf && len(r.Uplinks) > 0 || r.Unheard > 0 })
		p := item(time.Now(), heard)
		send(t, s, p)
		if deaf && p.Fate() != forward.Sent {
			t.Errorf("an unanswered reading has the fate %v", p.Fate())
		}
		mock.SetDeaf(false)
		awaitFate(t, forward.Delivered, p)
	}
}
