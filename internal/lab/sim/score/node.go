package score

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// observer hears what a node does.
type observer interface {
	delivered(id sim.ReadingID, payload, phy []byte, late bool)
	worked(report uint64, took time.Duration)
	proposed(report uint64, c *peerpb.Candidates)
}

// node connects shards to a search, as a server does. It leads them all, its entries
// commit at once, and its clock stands still while it works.
type node struct {
	observer
	meters   *meters
	history  *fleetModels
	shards   []*replica
	pool     *search.Pool
	worker   *search.Worker
	arrivals *arrivals.Table
	searches bool

	now, idleAt time.Duration
	requests    []func() // from the search to the leaders
	late        bool     // the last search was not a Quick one
	earlier     bool     // what is delivered now came before the log
}

type replica struct {
	number int
	state  *shard.State
	leader *leader.Alone
}

const (
	self  = 1
	pulse = 20 * time.Millisecond
)

// newNode has room for a number of reports, and earns its risk budget at pace readings a second.
func newNode(ms *meters, pace float64, reports int, o observer) *node {
	const shards, poolEach, recentEach = 48, 1000, 100 // bytes for each report
	n, arrivals := &node{observer: o, meters: ms, history: newHistory(ms)}, arrivals.New()
	n.arrivals = arrivals
	n.pool = search.New(search.Config{
		Format: ms.fleet.Format, Lengths: func() frame.Lengths { return ms.lengths }, Shards: shardmap.Even(shards).Fixed, Node: self, Workers: 1, MaxBytes: min(10e6+poolEach*reports, 1e9), Arrivals: arrivals,
		Try: n.sendCandidates, Resolve: n.sendResolution, Seek: n.seek, Refer: n.sendReferral,
		Now:      func() time.Duration { return n.now },
		Searched: func(effort string, _ time.Duration) { n.late = effort != "quick" },
		Gatherer: func(uint64) uint32 { return self },
		Predicts: func() bool { return n.history.predicts },
		Level:    func() admit.Level { return admit.Calm }, Wake: func() {}, Dropped: func() {},
	})
	n.pool.SetHints(repair.Hints{AddrMask: sim.AddrPrefixMask, AddrBits: sim.AddrPrefix})
	n.worker = n.pool.NewWorker()
	for i := 0; i < len(ms.lengths) && !ms.fleet.Profile.IsStandard(); i++ { // until their tables are built, nothing counts as noise
		repair.NewSolver(frame.FormatOf(ms.lengths[i]))
	}
	noise := n.pool.NoiseTest()
	for number := range shards {
		state := shard.New(ms.fleet.Format, feedFunc(n.read), feedFunc(func([]byte) {}))
		derived.Of(state).SetLearner(n.history)
		derived.Of(state).Arrivals = arrivals
		leader := leader.NewAlone(state, 0, 0, leader.Settings{
			Budget: verify.NewBudget(0, pace/shards), MaxHeld: 1 << 16, RecentBytes: min(recentEach*reports, 96<<20) / shards * 2, Noise: noise, Pace: n.pool.Pace, LookUp: n.pool.LookUps(number), Earshot: n.pool.Earshot(), Models: n.history.models, FleetKey: ms.fleet.Key(),
		})
		leader.Raise(levels.Newest)
		n.shards = append(n.shards, &replica{number, state, leader})
	}
	n.register(ms.listed)
	n.history.fit(n.shards)
	return n
}

type feedFunc func(record []byte)

func (f feedFunc) Append(record []byte) { f(record) }

func (n *node) read(stored []byte) {
	if n.earlier {
		return
	}
	reading := must(new(record.Decoder).Reading(0, stored))
	meter, _ := n.meters.fleet.Meter(frame.EUI64(reading.DevEui))
	id := sim.ReadingID{Meter: meter, FCnt: reading.Fcnt}
	n.meters.note(id, reading.Payload)
	n.delivered(id, reading.Payload, reading.PhyPayload, n.late)
}

// must is for reading what this process has just written.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (n *node) shardAt(addr frame.NwkAddr) *replica {
	return n.shards[record.OfAddr(addr, len(n.shards))]
}

// commit returns the leader's answers.
func (n *node) commit(s *replica) []leader.Answer {
	out := must(s.leader.Run(n.now))
	for _, request := range out.Searches {
		if n.searches {
			n.pool.Add(&search.Copy{Shard: s.number, Number: request.Number, Report: request.Report, Origin: self, Request: request})
			n.idleAt = n.now + timing.Hold
		}
	}
	if s.leader.InLobby() > 0 {
		n.idleAt = max(n.idleAt, n.now+2*pulse)
	}
	return out.Answers
}

// register stores meters, and delivers their earlier readings in turns.
func (n *node) register(ms []meter) {
	fleet, turns := n.meters.fleet, 0
	for _, m := range ms {
		s, put := n.shardAt(fleet.Addr(m.index).NwkAddr()), &commandpb.Put{Meters: []*api.Meter{fleet.Register(new(api.Meter), m.index, m.Sender, m.next)}}
		s.leader.Execute(leader.Nobody, commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Put{Put: put}}))
		n.commit(s)
		turns = max(turns, len(m.Earlier))
	}
	n.earlier = true
	for turn := range turns {
		for _, m := range ms {
			if turn < len(m.Earlier) {
				r := &api.Report{Frame: fleet.AppendFrame(nil, m.EarlierLine(m.index, m.Earlier[turn])), Crc: sim.Copy{}.RadioCRC(fleet.Profile), DataRate: 7}
				n.admit(fleet.AddCRC(r, sim.Copy{}, r.Frame), stationEUI(m.Earlier[turn].Station))
			}
		}
	}
	n.earlier = false
}

// stationEUI is 0 for a station that the log does not name.
func stationEUI(index *uint32) uint64 {
	if index == nil {
		return 0
	}
	return 1 + uint64(*index)
}

// visit must come before a leader looks at an address.
func (n *node) visit(addr frame.NwkAddr) { n.register(n.meters.visit(addr, n.history.predicts)) }

func (n *node) stored(r *api.Report, station uint64) (record.Report, *replica) {
	kind := record.KindOf(n.meters.fleet.Format, n.meters.lengths, r)
	return kind.AppendReport(nil, r, station, n.now.Milliseconds()), n.shards[codec.Spread(kind.Key(r), len(n.shards))]
}

func (n *node) admit(r *api.Report, station uint64) {
	stored, s := n.stored(r, station)
	s.leader.Admit(n.now, leader.Nobody, stored)
	if began := time.Now(); !n.earlier { // the leader rebuilds the easy frames itself
		s.leader.Tick(n.now)
		n.worked(r.Id, time.Since(began))
	}
	n.commit(s)
	if n.history.due() && (!n.earlier || !n.meters.fitOnce) {
		n.history.fit(n.shards)
	}
}

// offer takes one report of the log.
func (n *node) offer(r *api.Report, station uint64) {
	layout := n.meters.layoutOf(r.Frame)
	if r.Crc != api.RadioCRC_RADIO_CRC_ABSENT {
		layout = n.meters.fleet.Format.Layout(frame.Plain)
	}
	n.visit(layout.NwkAddr(r.Frame))
	n.late = false
	n.admit(r, station)
	n.work()
}

// waitUntil lets time pass, in pulses for as long as a search may be waiting.
func (n *node) waitUntil(t time.Duration) {
	for next := n.now.Truncate(pulse) + pulse; next <= min(t, n.idleAt); next += pulse {
		n.now = next
		for _, s := range n.shards {
			if s.leader.InLobby() > 0 {
				n.commit(s)
			}
		}
		n.work()
	}
	n.now = t
}

// work searches until nothing more is due.
func (n *node) work() {
	for more := n.searches; more; {
		began := time.Now()
		more = n.worker.Step()
		if more {
			n.worked(n.worker.Last().ID(), time.Since(began))
		}
		more = more || len(n.requests) > 0
		for len(n.requests) > 0 { // one may add another
			serve := n.requests[0]
			n.requests = n.requests[1:]
			serve()
		}
	}
}

func (n *node) sendCandidates(number int, candidates *peerpb.Candidates, found func(finding []byte)) {
	encoded := commandpb.Encode(candidates)
	n.requests = append(n.requests, func() {
		request := new(peerpb.Candidates)
		must(0, request.UnmarshalVT(encoded))
		if finding := n.try(n.shards[number], request); finding != nil {
			found(finding)
		}
	})
}

func (n *node) try(s *replica, request *peerpb.Candidates) (finding []byte) {
	first := record.Report(request.Reports)
	for _, c := range request.Candidates {
		n.visit(first.Layout(n.meters.fleet.Format).NwkAddr(c.Frame))
	}
	n.proposed(first.ID(), request)
	began := time.Now()
	s.leader.Try(n.now, 1, request)
	n.worked(first.ID(), time.Since(began))
	for _, a := range n.commit(s) {
		finding = a.Finding
	}
	return finding
}

// propose tries a rival's candidates for a report, until one holds.
func (n *node) propose(r *api.Report, station uint64, candidates []repair.Candidate) {
	stored, _ := n.stored(r, station)
	n.late = true
	for _, c := range candidates {
		s := n.shardAt(stored.Layout(n.meters.fleet.Format).NwkAddr(c.Frame))
		if n.try(s, &peerpb.Candidates{Reports: stored, Candidates: []*peerpb.Candidate{{Frame: c.Frame, Likely: c.Likely}}}) != nil {
			return
		}
	}
}

func (n *node) sendResolution(number int, resolution *peerpb.Resolution) {
	n.requests = append(n.requests, func() {
		finding := must(record.ParseFinding(resolution.Finding))
		for _, copyNumber := range resolution.Held {
			n.shards[number].leader.Resolve(copyNumber, &finding, nil)
		}
	})
}

func (n *node) seek(stray *peerpb.Stray) (referred bool) {
	for _, addr := range search.Addresses(n.history.index, n.meters.lengths, n.arrivals.Styles(), stray.Report, stray.Near) {
		stray.Sender = uint32(addr)
		n.sendReferral(stray)
		referred = true
	}
	return referred
}

func (n *node) sendReferral(stray *peerpb.Stray) {
	addr, c := frame.NwkAddr(stray.Sender), &search.Copy{Shard: int(stray.Shard), Number: stray.Held, Report: stray.Report, Origin: self}
	referral := &peerpb.Stray{Sender: stray.Sender, Neighbours: stray.Neighbours}
	n.requests = append(n.requests, func() {
		n.visit(addr)
		for _, neighbour := range referral.Neighbours {
			n.visit(frame.NwkAddr(neighbour))
		}
		s, began := n.shardAt(addr), time.Now()
		addr, found := s.leader.Referred(referral, c.Report)
		if !found {
			n.worked(c.Report.ID(), time.Since(began))
			return
		}
		finding, senders := s.leader.Consider(addr, c.Report)
		mended := len(senders) > 0 && c.Number < held.Again && s.leader.Mend(n.now, leader.Nobody, c.Report, record.Age{}, senders)
		if n.worked(c.Report.ID(), time.Since(began)); mended {
			n.commit(s)
			finding, _ = s.leader.Consider(addr, c.Report)
		}
		if finding != nil {
			n.shards[c.Shard].leader.Resolve(c.Number, finding, c.Report.Frame())
		} else if len(senders) > 0 {
			c.Referred = senders
			n.pool.Add(c)
		}
	})
}
