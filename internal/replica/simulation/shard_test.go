package simulation

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// Reading r is counter r/meters of meter r%meters.
const meters = 32

var format = frame.Default()

func session(meter reading) *frame.Session {
	return &frame.Session{
		Addr: 0x26000000 + frame.DevAddr(meter), NwkSKey: frame.Key{1, byte(meter)}, AppSKey: frame.Key{2, byte(meter)},
		Profile: frame.Strong, Usual: frame.Header{Port: 1},
	}
}

func payload(r reading) []byte {
	return binary.LittleEndian.AppendUint32(make([]byte, format.ReadingLen()-4), uint32(r))
}

func registration() []byte {
	put := &commandpb.Put{}
	for meter := range reading(meters) {
		s := session(meter)
		put.Meters = append(put.Meters, &api.Meter{
			DevEui: 1 + uint64(meter), DevAddr: uint32(s.Addr), NwkSKey: s.NwkSKey[:], AppSKey: s.AppSKey[:],
			Profile: api.Profile_PROFILE_STRONG, Fport: 1,
		})
	}
	return must((&commandpb.Command{Op: &commandpb.Command_Put{Put: put}}).MarshalVT())
}

// feeds is what a shard has put out: its readings, and the ids of the reports with a verdict.
type feeds struct {
	Readings []reading
	Verdicts []uint64
	State    []byte // only in a checkpoint
}

type feedFunc func(record []byte)

func (f feedFunc) Append(record []byte) { f(record) }

// realShard drives package shard as a node does. Repair is left out, so a damaged copy is
// explained by a clean one or given up.
type realShard struct {
	*world
	feeds
	state      *shard.State
	appliedAt  time.Duration
	leader     *leader.Leader
	requests   []func(leader.Answer)
	registered bool
	refused    []byte
	// acked gives the entry of each report that was acknowledged, and is shared by all replicas.
	acked map[uint64]consensus.EntryID
}

func realShards() func(*world) machine {
	acked := map[uint64]consensus.EntryID{}
	return func(w *world) machine {
		s := &realShard{world: w, acked: acked, appliedAt: w.now}
		s.reset()
		return s
	}
}

func (s *realShard) reset() {
	s.state = shard.New(format, feedFunc(s.onReading), feedFunc(func(stored []byte) {
		report, _, err := record.ParseVerdict(stored)
		id := must(report, err).ID()
		s.Verdicts, s.judged[id] = append(s.Verdicts, id), true
		if since, ok := s.owed[id]; ok {
			s.slowestVerdict = max(s.slowestVerdict, s.now-since)
			delete(s.owed, id)
		}
	}))
}

func (s *realShard) onReading(stored []byte) {
	got := must(new(record.Decoder).Reading(0, stored))
	r := reading(got.Fcnt)*meters + reading(got.DevEui-1)
	if !bytes.Equal(got.Payload, payload(r)) {
		s.fail("wrong: reading %d has payload %x", r, got.Payload)
	}
	s.Readings = append(s.Readings, r)
}

func (s *realShard) apply(entry []byte) {
	s.appliedAt = s.now
	if s.leader == nil {
		must(0, s.state.Follow(entry))
		return
	}
	must(0, s.state.Apply(entry, s.leader.Listener()))
	s.leader.Applied()
	s.answer()
}

// await names a request, whose answer goes to then.
func (s *realShard) await(then func(leader.Answer)) leader.RequestID {
	s.requests = append(s.requests, then)
	return leader.RequestID(len(s.requests))
}

func (s *realShard) answer() {
	for _, a := range s.leader.Output().Answers {
		s.requests[a.To-1](a)
	}
}

func (s *realShard) lead(quiet time.Duration) {
	s.leader = leader.New(s.state, min(s.appliedAt, s.now-quiet), s.now, leader.Settings{
		Budget: verify.NewBudget(s.now, 1000), MaxHeld: 1 << 20,
		Noise: func(record.Report, *frame.Layout) bool { return false },
	})
	// Registering again in every term must not reopen a counter.
	s.leader.Execute(s.await(func(leader.Answer) { s.registered = true }), registration())
}

func (s *realShard) follow() {
	s.leader, s.requests, s.registered, s.refused = nil, nil, false, nil
}

func (s *realShard) offer(r reading, ack func()) {
	if !s.registered {
		return
	}
	damaged := s.chance(0.2)
	if damaged && s.chance(0.3) {
		r += 1 << 14 * meters // no clean copy of this will come
	}
	meter := session(r % meters)
	clean, _, err := format.Encode(nil, meter, frame.Uplink{FCnt: uint32(r / meters), Header: meter.Usual, Payload: payload(r)})
	data := must(clean, err)
	if damaged {
		data[s.IntN(len(data))] ^= 1 << s.IntN(8)
		ack = func() {}
	}
	report := &api.Report{Id: s.Uint64(), Frame: data, Crc: api.RadioCRC_RADIO_CRC_ABSENT, DataRate: 7}
	s.leader.Admit(s.now, s.await(func(a leader.Answer) {
		if len(a.Refused) == 0 {
			s.acked[report.Id] = s.applying
			if !s.judged[report.Id] {
				s.owed[report.Id] = s.now
			}
			ack()
		}
	}), record.AppendReport(nil, report, 1, 0))
}

func (s *realShard) pulse(propose func([]byte) bool) {
	if s.refused == nil {
		s.leader.Tick(s.now)
		s.refused = s.leader.Flush(s.now)
	}
	if s.refused != nil && propose(s.refused) {
		s.refused = nil
	}
}

func (s *realShard) delivered() []reading { return s.Readings }

func (s *realShard) resolved(term uint64) bool {
	verdicts := slices.Sorted(slices.Values(s.Verdicts))
	if len(slices.Compact(verdicts)) != len(s.Verdicts) {
		s.fail("a report has two verdicts")
	}
	for report, entry := range s.acked {
		if _, found := slices.BinarySearch(verdicts, report); !found && s.owes(term, entry) {
			return false
		}
	}
	return true
}

func (s *realShard) save() []byte {
	var state, saved bytes.Buffer
	image := s.state.Capture()
	defer image.Release()
	if err := image.Write(&state); err != nil {
		panic(err)
	}
	if err := gob.NewEncoder(&saved).Encode(feeds{s.Readings, s.Verdicts, state.Bytes()}); err != nil {
		panic(err)
	}
	return saved.Bytes()
}

func (s *realShard) load(saved []byte) {
	s.feeds = feeds{}
	if err := gob.NewDecoder(bytes.NewReader(saved)).Decode(&s.feeds); err != nil {
		panic(err)
	}
	s.reset()
	if err := s.state.Read(bytes.NewReader(s.State)); err != nil {
		panic(err)
	}
}
