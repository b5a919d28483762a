package search_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

const shards, nodes, maxBytes = 12, 3, 80_000_000

var (
	format = frame.Default()
	hints  = repair.HintsFor(&record.Prefixes{0x13: 1})
)

// rig is three pools and their shards, on a fake clock. Entries commit at once.
type rig struct {
	*rand.Rand
	pools [nodes]*search.Pool
	began time.Time
	// cost is how long each search holds its worker, by effort.
	cost     map[string]time.Duration
	predicts atomic.Bool
	level    atomic.Uint32 // an admit.Level
	reroutes atomic.Uint32
	// large says that each pool knows only some shards, and advertised counts the copies that they have asked about.
	large      atomic.Bool
	advertised atomic.Int32
	lookingUp  atomic.Bool
	// lengths are those that are registered. The pools take hints from arrivals, which only a test fills.
	lengths  atomic.Pointer[frame.Lengths]
	arrivals *arrivals.Table

	mu        sync.Mutex
	gatherer  uint32
	sf        uint32
	senders   []infer.Sender // those at every address
	leaders   [shards]*leader.Alone
	meters    uint64
	delivered map[string]time.Time
	held      []*heldCopy
	searches  map[string]int
	strays    int
	referrals int
	dropped   int
}

type heldCopy struct {
	*leader.SearchRequest        // nil if its leader knew it at once
	verdict               []byte // the frame that it was found to be
	faint                 bool   // it is kept in the lobby
}

func leaderOf(number int) uint32 { return uint32(number % nodes) }

func shardOf(l *frame.Layout, data []byte) int { return record.OfAddr(l.NwkAddr(data), shards) }

func run(t *testing.T, test func(t *testing.T, r *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{
			Rand: rand.New(rand.NewPCG(1, 0)), cost: map[string]time.Duration{},
			began: time.Now(), delivered: map[string]time.Time{}, searches: map[string]int{}, sf: 9, arrivals: arrivals.Within(1 << 16),
		}
		r.lengths.Store(&frame.Lengths{format.ReadingLen()})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		for node := range uint32(nodes) {
			pool, work := newPool(r.config(node))
			pool.SetHints(hints)
			r.pools[node] = pool
			running.Go(func() { work(ctx) })
		}
		for number := range r.leaders {
			state := shard.New(format, feedFunc(func([]byte) {}), feedFunc(r.noteVerdict))
			derived.Of(state).Arrivals = r.arrivals
			r.leaders[number] = leader.NewAlone(state, 0, 0, leader.Settings{
				Budget: verify.NewBudget(0, 2500), MaxHeld: 1 << 16, RecentBytes: 1 << 16, Noise: r.pools[leaderOf(number)].NoiseTest(),
				LookUp: r.lookUps(number),
			})
			r.leaders[number].Raise(levels.Newest)
		}
		test(t, r)
		stop()
		running.Wait()
	})
}

// lookUps notes the request of each copy in a shard's lobby, as offer does for the others.
func (r *rig) lookUps(number int) leader.LookUp {
	lookUp := r.pools[leaderOf(number)].LookUps(number)
	return func(request *leader.SearchRequest, age record.Age, look leader.Look) leader.Lead {
		h := r.held[request.Report.ID()]
		h.SearchRequest, h.faint = request, look != leader.LookEverywhere
		r.lookingUp.Store(true)
		defer r.lookingUp.Store(false)
		return lookUp(request, age, look)
	}
}

// newPool also returns what runs its one worker.
func newPool(cfg search.Config) (*search.Pool, func(context.Context)) {
	began, due := time.Now(), loop.NewBell()
	cfg.Now, cfg.Wake = func() time.Duration { return time.Since(began) }, func() { loop.Signal(due) }
	cfg.MaxBytes = maxBytes
	pool := search.New(cfg)
	return pool, func(ctx context.Context) {
		for worker := pool.NewWorker(); ctx.Err() == nil; {
			if !worker.Step() {
				loop.System.Wait(ctx, due, loop.Forever)
			}
		}
	}
}

func (r *rig) setLevel(level admit.Level) { r.level.Store(uint32(level)) }

func (r *rig) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *rig) config(node uint32) search.Config {
	return search.Config{
		Format: format, Shards: shardmap.Even(shards).Fixed, Node: node + 1, Workers: 1, Try: r.try, Resolve: r.resolve, Refer: r.refer, Level: func() admit.Level { return admit.Level(r.level.Load()) },
		Seek: func(*peerpb.Stray) bool { return false }, Predicts: r.predicts.Load,
		Lengths: func() frame.Lengths { return *r.lengths.Load() }, Arrivals: r.arrivals,
		Reroutes: r.reroutes.Load, Partial: r.large.Load, Advertise: func(*peerpb.Stray) { r.advertised.Add(1) },
		Gatherer: func(uint64) (to uint32) {
			r.locked(func() { to = r.gatherer + 1 })
			return to
		},
		SendStray: func(to uint32, s *peerpb.Stray) {
			r.locked(func() { r.strays++ })
			r.pools[to-1].Add(&search.Copy{Shard: int(s.Shard), Number: s.Held, Report: s.Report, Origin: node + 1})
		},
		Searched: func(effort string, _ time.Duration) {
			effort = strings.Replace(effort, "deep", "full", 1)
			var cost time.Duration
			r.locked(func() { r.searches[effort], cost = r.searches[effort]+1, r.cost[effort] })
			time.Sleep(cost)
		},
		Dropped: func() { r.locked(func() { r.dropped++ }) },
	}
}

func layoutOf(data []byte) *frame.Layout {
	p, _ := format.Classify(len(data), false)
	return format.Layout(p)
}

type feedFunc func(record []byte)

func (f feedFunc) Append(record []byte) { f(record) }

func (r *rig) noteVerdict(stored []byte) {
	if report, f, err := record.ParseVerdict(stored); err == nil && len(f.Frame) > 0 {
		r.held[report.ID()].verdict = slices.Clone(f.Frame)
	}
}

// commit needs r.mu.
func (r *rig) commit(number int) *leader.Output {
	out, err := r.leaders[number].Run(time.Since(r.began))
	if err != nil {
		panic(err)
	}
	return out
}

func (r *rig) try(number int, request *peerpb.Candidates, found func([]byte)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.leaders[number].Try(time.Since(r.began), 1, request)
	for _, a := range r.commit(number).Answers {
		if f, _ := record.ParseFinding(a.Finding); r.delivered[string(f.Frame)].IsZero() {
			r.delivered[string(f.Frame)] = time.Now()
		}
		found(a.Finding)
	}
}

func (r *rig) resolve(number int, resolution *peerpb.Resolution) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f, _ := record.ParseFinding(resolution.Finding)
	for _, held := range resolution.Held {
		r.leaders[number].Resolve(held, &f, nil)
	}
	r.commit(number)
}

func (r *rig) refer(s *peerpb.Stray) {
	if r.lookingUp.Load() { // which a leader does under r.mu
		go r.consider(proto.CloneOf(s))
	} else {
		r.consider(s)
	}
}

func (r *rig) consider(s *peerpb.Stray) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.referrals++
	addr, report := frame.NwkAddr(s.Sender), record.Report(s.Report)
	number := record.OfAddr(addr, shards)
	if f, senders := r.leaders[number].Consider(addr, report); f != nil {
		r.leaders[s.Shard].Resolve(s.Held, f, report.Frame())
		r.commit(int(s.Shard))
	} else if len(senders) > 0 {
		r.pools[leaderOf(number)].Add(&search.Copy{Shard: int(s.Shard), Number: s.Held, Report: report, Origin: leaderOf(int(s.Shard)) + 1, Referred: senders})
	}
}

// wait lets time pass, with the pulses that a node gives its pool.
func (r *rig) wait(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		r.tendLobbies()
		for _, pool := range r.pools {
			pool.Pulse()
		}
	}
	synctest.Wait()
}

func (r *rig) tendLobbies() {
	for number, l := range r.leaders {
		var requests []*leader.SearchRequest
		r.locked(func() {
			if l.InLobby() > 0 {
				requests = slices.Clone(r.commit(number).Searches)
			}
		})
		for _, request := range requests {
			r.pools[leaderOf(number)].Add(&search.Copy{Shard: number, Number: request.Number, Report: request.Report, Origin: leaderOf(number) + 1, Request: request})
		}
	}
}

func (r *rig) random(n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(r.Uint32())
	}
	return data
}

// register adds a meter whose readings have some length.
func (r *rig) register(p frame.Profile, addr frame.DevAddr, readingLen int) *frame.Session {
	s := &frame.Session{Addr: addr, NwkSKey: frame.Key(r.random(16)), Profile: p, Usual: frame.Header{Port: 1}}
	s.AppSKey = s.NwkSKey
	s.AppSKey[0]++
	r.mu.Lock()
	defer r.mu.Unlock()
	r.meters++
	m := &api.Meter{DevEui: r.meters, DevAddr: uint32(addr), NwkSKey: s.NwkSKey[:], AppSKey: s.AppSKey[:], Profile: api.Profile_PROFILE_PLAIN + api.Profile(p), Fport: 1, ReadingBytes: uint32(readingLen)}
	number := record.OfAddr(addr.NwkAddr(), shards)
	r.leaders[number].Execute(leader.Nobody, commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{m}}}}))
	r.commit(number)
	return s
}

// sendFrom registers a meter, and returns its first frame.
func (r *rig) sendFrom(p frame.Profile, addr frame.DevAddr) []byte {
	s := r.register(p, addr, 0)
	data, _, _ := format.Encode(nil, s, frame.Uplink{Header: s.Usual, Payload: r.random(format.ReadingLen())})
	return data
}

func (r *rig) send(p frame.Profile) []byte {
	return r.sendFrom(p, hints.AddrBits|frame.DevAddr(r.Uint32N(1<<25)))
}

// garble returns data with every byte from from to to wrong.
func (r *rig) garble(data []byte, from, to int) []byte {
	data = slices.Clone(data)
	for i := from; i < to; i++ {
		data[i] ^= byte(1 + r.IntN(255))
	}
	return data
}

// misaddressed garbles the start of a frame, so that it goes to another node.
func (r *rig) misaddressed(data []byte, to int) []byte {
	for l := layoutOf(data); ; {
		if heard := r.garble(data, 0, to); leaderOf(shardOf(l, heard)) != leaderOf(shardOf(l, data)) {
			return heard
		}
	}
}

// hear gives a station's copy to the shard that its address names.
func (r *rig) hear(station uint64, data []byte) *heldCopy {
	return r.offer(station, &api.Report{Frame: data, Marks: uint32(r.lengths.Load().Guess(data).Marks(data)), Crc: api.RadioCRC_RADIO_CRC_ABSENT})
}

func (r *rig) offer(station uint64, report *api.Report) *heldCopy {
	lengths, h := *r.lengths.Load(), new(heldCopy)
	report.DataRate, report.FrequencyHz = r.sf, 868_100_000
	kind := record.KindOf(format, lengths, report)
	number := record.OfAddr(frame.NwkAddr(kind.Key(report)), shards)
	r.locked(func() {
		report.Id = uint64(len(r.held))
		r.leaders[number].Admit(time.Since(r.began), leader.Nobody, kind.AppendReport(nil, report, station, time.Since(r.began).Milliseconds()))
		r.held = append(r.held, h)
		for _, request := range r.commit(number).Searches {
			if h.SearchRequest = request; report.Crc == api.RadioCRC_RADIO_CRC_ABSENT {
				request.Senders = r.senders
			}
		}
	})
	if node := leaderOf(number); h.SearchRequest != nil {
		r.pools[node].Add(&search.Copy{Shard: number, Number: h.Number, Report: h.Report, Origin: node + 1, Request: h.SearchRequest})
	}
	return h
}

// recovered fails the test unless sent was delivered, and each copy is known to
// be of it.
func (r *rig) recovered(t *testing.T, sent []byte, copies ...*heldCopy) {
	t.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.delivered[string(sent)].IsZero() {
		t.Errorf("%x was not delivered", sent)
	}
	for i, h := range copies {
		if !slices.Equal(h.verdict, sent) {
			t.Errorf("copy %d of %x was taken for %x", i, sent, h.verdict)
		}
	}
}
