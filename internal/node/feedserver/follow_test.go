package feedserver

import (
	"cmp"
	"context"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

func TestATrimMovesOnlyAReaderThatHasBeenSentNothing(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	records := feed.New(t.TempDir(), feed.Options{})
	defer records.Close()
	for range 200 { // a block each, so over a segment
		records.Append(make([]byte, feed.MaxRecord))
	}
	records.Publish()
	image := records.Capture()
	must(image.Save(io.Discard))
	must(image.Saved())
	s := New(Config{Shards: evenShards(1), Replica: func(uint32) (*Replica, error) {
		return &Replica{Readings: records.Numbered(), InTouch: func() bool { return true }, Replaced: func() bool { return false }}, nil
	}})
	fromOldest := func() *follower {
		f, err := s.newFollower(0, false)
		must(err)
		must(f.seekOldest())
		f.stations = newEUISet([]uint64{1}) // so that a batch takes many blocks
		return f
	}
	var sent batchesSent
	send := func(f *follower) error {
		_, err := f.sendBatch(s.share(&sent), math.MaxUint64, true)
		return err
	}
	begun, waiting, filling := fromOldest(), fromOldest(), fromOldest()
	must(send(begun))
	filling.InTouch = func() bool { // it is asked after each block
		must(records.Trim(feed.Retention{Needed: math.MaxUint64}))
		return true
	}
	must(send(filling))
	must(send(waiting))
	oldest, err := records.Oldest()
	must(err)
	if !slices.Equal(sent.from, []uint64{0, oldest, oldest}) || oldest == 0 {
		t.Errorf("the batches began at %v, and the oldest is %d", sent.from, oldest)
	}
	if err := send(begun); status.Code(err) != codes.OutOfRange {
		t.Errorf("a reader that was overtaken got %v", err)
	}
	begun.Incomplete = func() bool { return true }
	for _, err := range []error{send(begun), begun.seekOldest()} {
		if status.Code(err) != codes.Unavailable {
			t.Errorf("a replica that has lost its oldest readings gave %v", err)
		}
	}
}

// batchesSent keeps where each batch begins, and the feed's end that it gives.
type batchesSent struct {
	grpc.ServerStream
	from, ends []uint64
}

func (s *batchesSent) SendMsg(m any) error {
	b := m.(*batch)
	s.from, s.ends = append(s.from, b.from), append(s.ends, b.rest.(*api.ReadingBatch).EndOffset)
	return nil
}

func TestABatchNeverGivesAShortEnd(t *testing.T) {
	records, replaced := feed.New(t.TempDir(), feed.Options{}), false
	defer records.Close()
	s := New(Config{Shards: evenShards(1), Replica: func(uint32) (*Replica, error) {
		return &Replica{Readings: records.Numbered(), InTouch: func() bool { return true }, Replaced: func() bool { return replaced }}, nil
	}})
	f, err := s.newFollower(0, false)
	if err != nil {
		t.Fatal(err)
	}
	var sent batchesSent
	out := s.share(&sent)
	f.offset = 7 // read from a replica that is a moment ahead of this one
	if _, err := f.sendBatch(out, math.MaxUint64, true); err != nil || sent.ends[0] != 7 {
		t.Errorf("a replica that is behind the cursor gave ends %v, and %v", sent.ends, err)
	}
	replaced = true
	if _, err := f.sendBatch(out, math.MaxUint64, true); status.Code(err) != codes.Unavailable || len(sent.ends) > 1 {
		t.Errorf("an emptied replica gave ends %v, and %v", sent.ends, err)
	}
}

// starvedStream makes each send wait, as for a core.
type starvedStream struct {
	grpc.ServerStream
	process *virtual.Process
}

func (s starvedStream) SendMsg(any) error {
	loop.Sleep(context.Background(), s.process, 100*time.Millisecond)
	return nil
}

func TestAStreamKeepsUpThoughEachSendWaits(t *testing.T) {
	world, caughtUp := virtual.NewWorld(1), false
	process := world.NewProcess()
	records := feed.New(t.TempDir(), feed.Options{})
	defer records.Close()
	verdict := new(record.Finding{Reason: api.Reason_REASON_NOISE}).Append(record.AppendReport(nil, &api.Report{Frame: make([]byte, 55)}, 1, 0))
	for range 10_000 { // a second of a busy shard
		records.Append(verdict)
	}
	records.Publish()
	s := New(Config{Process: process, Shards: evenShards(1), Replica: func(uint32) (*Replica, error) {
		return &Replica{Verdicts: records.Numbered(), InTouch: func() bool { return true }, Replaced: func() bool { return false }}, nil
	}})
	process.Go(func() {
		f, err := s.newFollower(0, true)
		for out := s.share(starvedStream{process: process}); err == nil && f.offset < records.End(); {
			_, err = f.sendBatch(out, math.MaxUint64, false)
		}
		if err != nil {
			t.Error(err)
		}
		caughtUp = true
	})
	if !world.Run(time.Second, func() bool { return caughtUp }) {
		t.Error("the stream fell behind")
	}
}

func TestStreamsThatAreFarBehindTakeTurns(t *testing.T) {
	const cores, streams = 2, 20
	world := virtual.NewWorld(1)
	process := world.NewProcess()
	records := feed.New(t.TempDir(), feed.Options{})
	defer records.Close()
	verdict := new(record.Finding{Reason: api.Reason_REASON_NOISE}).Append(record.AppendReport(nil, &api.Report{Frame: make([]byte, 55)}, 1, 0))
	for range 2 * farBehind {
		records.Append(verdict)
	}
	records.Publish()
	var reading, most, done int
	slowly := func() bool { // a stream asks this after each read
		reading++
		most = max(most, reading)
		loop.Sleep(context.Background(), process, time.Millisecond)
		reading--
		return true
	}
	s := New(Config{Process: process, Cores: cores, Shards: evenShards(1), Replica: func(uint32) (*Replica, error) {
		return &Replica{Verdicts: records.Numbered(), InTouch: slowly, Replaced: func() bool { return false }}, nil
	}})
	readAtOnce := func(offset uint64) int {
		most, done = 0, 0
		for range streams {
			process.Go(func() {
				f, _ := s.newFollower(0, true)
				f.offset = offset
				if _, err := f.fillInTurn(context.Background(), new(batch), batchBytes, math.MaxUint64); err != nil {
					t.Error(err)
				}
				done++
			})
		}
		if !world.Run(time.Minute, func() bool { return done == streams }) {
			t.Fatal("a stream never had its turn")
		}
		return most
	}
	if got := readAtOnce(0); got != cores {
		t.Errorf("%d streams caught up at once on %d cores", got, cores)
	}
	if got := readAtOnce(records.End() - 1); got != streams {
		t.Errorf("only %d of %d streams that keep up read at once", got, streams)
	}
}

func evenShards(n int) func() fanout.Shards {
	return func() fanout.Shards { return fanout.Shards{Map: shardmap.Even(n)} }
}

// serving returns a server with one shard of ten readings, whose leader has twelve.
func serving(t *testing.T, erasures *erased.List) *Server {
	records := feed.New(t.TempDir(), feed.Options{})
	t.Cleanup(func() { records.Close() })
	for range 10 {
		records.Append(record.ErasedReading)
	}
	records.Publish()
	shards := fanout.Shards{Map: shardmap.Even(1), Execute: func(context.Context, int, *commandpb.Command) (*commandpb.Result, error) {
		return &commandpb.Result{End: 12}, nil
	}}
	return New(Config{Shards: func() fanout.Shards { return shards }, Replica: func(uint32) (*Replica, error) {
		return &Replica{Readings: records.Numbered(), InTouch: func() bool { return true }, Replaced: func() bool { return false },
			Erased: func() *erased.List { return erasures }}, nil
	}})
}

// firstBatch is a stream that ends with its first batch.
type firstBatch struct{ batchesSent }

func (*firstBatch) Context() context.Context { return context.Background() }

func (s *firstBatch) SendMsg(m any) error { return cmp.Or(s.batchesSent.SendMsg(m), io.EOF) }

func TestAReplicaThatIsBehindGivesTheLeadersEnd(t *testing.T) {
	var sent firstBatch
	err := serving(t, new(erased.List)).read(&api.ReadRequest{ShardsFromOldest: []uint32{0}, FollowsSplits: true, LeadersEnd: true}, &sent, false)
	if !slices.Equal(sent.ends, []uint64{12}) {
		t.Errorf("it gave the ends %v, and %v", sent.ends, err)
	}
}

func TestRecordsBelowAForgottenErasureAreNotCalledErased(t *testing.T) {
	s := serving(t, &erased.List{Floors: erased.Ends{Readings: 4}})
	var sent firstBatch
	if err := s.read(&api.ReadRequest{Cursors: []*api.Cursor{{Offset: 3}}, FollowsSplits: true}, &sent, false); status.Code(err) != codes.OutOfRange {
		t.Errorf("a cursor below the floor gave %v", err)
	}
	if err := s.read(&api.ReadRequest{ShardsFromOldest: []uint32{0}, FollowsSplits: true}, &sent, false); !slices.Equal(sent.from, []uint64{4}) {
		t.Errorf("the batches began at %v: %v", sent.from, err)
	}
}

func TestAReaderFromBeforeErasuresIsStoppedByOne(t *testing.T) {
	s := serving(t, new(erased.List).With([]uint64{7}, nil, erased.Ends{Readings: 10}, 0, record.NoEpoch))
	var sent firstBatch
	if err := s.read(&api.ReadRequest{ShardsFromOldest: []uint32{0}}, &sent, false); status.Code(err) != codes.FailedPrecondition || len(sent.from) > 0 {
		t.Errorf("it was sent %d batches, and %v", len(sent.from), err)
	}
}

func TestAReaderFromBeforeErasuresIsNotStoppedByAHandover(t *testing.T) {
	s := serving(t, new(erased.List).Epochs().Beginning(record.FirstEpoch+2, erased.Ends{Readings: 10}, 0))
	var sent firstBatch
	if err := s.read(&api.ReadRequest{ShardsFromOldest: []uint32{0}}, &sent, false); len(sent.from) == 0 {
		t.Errorf("it was sent nothing but %v", err)
	}
}

func TestAReaderGetsTheSoundRecordsBeforeOneThatFails(t *testing.T) {
	records := feed.New(t.TempDir(), feed.Options{})
	defer records.Close()
	for range 100_000 { // several blocks
		records.Append(record.ErasedReading)
	}
	records.Publish()
	asked := 0
	s := New(Config{Shards: evenShards(1), Replica: func(uint32) (*Replica, error) {
		return &Replica{Readings: records.Numbered(), InTouch: func() bool { return true }, Replaced: func() bool {
			asked++
			return asked == 2 // it is asked after each block
		}}, nil
	}})
	f, _ := s.newFollower(0, false)
	first, _ := f.reader.Read(0)
	f.offset = first.End - 1
	var sent batchesSent
	if _, err := f.sendBatch(s.share(&sent), math.MaxUint64, false); err != nil || f.offset != first.End || asked != 3 {
		t.Errorf("it got to %d, and not %d, in %d looks: %v", f.offset, first.End, asked, err)
	}
}

func (*batchesSent) Context() context.Context { return context.Background() }

func (starvedStream) Context() context.Context { return context.Background() }

// replayed keeps the offsets of the readings that are sent, and the last cursor.
type replayed struct {
	batchesSent
	offsets []uint64
	next    uint64
}

func (s *replayed) SendMsg(m any) error {
	var b api.ReadingBatch
	err := b.UnmarshalVT(m.(*batch).records)
	for _, r := range b.Readings {
		s.offsets = append(s.offsets, r.Offset)
	}
	s.next = m.(*batch).rest.(*api.ReadingBatch).NextOffset
	return err
}

func TestACheckForErasureIsSentOnlyTheErasedReadings(t *testing.T) {
	const end = 100_000 // more than one batch passes over
	records, unerased := feed.New(t.TempDir(), feed.Options{}), make([]byte, 40)
	defer records.Close()
	for offset := range end {
		if offset == 3 || offset == 70_000 {
			records.Append(record.ErasedReading)
		} else {
			records.Append(unerased)
		}
	}
	records.Publish()
	s := New(Config{Shards: evenShards(1), Replica: func(uint32) (*Replica, error) {
		return &Replica{Readings: records.Numbered(), InTouch: func() bool { return true }, Replaced: func() bool { return false }}, nil
	}})
	for from, want := range map[uint64][]uint64{0: {3, 70_000}, 4: {70_000}, 70_001: nil} {
		var sent replayed
		err := s.Replay(&api.ReplayRequest{Span: &api.Span{From: from, To: end}, OnlyErased: true}, &grpc.GenericServerStream[api.ReplayRequest, api.ReadingBatch]{ServerStream: &sent})
		if err != nil || !slices.Equal(sent.offsets, want) || sent.next != end {
			t.Errorf("from %d on, it was sent %d readings, and the cursor %d: %v", from, len(sent.offsets), sent.next, err)
		}
	}
}
