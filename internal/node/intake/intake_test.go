package intake

import (
	"context"
	"encoding/binary"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/shard/record"
)

const testShards = 4

// rig is an intake whose shards answer at once, but for those that are stuck.
type rig struct {
	*Intake
	t     testing.TB
	stuck func(shard int) bool
	ids   uint64
}

func newRig(t testing.TB, rate int) *rig {
	r := &rig{t: t, stuck: func(int) bool { return false }}
	r.Intake = New(Config{
		Format: frame.Default(), Shards: shardmap.Even(testShards).Fixed, StationRate: rate, Servers: func() []string { return nil }, SameZone: func() []string { return nil },
		Acked: func(time.Duration) {}, Refused: func(api.RefusalReason, int) {},
		Store: func(shard int, _ []byte, done func(Outcome)) {
			if !r.stuck(shard) {
				done(Outcome{})
			}
		},
	})
	r.SetDoor(fitness.Open)
	return r
}

func (r *rig) connect(eui uint64) *stream {
	s, _, err := r.open(r.t.Context(), Source{Station: eui}, nil, func(*api.Receipt) error { return nil })
	if err != nil {
		r.t.Fatal(err)
	}
	return s
}

func (r *rig) batch(reports int, waitedMs uint32) *api.ReportBatch {
	batch := &api.ReportBatch{WaitedMs: waitedMs}
	for range reports {
		r.ids++
		batch.Reports = append(batch.Reports, &api.Report{Id: r.ids, Frame: binary.AppendUvarint(nil, r.ids)})
	}
	return batch
}

// offer returns how many of a batch's reports got each answer in one pulse.
func (r *rig) offer(s *stream, batch *api.ReportBatch) map[api.RefusalReason]int {
	r.admit(s, batch)
	r.Gather()
	answers := map[api.RefusalReason]int{}
	s.flush(r.now(), &api.Receipt{}, func(receipt *api.Receipt) error {
		answers[taken] = len(receipt.Acked)
		for _, refusal := range receipt.Refused {
			answers[refusal.Reason] += len(refusal.Ids)
			if (refusal.RetryAfterMs == 0) != (refusal.Reason == api.RefusalReason_REFUSAL_REASON_MALFORMED) {
				r.t.Errorf("%v has a retry time of %d ms", refusal.Reason, refusal.RetryAfterMs)
			}
		}
		return nil
	})
	return answers
}

func TestAnsweredWaitsForTheLastShardOfAPulse(t *testing.T) {
	r := newRig(t, 1e9)
	var waiting []func(Outcome)
	r.cfg.Store = func(_ int, _ []byte, done func(Outcome)) { waiting = append(waiting, done) }
	r.admit(r.connect(1), r.batch(100, 0))
	r.Gather()
	if len(waiting) != testShards {
		t.Fatalf("%d shards got reports, want %d", len(waiting), testShards)
	}
	for i, done := range waiting {
		if len(r.Answered()) > 0 {
			t.Fatalf("signalled after %d of %d answers", i, len(waiting))
		}
		done(Outcome{})
	}
	if len(r.Answered()) == 0 {
		t.Fatal("not signalled after the last answer")
	}
}

func TestOverloadRefusesBacklogThenTheGreedyThenAll(t *testing.T) {
	r := newRig(t, 1e9)
	r.stuck = func(int) bool { return true }
	greedy, modest := r.connect(1), r.connect(2)
	refusal := func(s *stream, load int64, waitedMs uint32) api.RefusalReason {
		r.gauge = admit.Gauge{}
		for now := time.Duration(0); now < time.Minute; now += 100 * time.Millisecond { // until it has no credit for a burst
			r.gauge.Update(admit.Signals{Now: now, InFlight: 1 << 20})
		}
		r.gauge.Update(admit.Signals{Now: time.Minute - 100*time.Millisecond, InFlight: int(load)})
		for reason, reports := range r.offer(s, r.batch(1, waitedMs)) {
			if reports > 0 {
				return reason
			}
		}
		return taken
	}
	const overloaded, lowestLimit = api.RefusalReason_REFUSAL_REASON_OVERLOADED, 2048
	for _, step := range []struct {
		load int64
		want []api.RefusalReason // for backlog, the greedy station and the modest one
	}{
		{0, []api.RefusalReason{taken, taken, taken}},
		{lowestLimit / 2, []api.RefusalReason{overloaded, taken, taken}},
		{lowestLimit, []api.RefusalReason{overloaded, overloaded, taken}},
		{2 * lowestLimit, []api.RefusalReason{overloaded, overloaded, overloaded}},
	} {
		greedy.inFlight = int(step.load)
		if got := []api.RefusalReason{refusal(modest, step.load, aMinuteMs), refusal(greedy, step.load, 0), refusal(modest, step.load, 0)}; !slices.Equal(got, step.want) {
			t.Errorf("with %d in flight: got %v, want %v", step.load, got, step.want)
		}
	}
}

const aMinuteMs = 60_000

func TestALoopingStationIsSlowedAndNoOther(t *testing.T) {
	r := newRig(t, 5000)
	looper, other := r.connect(1), r.connect(2)
	loop := r.batch(1000, 0)
	for _, report := range loop.Reports {
		report.Frame = loop.Reports[0].Frame
	}
	if answers := r.offer(looper, loop); answers[taken] == 0 || answers[taken] > 100 || answers[api.RefusalReason_REFUSAL_REASON_STATION_LIMIT] != 1000-answers[taken] {
		t.Errorf("the loop got %v", answers)
	}
	mixed := r.batch(1000, 0)
	mixed.Reports[7].Frame = nil
	if answers := r.offer(other, mixed); answers[taken] != 999 || answers[api.RefusalReason_REFUSAL_REASON_MALFORMED] != 1 {
		t.Errorf("another station got %v", answers)
	}
}

// dial returns a station's end of a framed stream, with the pulse running.
func (r *rig) dial() net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		r.t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	if err != nil || acceptErr != nil {
		r.t.Fatal(err, acceptErr)
	}
	ctx, stop := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	r.t.Cleanup(func() { stop(); _ = conn.Close(); running.Wait() })
	socket := NewSocket(accepted)
	running.Go(func() { r.ServeFramed(ctx, Source{Station: 1}, socket, socket) })
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			r.Gather()
			r.Answer()
		}
	})
	return conn
}

func nextReceipt(t *testing.T, conn net.Conn) *api.Receipt {
	receipt := &api.Receipt{}
	data, err := api.ReadFramed(conn, nil)
	if err != nil || receipt.UnmarshalVT(data) != nil {
		t.Fatal("no receipt: ", err)
	}
	return receipt
}

func TestFramedMessagesMayBeCutAnywhere(t *testing.T) {
	r := newRig(t, 1e9)
	conn := r.dial()
	var wire []byte
	for _, reports := range []int{1, 0, api.MaxBatchReports, 3} {
		wire, _ = api.AppendFramed(wire, r.batch(reports, 0))
	}
	for size := 1; len(wire) > 0; size *= 2 {
		n, err := conn.Write(wire[:min(size, len(wire))])
		wire = wire[n:]
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Millisecond)
	}
	var acked []uint64
	for uint64(len(acked)) < r.ids {
		acked = append(acked, nextReceipt(t, conn).Acked...)
	}
	slices.Sort(acked)
	if len(slices.Compact(acked)) != int(r.ids) {
		t.Fatalf("%d distinct acknowledgements of %d reports", len(acked), r.ids)
	}
	if _, err := conn.Write([]byte{0xff, 0xff, 0xff, 0xff}); err != nil {
		t.Fatal(err)
	}
	for {
		if why := nextReceipt(t, conn).Error; strings.Contains(why, "too large") {
			return
		}
	}
}

func FuzzDecodeAgreesWithProtobuf(f *testing.F) {
	seed, _ := (&api.ReportBatch{WaitedMs: 5, GapsMs: []int32{-300}, Position: &api.Position{Latitude: 1}, Reports: []*api.Report{{Id: 1, Frame: []byte("ab"), Marks: 3}, {}}}).MarshalVT()
	f.Add(seed)
	f.Add([]byte{gapsField << 3, 3, gapsField<<3 | 2, 6, 4, 0xff, 0xff, 0xff, 0xff, 0x7f}) // one gap by itself, and a packed one of over 32 bits
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		var d decoder
		_, _ = d.decode(seed) // nothing of one batch may show in the next
		got, err := d.decode(data)
		if want := (&api.ReportBatch{}); err == nil && want.UnmarshalVT(data) == nil && !proto.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestABurstForOneShardGoesInMessagesThatTheMeshCarries(t *testing.T) {
	r := newRig(t, 1e9)
	r.gauge.Update(admit.Signals{Now: time.Second, Acked: 1e9}) // the highest limit
	var stored []uint64
	r.cfg.Store = func(_ int, reports []byte, done func(Outcome)) {
		before := len(stored)
		for report := range record.Reports(reports) {
			stored = append(stored, report.ID())
		}
		if len(stored)-before > maxStored {
			t.Errorf("one message has %d reports", len(stored)-before)
		}
		done(Outcome{})
	}
	const count = 3 * testShards * maxStored
	answers := r.offer(r.connect(1), r.batch(count, 0))
	slices.Sort(stored)
	if answers[taken] != count || len(slices.Compact(stored)) != count {
		t.Fatalf("%d of %d were stored, with the answers %v", len(stored), count, answers)
	}
}

func TestAcknowledgementsAreFewUnlessAStationWaitsForThem(t *testing.T) {
	for name, c := range map[string]struct {
		reports  int
		waitedMs uint32
		refused  bool
		prompt   bool
	}{
		"a usual station": {reports: 2},
		"a busy one":      {reports: plenty, prompt: true},
		"one that lags":   {reports: 2, waitedMs: 500, prompt: true},
		"a refusal":       {reports: 2, refused: true, prompt: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1e9)
			s := r.connect(1)
			r.admit(s, r.batch(1, 0))
			r.Gather()
			if !s.isDue(r.now()) {
				t.Error("the first receipt waits")
			}
			if c.refused {
				r.SetDoor(fitness.Shut)
			}
			s.flush(r.now()+time.Hour, // so that a slow test cannot leave the station idle
				&api.Receipt{}, func(*api.Receipt) error { return nil })
			r.admit(s, r.batch(c.reports, c.waitedMs))
			before := r.gatheredAt // the reports may have come at any time since
			r.Gather()
			if c.prompt && !s.isDue(r.now()) || !c.prompt && s.isDue(before+receiptAfter-1) || !s.isDue(max(r.now(), before+receiptAfter)) {
				t.Errorf("the next receipt is due in %v", time.Duration(s.due.Load())-r.now())
			}
		})
	}
}

func TestALoopOfSeveralFramesIsSlowed(t *testing.T) {
	for _, frames := range []int{2, 8, 16} {
		r := newRig(t, 5000)
		loop := r.batch(1000, 0)
		for i, report := range loop.Reports {
			report.Frame = loop.Reports[i%frames].Frame
		}
		if answers := r.offer(r.connect(1), loop); answers[taken] > frames*tolerated+100 {
			t.Errorf("a loop of %d frames got %v", frames, answers)
		}
	}
}

func TestResendsAtTheAskedPaceAreNoLoop(t *testing.T) {
	var recent recentFrames
	for now := time.Duration(0); now < time.Minute; now += retryAfter[api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE] / 2 {
		for frame := range byte(10) {
			if cost := recent.cost([]byte{frame}, now, 5000); cost != 1 {
				t.Fatalf("after %v a resend costs %v", now, cost)
			}
		}
	}
}

func TestAReportIsDatedByItsWholeWait(t *testing.T) {
	const day = 24 * time.Hour
	for longer, counted := range map[uint32]time.Duration{0: 0, 86_400: day, math.MaxUint32: 365 * day} {
		r := newRig(t, 1e9)
		var heard time.Time
		r.cfg.Store = func(_ int, reports []byte, _ func(Outcome)) { heard = time.UnixMilli(record.Report(reports).UnixMs()) }
		batch := r.batch(1, math.MaxUint32)
		batch.WaitedLongerS = longer
		r.admit(r.connect(1), batch)
		r.Gather()
		if off := r.cfg.Process.Wall().Sub(heard) - math.MaxUint32*time.Millisecond - counted; off.Abs() > time.Hour {
			t.Errorf("with %d s more, its time is off by %v", longer, off)
		}
	}
}
