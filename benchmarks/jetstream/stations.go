package main

import (
	"bytes"
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
	"github.com/nats-io/nats.go"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/pki"
)

// stations is the play.Sink that publishes to the brokers. It batches as
// client.Station does: a message leaves one linger after its first report.
type stations struct {
	linger  time.Duration
	byIndex map[uint32]*station

	reports, acked, messages atomic.Int64
}

type station struct {
	all            *stations
	conn           *nats.Conn
	subject, inbox string
	timer          *time.Timer

	mu       sync.Mutex
	lastID   uint64
	batch    []byte      // an encoded api.ReportBatch
	due      []time.Time // of its reports
	sent     uint64
	inFlight map[string][]time.Time // by reply subject
	waits    *hdr.Histogram
}

func newStations(linger time.Duration) *stations {
	return &stations{linger: linger, byIndex: map[uint32]*station{}}
}

func newWaits() *hdr.Histogram { return hdr.New(1, time.Hour.Microseconds(), 2) }

func (s *stations) connect(b *brokers, index uint32, server, stream int) error {
	conn, err := b.connect(pki.StationIdentity(play.StationEUI(index)), server)
	if err != nil {
		return err
	}
	st := &station{
		all: s, conn: conn, subject: streamName(stream), inbox: "a." + strconv.Itoa(int(index)) + ".",
		lastID: 1 << 34, inFlight: map[string][]time.Time{}, waits: newWaits(),
	}
	st.timer = time.AfterFunc(time.Hour, st.send)
	s.byIndex[index] = st
	if _, err := conn.Subscribe(st.inbox+"*", st.answered); err != nil {
		return err
	}
	return conn.Flush()
}

// Sent implements play.Sink. Nothing is audited.
func (*stations) Sent(audit.Transmission) audit.Origin { return audit.Noise }

// Offer implements play.Sink.
func (s *stations) Offer(index uint32, r *api.Report, _ audit.Origin, due time.Time) {
	s.reports.Add(1)
	st := s.byIndex[index]
	st.mu.Lock()
	defer st.mu.Unlock()
	st.lastID++
	r.Id = st.lastID
	one, _ := (&api.ReportBatch{Reports: []*api.Report{r}}).MarshalVT() // it cannot fail
	st.batch, st.due = append(st.batch, one...), append(st.due, due)
	if len(st.due) == 1 {
		st.timer.Reset(s.linger)
	}
}

func (st *station) send() {
	st.mu.Lock()
	st.sent++
	reply, batch := st.inbox+strconv.FormatUint(st.sent, 36), st.batch
	st.inFlight[reply], st.batch, st.due = st.due, nil, nil
	st.mu.Unlock()
	st.all.messages.Add(1)
	_ = st.conn.PublishRequest(st.subject, reply, batch) // its reports then go unacknowledged
}

func (st *station) answered(m *nats.Msg) {
	if len(m.Data) == 0 || bytes.Contains(m.Data, []byte(`"error"`)) {
		return
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, due := range st.inFlight[m.Subject] {
		_ = st.waits.RecordValue(time.Since(due).Microseconds()) // no run lasts an hour
	}
	st.all.acked.Add(int64(len(st.inFlight[m.Subject])))
	delete(st.inFlight, m.Subject)
}

// drain waits until all is acknowledged, or nothing has been for 10 s.
func (s *stations) drain(ctx context.Context) {
	last, changed := int64(0), time.Now()
	for ctx.Err() == nil && last < s.reports.Load() && time.Since(changed) < 10*time.Second {
		time.Sleep(20 * time.Millisecond)
		if acked := s.acked.Load(); acked != last {
			last, changed = acked, time.Now()
		}
	}
}

func (s *stations) result() result {
	waits := newWaits()
	for _, st := range s.byIndex {
		st.mu.Lock()
		waits.Merge(st.waits)
		st.mu.Unlock()
	}
	return result{
		Reports: s.reports.Load(), Acked: s.acked.Load(), Messages: s.messages.Load(),
		AckP50Ms: float64(waits.ValueAtQuantile(50)) / 1000, AckP99Ms: float64(waits.ValueAtQuantile(99)) / 1000,
	}
}

func (s *stations) close() {
	for _, st := range s.byIndex {
		st.conn.Close()
	}
}
