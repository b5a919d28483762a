package registry

import (
	"bytes"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// site is a cluster of one shard that can be restarted, split, backed up and restored. Its two children are the shards 2 and 3.
type site struct {
	*cluster
	t     rapid.TB
	level levels.Level
	feeds [4]siteFeeds
	// records are those of the erasures since the backup.
	records []*backuppb.ErasureRecord
}

type siteFeeds struct{ readings, verdicts, kept keptFeed }

func (f siteFeeds) clone() siteFeeds {
	return siteFeeds{slices.Clone(f.readings), slices.Clone(f.verdicts), slices.Clone(f.kept)}
}

type siteBackup struct {
	images [4][]byte
	feeds  [4]siteFeeds
}

func newSite(t rapid.TB, level levels.Level) *site {
	s := &site{t: t, level: level}
	s.cluster, _ = newClusterAt(level, 4)
	s.gatherers = make([]func(*retry.Round) error, 4)
	for number := range s.states {
		s.lead(number, s.newState(number))
	}
	s.wait(time.Hour)
	return s
}

func (s *site) must(err error) {
	if err != nil {
		s.t.Helper()
		s.t.Fatal(err)
	}
}

func (s *site) newState(number int) *shard.State {
	return shard.New(frame.Default(), &s.feeds[number].readings, &s.feeds[number].verdicts)
}

// lead starts a leader whose shard's clock has lost the time since its last entry.
func (s *site) lead(number int, state *shard.State) {
	kept, index := &s.feeds[number].kept, new(retry.Index)
	state.KeepIn(kept)
	state.ArchiveInto(s.archives[number])
	shard.ChillInto(state, s.colds[number])
	l := leader.NewAlone(state, s.now, s.now, leader.Settings{
		Budget: verify.NewBudget(0, 1000), MaxHeld: 100, Noise: func(record.Report, *frame.Layout) bool { return false },
		KeepSettings: leader.KeepSettings{KeptRoom: 1 << 20, RetryRate: 1e6, InFleet: func(frame.DevAddr) bool { return true }},
	})
	l.Raise(s.level)
	s.states[number], s.leaders[number] = state, l
	s.gatherers[number] = func(r *retry.Round) error {
		return index.Gather(r, func(offset uint64) (iter.Seq2[uint64, []byte], error) {
			return maps.All(map[uint64][]byte{offset: (*kept)[offset]}), nil
		}, 0)
	}
}

func (s *site) timeOfDay() time.Time { return time.Unix(1_800_000_000, 0).Add(s.now) }

func (s *site) isSplit() bool { return s.states[0].Children() != nil }

func (s *site) shardMap() *shardmap.Map {
	if !s.isSplit() {
		return shardmap.Even(1)
	}
	return shardmap.Of(&api.Topology{MetadataGroup: 1, Shards: []*api.Placement{
		{Children: []uint32{2, 3}, State: api.ShardState_SHARD_STATE_SEALED}, {},
		{Range: &api.HashRange{Of: 2}}, {Range: &api.HashRange{Part: 1, Of: 2}},
	}})
}

// registry is a node's, for one call. Each step takes a millisecond.
func (s *site) registry() Registry {
	s.wait(time.Second)
	shards := fanout.Shards{Map: s.shardMap(), Execute: func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
		s.mu.Lock()
		s.now += time.Millisecond
		command = command.SentAt(s.timeOfDay())
		s.mu.Unlock()
		return s.execute(ctx, number, command)
	}}
	return Registry{
		Shards:  shards.Under(nil, s.timeOfDay()),
		Reached: func(_ context.Context, level uint32) (bool, error) { return level <= uint32(s.level), nil },
	}
}

// wait gives a shard an entry only if it has work.
func (s *site) wait(d time.Duration) {
	const steps = 8
	for range steps {
		s.now += d / steps
		for _, number := range s.shardMap().All() {
			_, err := s.run(number)
			s.must(err)
		}
	}
}

func (s *site) put(m *api.Meter) {
	_, err := s.registry().PutMeters(context.Background(), &api.PutMetersRequest{Meters: []*api.Meter{proto.CloneOf(m)}})
	s.must(err)
	s.wait(2 * time.Second)
}

func (s *site) remove(eui uint64) {
	_, err := s.registry().RemoveMeters(context.Background(), &api.RemoveMetersRequest{DevEuis: []uint64{eui}})
	s.must(err)
}

// erase takes the time of a repeat, or 0.
func (s *site) erase(eui uint64, atMs int64, sparesLater bool) {
	g := s.registry()
	g.Erasing = Erasing{SparesLater: sparesLater, OnWithheld: func(r *backuppb.ErasureRecord) { s.records = append(s.records, r) }}
	_, err := g.EraseMeters(context.Background(), &api.RemoveMetersRequest{DevEuis: []uint64{eui}, AtUnixMs: atMs})
	s.must(err)
}

func (s *site) take(report record.Report, addr uint32) {
	l, nowMs := s.leaders[s.shardMap().OfAddr(frame.DevAddr(addr).NwkAddr())], s.timeOfDay().UnixMilli()
	l.Backdate(s.now, report, nowMs, func() int64 { return nowMs })
	l.Admit(s.now, leader.Nobody, report)
	s.wait(time.Second)
}

func (s *site) restart() {
	for _, number := range s.shardMap().All() {
		s.lead(number, s.states[number])
	}
}

func (s *site) split() {
	asked := &commandpb.Split{Range: &api.HashRange{Of: 1}, Children: []uint32{2, 3}}
	for tries := 0; !s.isSplit(); tries++ { // it may have to sort its kept frames first
		s.now += time.Second
		s.leaders[0].Execute(1, commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Split{Split: asked}}))
		out, err := s.run(0)
		if s.must(err); tries == 20 {
			s.t.Fatalf("the shard does not split: %v", out.Answers)
		}
	}
	for side, half := range s.states[0].TakeHalves() {
		feeds := &s.feeds[2+side]
		*feeds = siteFeeds{kept: slices.Clone(s.feeds[0].kept)}
		s.must(s.archives[2+side].Inherit(nil, s.archives[0]))
		s.must(s.colds[2+side].Inherit(nil, s.colds[0]))
		s.lead(2+side, half.State(&feeds.readings, &feeds.verdicts))
	}
}

func (s *site) backUp() *siteBackup {
	b := new(siteBackup)
	for _, number := range s.shardMap().All() {
		var stored bytes.Buffer
		image := s.states[number].CaptureForBackup()
		s.must(image.Write(&stored))
		image.Release()
		b.images[number], b.feeds[number] = stored.Bytes(), s.feeds[number].clone()
	}
	s.records = nil
	return b
}

// restore repeats the records, as package backup does.
func (s *site) restore(b *siteBackup) {
	s.wait(time.Minute)
	for number, image := range b.images {
		if image == nil {
			continue
		}
		s.feeds[number] = b.feeds[number].clone()
		state := s.newState(number)
		s.must(state.Read(bytes.NewReader(image)))
		state.Reopen()
		s.states[number] = state
		shards := s.shardMap()
		isOthers := func(addr uint32) bool {
			return !slices.Contains(shards.Lineage(shards.OfAddr(frame.DevAddr(addr).NwkAddr())), number)
		}
		var own []*backuppb.ErasureRecord
		for _, r := range s.records {
			r = proto.CloneOf(r)
			r.Addresses = slices.DeleteFunc(r.Addresses, func(ref *commandpb.SessionRef) bool { return isOthers(ref.DevAddr) })
			r.Keys = slices.DeleteFunc(r.Keys, func(key *commandpb.ErasedKey) bool { return isOthers(key.DevAddr) })
			own = append(own, r)
		}
		slices.SortStableFunc(own, func(a, b *backuppb.ErasureRecord) int { return int(a.UnixMs - b.UnixMs) })
		s.must(shard.Restoring{State: state}.RepeatErasures(own))
		s.lead(number, state)
	}
}

// outcome is what has become of a report and of its frame.
type outcome struct {
	// storedFor is the meter that has got its reading, whether or not that is served.
	storedFor uint64
	// Consumers are given its reading and its verdict, and a second pass the report.
	reading, verdict, searched bool
}

// outcomeOf takes the report's id, which is also its frame's counter.
func (s *site) outcomeOf(id uint32) (o outcome) {
	for _, number := range s.shardMap().All() {
		list := s.states[number].Erased()
		s.must(s.states[number].Check())
		for position, stored := range s.feeds[number].readings {
			if _, fcnt := record.ReadingCounter(stored); fcnt == id {
				o.storedFor, o.reading = record.ReadingEUI(stored), o.reading || !list.HasReading(uint64(position), stored)
			}
		}
		for position, stored := range s.feeds[number].verdicts {
			if record.Report(stored).ID() == uint64(id) {
				o.verdict = o.verdict || !list.HasVerdict(uint64(position), stored, frame.Default())
				o.searched = o.searched || !list.BarsSearch(uint64(position), stored, frame.Default())
			}
		}
	}
	return o
}
