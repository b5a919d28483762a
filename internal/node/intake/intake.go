// Package intake takes reports from stations: it admits or refuses each, sorts
// them by shard, and returns the receipts.
//
// Work moves on a pulse rather than report by report. A station offers only a
// few reports at a time, so gathering what all of them sent in the last few
// milliseconds is what makes a log write and a message between nodes cheap.
package intake

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/prefetch"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
)

// maxStored reports, about 1 MB at most, go to a shard in one message.
const maxStored = 4096

// Outcome is a shard's answer to some reports.
type Outcome struct {
	All  api.RefusalReason // if set, none was taken
	Some []leader.Refused
	// Moved says that the shard has been split, and the reports must go to its children.
	Moved bool
}

// Config connects an Intake to its node.
type Config struct {
	// Process defaults to the real one.
	Process loop.Process
	// TimeOfDay dates the reports. It defaults to the Process's.
	TimeOfDay func() time.Time
	Format    *frame.Format
	Shards    func() *shardmap.Map
	Cores     int
	// StationRate is the reports a second that one station may offer live, and
	// again as backlog.
	StationRate int
	// Store sends reports and their record.Dating to their shard, and calls done exactly once.
	Store func(shard int, reports []byte, done func(Outcome))
	// Leader, if set, returns the node that leads a shard, or 0.
	Leader func(shard int) uint32
	// Servers returns the addresses that stations may move to, and SameZone those of them that may fail with this node.
	Servers, SameZone func() []string
	// AddSignals, if set, fills in the overload controller's signals of the search and the CPU.
	AddSignals func(*admit.Signals)
	// NextPulse, if set, is what receipts tell of the pulse: see pulse.Pulse.Next.
	NextPulse func() (in, period time.Duration)
	// LateAnswers, if set, gets a station's api.ReportBatch.LateAnswers, and must copy them.
	LateAnswers func(station uint64, addresses []uint32)
	// Forwarding, if set, is what receipts tell of the forwarders to a network server.
	Forwarding func() api.Forwarding
	// Acked and Refused feed the metrics.
	Acked   func(wait time.Duration)
	Refused func(reason api.RefusalReason, reports int)
}

// Intake serves one node's stations. It is safe for concurrent use.
type Intake struct {
	cfg      Config
	outboxes [topology.MaxGroups]outbox
	pollers  pollers
	answered chan struct{}
	pauses   loop.Pauses
	// These three belong to Gather.
	lines      admit.Lines
	gatheredAt time.Duration
	pausesThen int
	rouse      atomic.Pointer[func()]

	gauge          admit.Gauge
	replay         admit.Replay // GiveTurns' own
	turnsAsked     atomic.Bool
	awaited        []int        // the shards that stations wait for; scratch for Gather
	roundTrip      atomic.Int64 // a time.Duration
	acked, refused atomic.Uint64
	crcsDropped    atomic.Uint64
	door           atomic.Uint32 // a fitness.Door
	closedLots     atomic.Uint32
	lengths        atomic.Pointer[lengths]
	active         atomic.Int32 // streams
	lost           []uint32     // SetLost's own
	barred         atomic.Pointer[[]*api.Revocation]
	recall         atomic.Pointer[recall]

	mu       sync.Mutex
	stations map[uint64]*station
	streams  atomic.Pointer[[]*stream] // never changed in place
}

// New returns an intake whose door is Shut.
func New(cfg Config) *Intake {
	cfg.Process = cmp.Or(cfg.Process, loop.System)
	if cfg.TimeOfDay == nil {
		cfg.TimeOfDay = cfg.Process.Wall
	}
	in := &Intake{cfg: cfg, stations: map[uint64]*station{}}
	in.answered = make(chan struct{}, 1)
	in.streams.Store(&[]*stream{})
	in.lengths.Store(new(lengths))
	in.recall.Store(new(recall))
	in.barred.Store(new([]*api.Revocation))
	in.gauge.Update(admit.Signals{})
	return in
}

func (in *Intake) now() time.Duration { return in.cfg.Process.Now() }

// SetDoor opens or closes the node to stations.
func (in *Intake) SetDoor(door fitness.Door) {
	in.door.Swap(uint32(door))
	if door != fitness.Open {
		for _, s := range *in.streams.Load() {
			s.askToMove()
		}
	}
}

// Door returns what SetDoor was last given.
func (in *Intake) Door() fitness.Door { return fitness.Door(in.door.Load()) }

// SetBarred tells every station, if the list of barred nodes has grown.
func (in *Intake) SetBarred(barred []*api.Revocation) {
	if len(barred) <= len(*in.barred.Swap(&barred)) {
		return
	}
	for _, s := range *in.streams.Load() {
		s.tellBarred(barred)
	}
}

// Move asks up to n streams to go to another node, the newest first.
func (in *Intake) Move(n int) {
	for _, s := range slices.Backward(*in.streams.Load()) {
		if n > 0 && !s.standby.Load() && s.askToMove() {
			n--
		}
	}
}

// Streams returns the number of open streams, but for those on standby.
func (in *Intake) Streams() int { return int(in.active.Load()) }

// Counts returns the reports acknowledged and refused so far.
func (in *Intake) Counts() (acked, refused uint64) { return in.acked.Load(), in.refused.Load() }

// Gather reads the polled stations, and sends all the reports that have come
// since the last call to their shards. It returns their number.
func (in *Intake) Gather() (count int) {
	in.pollers.read()
	store := in.cfg.Store
	if in.wokeUp() {
		store = refuseAll
	}
	now := in.now()
	since := cmp.Or(in.gatheredAt, now)
	in.gatheredAt = now
	var open atomic.Int32 // this call's messages that have no answer, and one for the call
	open.Add(1)
	settle := func() {
		if open.Add(-1) == 0 {
			loop.Signal(in.answered)
		}
	}
	defer settle()
	shards, decision, inFlight, heldBack := in.cfg.Shards(), in.Decision(), 0, 0
	in.awaited, in.lines = in.awaited[:0], admit.Lines{Sent: in.lines.Sent}
	for _, number := range shards.All() {
		box := &in.outboxes[number]
		box.mu.Lock()
		box.topUp(now, &decision, &in.lines)
		reports, senders, zeroMs := box.reports, box.senders, box.zeroMs
		inFlight += box.inFlight
		if in.cfg.Leader != nil {
			box.credit.LedBy(in.cfg.Leader(number))
		}
		box.credit.Pulse(now, box.wait(now), &decision, len(shards.Live()))
		if box.waiting.reports > 0 {
			in.awaited = append(in.awaited, number)
			if box.waiting.live(now) && box.credit.Stores() {
				heldBack += box.waiting.reports
			}
		}
		for range slices.Chunk(senders, maxStored) {
			box.sentAt = append(box.sentAt, now)
		}
		if len(senders) > 0 {
			box.reports, box.senders, box.lastBytes, box.lastCount = nil, nil, len(reports), len(senders)
		}
		box.mu.Unlock()
		count += len(senders)
		for some := range slices.Chunk(senders, maxStored) {
			size := len(reports)
			if len(senders) > maxStored {
				size = sizeOfFirst(reports, len(some))
			}
			open.Add(1)
			sent := reports[:size]
			if size < len(reports) {
				sent = slices.Clip(sent)
			}
			store(number, record.Dating{UnixMs: zeroMs + now.Milliseconds(), At: now}.Append(sent), func(o Outcome) {
				box.mu.Lock()
				box.answered(now, len(some), o)
				for i := 0; o.All != taken && i < len(some); i++ {
					box.refuse(in.now(), number, some[i], o.All)
				}
				box.mu.Unlock()
				if o.Moved {
					in.sortAgain(sent, some, zeroMs)
				} else if o.All == taken {
					in.answer(some, o.Some, since, now)
				}
				settle()
			})
			reports = reports[size:]
		}
	}
	in.lines.Wait /= time.Duration(len(shards.Live()))
	in.control(now, inFlight, inFlight-count+heldBack)
	in.inviteBack(now, in.awaited, inFlight, &decision)
	return count
}

// sortAgain queues the reports that a shard was sent before it split. They have been admitted, so no limit applies.
func (in *Intake) sortAgain(reports []byte, senders []sender, zeroMs int64) {
	shards := in.cfg.Shards()
	for r := range record.Reports(reports) {
		box := &in.outboxes[shards.OfKey(senders[0].key)]
		box.mu.Lock()
		box.add(senders[0], zeroMs)
		box.reports, senders = append(box.reports, r...), senders[1:]
		box.mu.Unlock()
	}
	in.arrived()
}

// Answered signals that shards have answered all that one Gather sent them.
func (in *Intake) Answered() chan struct{} { return in.answered }

// Rouse has wake called once, when there is something for Gather.
func (in *Intake) Rouse(wake func()) {
	in.rouse.Store(&wake)
	in.pollers.watch(in.arrived)
}

func (in *Intake) arrived() {
	if in.rouse.Load() == nil {
		return
	}
	if wake := in.rouse.Swap(nil); wake != nil {
		(*wake)()
	}
}

func sizeOfFirst(reports []byte, count int) (size int) {
	for r := range record.Reports(reports) {
		count--
		if count < 0 {
			break
		}
		size += len(r)
	}
	return size
}

// Answer sends the receipts that are due. It and Gather take turns on one goroutine.
func (in *Intake) Answer() {
	now := in.now()
	for _, s := range *in.streams.Load() {
		if s.wake != nil && s.isDue(now) {
			loop.Signal(s.wake)
		}
	}
	in.pollers.write()
}

// fetchAhead reports take about as long to answer as a cache miss does.
const fetchAhead = 6

// answer is for reports that came in one pulse, from since until they were sent.
func (in *Intake) answer(senders []sender, refused []leader.Refused, since, sent time.Duration) {
	now, acked := in.now(), uint64(0)
	slices.SortFunc(refused, func(a, b leader.Refused) int { return a.Index - b.Index })
	for i := 0; i < len(senders); {
		// In a large cluster each report is of another stream, which has left this core's cache.
		prefetch.Of(senders[min(i+fetchAhead, len(senders)-1)].stream).Fetch()
		from, reason, end := senders[i], taken, len(senders)
		if len(refused) > 0 && refused[0].Index == i {
			reason, refused = refused[0].Reason, refused[1:]
		}
		if reason != taken {
			from.stream.turnAway(now, from.id, reason)
			i++
			continue
		}
		if len(refused) > 0 {
			end = min(end, refused[0].Index)
		}
		run := i + 1 // a station's reports lie together
		for run < end && senders[run].stream == from.stream {
			run++
		}
		from.stream.acknowledge(now, since, senders[i:run])
		acked, i = acked+uint64(run-i), run
	}
	in.acked.Add(acked)
	if acked > 0 {
		in.cfg.Acked(now - sent)
	}
}
