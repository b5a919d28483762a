package dashboard

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

const (
	fakeShards = 24
	fakeMeter  = 0x70b3d57ed0000001
	formula    = "=1+1" + markup
	markup     = `<img src=x onerror="document.title='run'">`
)

// fakeCluster is three nodes whose counts grow with the clock. Each shard
// delivers 1,000 clean and 50 recovered readings a second, rescues 20 and loses 5, and each station
// reports 50 copies, 60% of them damaged in the storm and 12% elsewhere.
type fakeCluster struct {
	started time.Time
	sites   []sim.Site
	stormy  []bool
	reading *api.Reading

	mu   sync.Mutex
	down []uint32
	// late readings are in each of its accounts.
	late uint64
	// silentFor is how long ago the stations last reported.
	silentFor time.Duration
	revoked   bool
	erased    bool
	// paused holds up every status while it is locked.
	paused sync.RWMutex
}

func newFakeCluster(t testing.TB, stations, stormy int) *fakeCluster {
	c := &fakeCluster{started: time.Now(), sites: sim.Sites(1, stations), reading: recoveredReading(t)}
	distances := make([]float64, stations)
	for i, s := range c.sites {
		distances[i] = math.Hypot(s.Lat-c.sites[0].Lat, (s.Lon-c.sites[0].Lon)*0.6)
	}
	edge := slices.Sorted(slices.Values(distances))[stormy]
	for _, d := range distances {
		c.stormy = append(c.stormy, d < edge)
	}
	return c
}

// recoveredReading has two copies. Bytes 12 and 13 are wrong in both.
func recoveredReading(t testing.TB) *api.Reading {
	payload := make([]byte, frame.DefaultReadingLen)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	session := &frame.Session{Addr: 0x26012345, Profile: frame.Strong}
	sent, _, err := frame.Default().Encode(nil, session, frame.Uplink{FCnt: 7, Payload: payload})
	if err != nil {
		t.Fatal(err)
	}
	r := &api.Reading{DevEui: fakeMeter, Session: 9, Fcnt: 7, Recovered: true, Profile: api.Profile_PROFILE_STRONG,
		Payload: payload, RebuiltFrame: sent, TimeUnixMs: 1_800_000_000_000}
	for i, damaged := range [][]int{{9, 10, 11, 12, 13, 42, 43}, {12, 13, 14, 15, 16, 17}} {
		heard := slices.Clone(sent)
		for _, at := range damaged {
			heard[at] ^= byte(37*at+i) | 1
		}
		r.Receptions = append(r.Receptions, &api.Reception{Station: uint64(0xa000 + i), Report: &api.Report{
			Frame: heard, Marks: uint32(frame.Default().Layout(frame.Strong).Marks(heard)), RssiDbm: -118, SnrQuarterDb: -30, DataRate: 9}})
	}
	return r
}

func (c *fakeCluster) setDown(nodes ...uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.down = nodes
}

func (c *fakeCluster) at(seconds float64) *api.ClusterStatus {
	c.mu.Lock()
	defer c.mu.Unlock()
	grown := func(rate float64) uint64 { return uint64(rate * (1000 + seconds)) }
	all := &api.Placement{Nodes: []uint32{1, 2, 3}}
	up := slices.DeleteFunc(slices.Clone(all.Nodes), func(id uint32) bool { return slices.Contains(c.down, id) })
	s := &api.ClusterStatus{Topology: &api.Topology{ReadingBytes: frame.DefaultReadingLen,
		Metadata: all, Shards: slices.Repeat([]*api.Placement{all}, fakeShards)}}
	for _, id := range all.Nodes {
		s.Topology.Nodes = append(s.Topology.Nodes, &api.Node{Id: id, Address: "127.0.0.1:1", Zone: markup})
		if !slices.Contains(up, id) {
			s.Nodes = append(s.Nodes, &api.NodeStatus{Id: id, Error: "refused " + markup})
			continue
		}
		n := &api.NodeStatus{Id: id, Ready: true, UptimeS: 1000 + seconds, CpuS: 1000 + seconds, ReportsAcked: grown(30000),
			ResidentBytes: 2e9, DiskFreeBytes: 9e11, ExpectedWrong: 1e-9, RecentRecoveries: []*api.Reading{c.reading},
			WorstMeters: []*api.MeterTrouble{{DevEui: fakeMeter, Profile: api.Profile_PROFILE_STRONG, Recovered: 4, Lost: id}}}
		for group := range uint32(fakeShards + 1) {
			r := &api.ReplicaStatus{Group: group, Waiting: "waiting for a majority"}
			if len(up) > 1 {
				r.Leader, r.Ready, r.Waiting = up[int(group)%len(up)], true, ""
			}
			if group < fakeShards {
				r.Totals = &api.ShardTotals{Sessions: 27_000_000 / fakeShards, Verdicts: grown(3000), ReadingsClean: grown(1000), ReadingsRecovered: grown(50),
					Unrecoverable: []uint64{0, grown(10), grown(700)},
					Rescues:       grown(30), RescuesTakenBack: grown(10), Losses: grown(5)}
				if c.silentFor > 0 {
					r.Totals.ScheduledMeters, r.Totals.Unheard, r.Totals.OverduePerS = r.Totals.Sessions, uint64(1000*c.silentFor.Seconds()), 1000
				}
				r.Consumers = []*api.ConsumerLag{{Name: markup, OldestNeeded: grown(1050), Confirmed: grown(1050)}}
			}
			n.Replicas = append(n.Replicas, r)
		}
		for i, site := range c.sites {
			if up[i%len(up)] != id {
				continue
			}
			damage := map[bool]float64{false: 0.12, true: 0.6}[c.stormy[i]]
			n.Stations = append(n.Stations, &api.StationStatus{Station: uint64(i), Connected: true,
				Position: &api.Position{Latitude: site.Lat, Longitude: site.Lon}, LastReportUnixMs: time.Now().Add(-c.silentFor).UnixMilli(),
				Reports: grown(50), Damaged: grown(50 * damage)})
		}
		s.Nodes = append(s.Nodes, n)
	}
	return s
}

func (c *fakeCluster) GetStatus(context.Context, *api.StatusRequest) (*api.ClusterStatus, error) {
	c.paused.RLock()
	defer c.paused.RUnlock()
	s := c.at(time.Since(c.started).Seconds())
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.revoked {
		return nil, status.Error(codes.Unauthenticated, "the credential of viewer:desk is revoked")
	}
	if !slices.ContainsFunc(s.Nodes, func(n *api.NodeStatus) bool { return n.Error == "" }) {
		return nil, status.Error(codes.Unavailable, "transport: connection refused")
	}
	return s, nil
}

func (c *fakeCluster) Explain(_ context.Context, r *api.ExplainRequest) (*api.Explanation, error) {
	if r.DevEui != fakeMeter {
		return nil, status.Error(codes.NotFound, "no such meter "+markup)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.erased {
		return &api.Explanation{Erased: true, Complete: true}, nil
	}
	reading := proto.CloneOf(c.reading)
	reading.Fcnt = r.Fcnt
	if r.Fcnt == 4 {
		reading.ExpectedPayload = reading.Payload
	}
	return &api.Explanation{Readings: []*api.Reading{reading}, Complete: true}, nil
}

func (c *fakeCluster) Topology(context.Context) (*api.Topology, error) { return c.at(0).Topology, nil }

func (c *fakeCluster) ListMeters(_ context.Context, r *api.ListMetersRequest) (*api.MeterPage, error) {
	return &api.MeterPage{Count: 1, Sessions: []*api.ListedSession{
		{Info: &api.SessionInfo{Type: formula}, Trouble: &api.MeterTrouble{DevEui: fakeMeter + uint64(r.Shard), Lost: 3}},
	}}, nil
}

// GetAccounts has readings three days ago and yesterday, and none between.
func (c *fakeCluster) GetAccounts(_ context.Context, r *api.AccountsRequest) (*api.Accounts, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	tally, today := &api.Tally{Delivered: 9000 + c.late, Rescued: 700, Lost: 80, AirtimeUs: 95, AirtimeWithoutUs: 100}, uint32(time.Now().Unix()/86400)
	all := &api.Accounts{UntilDay: r.UntilDay, SilentMeters: new(uint64(fakeShards)), Types: []*api.TypeAccount{{Type: formula, Tally: tally}}}
	for _, day := range []uint32{today - 3, today - 1} {
		if day >= r.SinceDay && (r.UntilDay == 0 || day <= r.UntilDay) {
			all.Days = append(all.Days, &api.DayAccount{Day: day, Tally: tally})
		}
	}
	for i := range c.sites {
		all.Stations = append(all.Stations, &api.StationAccount{Station: uint64(0x1b + i), Tally: tally})
	}
	return all, nil
}

func (c *fakeCluster) GetMeterHistory(context.Context, *api.MeterHistoryRequest) (*api.MeterHistory, error) {
	earlier := proto.CloneOf(c.reading)
	earlier.Fcnt, earlier.TimeUnixMs = 4, earlier.TimeUnixMs-2_700_000
	return &api.MeterHistory{Complete: true, Readings: []*api.Reading{earlier, c.reading},
		Meter:    &api.MeterInfo{Sessions: []*api.SessionInfo{{Session: 9, NextFcnt: 8, Type: formula}}},
		Failures: []*api.Verdict{{TimeUnixMs: earlier.TimeUnixMs + 900_000, Reason: api.Reason_REASON_TOO_DAMAGED}}}, nil
}

// serve runs a viewer until the test ends.
func serve(t *testing.T, source Source) *Viewer {
	v, err := Listen("127.0.0.1:0", source)
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan error)
	go func() { done <- v.Serve(t.Context()) }()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return v
}

func (c *fakeCluster) FindMeters(context.Context, ...string) ([]*api.MeterInfo, error) {
	return nil, nil
}
