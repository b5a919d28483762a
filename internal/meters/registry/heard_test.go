package registry

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

type noFeed struct{}

func (noFeed) Append([]byte) {}

func leanFrame(t *testing.T, m *api.Meter, fcnt uint32) []byte {
	s := frame.Session{Addr: frame.DevAddr(m.DevAddr), NwkSKey: frame.Key(m.NwkSKey), AppSKey: frame.Key(m.AppSKey), Profile: frame.Lean, Usual: frame.Header{Port: 1}}
	data, _, err := frame.Default().Encode(nil, &s, frame.Uplink{FCnt: fcnt, Header: s.Usual, Payload: make([]byte, frame.DefaultReadingLen)})
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// hear offers a lean session's frames on port 1, as of some day, and returns how many readings they give.
func (c *cluster) hear(t *testing.T, g Registry, m *api.Meter, day int64, counters ...uint32) uint64 {
	t.Helper()
	number := g.shardOf(m.DevAddr)
	before := c.states[number].Totals().ReadingsClean
	for _, fcnt := range counters {
		c.leaders[number].Admit(c.now, leader.Nobody, record.AppendReport(nil, &api.Report{Frame: leanFrame(t, m, fcnt), DataRate: 9}, 1, day*api.DayMs))
		if _, err := c.run(number); err != nil {
			t.Fatal(err)
		}
	}
	return c.states[number].Totals().ReadingsClean - before
}

func TestOnlyANewMetersHandoverClosesCounters(t *testing.T) {
	for commands := range 10 { // before a first try fails
		c, g := newCluster(3)
		first, second := with(onPort(joined(1, 1), 1), &api.Meter{NextFcnt: 4, Handover: true}), with(joined(1, 2), &api.Meter{NextFcnt: 4, Handover: true})
		mustPut(t, g, first)
		c.left = commands
		_, _ = put(t, g, second)
		c.left = -1
		mustPut(t, g, second)
		if a, b := c.hear(t, g, first, 1, 0, 3, 4), c.hear(t, g, second, 1, 0, 3, 4, 3); a != 1 || b != 3 {
			t.Errorf("the sessions gave %d and %d readings", a, b)
		}
	}
}

func TestAPendingSessionDoesNotMakeANewMeterKnown(t *testing.T) {
	for commands := range 12 { // before a first try fails
		c, g := newCluster(3)
		first := with(onPort(joined(1, 1), 1), &api.Meter{NextFcnt: 4, Handover: true})
		c.left = commands
		_, _ = put(t, g, first, offered(2))
		c.left = -1
		mustPut(t, g, first, offered(2))
		if got := c.hear(t, g, first, 1, 2, 3, 4); got != 1 {
			t.Errorf("after a try of %d commands it gave %d readings", commands, got)
		}
	}
}

func TestAMeterWithNoCurrentSessionIsStillKnown(t *testing.T) {
	for i := range 24 {
		c, g := newCluster(3)
		removed, commands := i%2 == 0, i/2
		if removed {
			mustPut(t, g, joined(1, 1))
			if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil {
				t.Fatal(err)
			}
		} else {
			mustPut(t, g, offered(1))
		}
		second := with(onPort(joined(1, 2), 1), &api.Meter{NextFcnt: 4, Handover: true})
		c.left = commands
		_, _ = put(t, g, second)
		c.left = -1
		mustPut(t, g, second)
		if got := c.hear(t, g, second, 1, 0, 3, 4, 3); got != 3 {
			t.Errorf("removed %t: after a try of %d commands it gave %d readings", removed, commands, got)
		}
	}
}

func TestADisplacedSessionThatIsInUseBecomesCurrentAgain(t *testing.T) {
	for name, test := range map[string]struct {
		late     []uint32 // counters of the replaced session, on day 5
		otherDay int64    // on which its successor is heard, if any
		want     uint32
	}{
		"its successor is dead":             {[]uint32{1, 2}, 0, 1},
		"its successor is older":            {[]uint32{1, 2}, 4, 1},
		"a backlog from before a join":      {[]uint32{1, 2}, 5, 2},
		"one last uplink that raced a join": {[]uint32{1}, 0, 2},
	} {
		c, g := newCluster(3)
		mustPut(t, g, onPort(joined(1, 1), 1))
		c.hear(t, g, joined(1, 1), 5, 0)
		mustPut(t, g, joined(1, 2))
		c.hear(t, g, joined(1, 1), 5, test.late...)
		if test.otherDay > 0 {
			c.hear(t, g, joined(1, 2), test.otherDay, 0)
		}
		mustPut(t, g, joined(1, 1), joined(1, 2)) // a list of all its sessions changes nothing
		r := mustPut(t, g, joined(1, 1))
		if got := currentOf(t, g, 1); !slices.Equal(got, []uint32{joined(1, test.want).DevAddr}) || r.Rekeyed+r.Superseded != 1 || (r.Rekeyed == 1) != (test.want == 1) {
			t.Errorf("%s: it gave %v, and %x are current", name, r, got)
		}
	}
}

func TestAPendingSessionFollowsAChangeOfItsMetersSettings(t *testing.T) {
	c, g := newCluster(3)
	mustPut(t, g, with(onPort(joined(1, 1), 7), &api.Meter{Type: new("old")}), with(offered(2), &api.Meter{IntervalS: new(uint32(60))}))
	mustPut(t, g, with(onPort(joined(1, 1), 1), &api.Meter{Type: new("new")}))
	if c.hear(t, g, offered(2), 1, 0) != 1 {
		t.Error("its first uplink gives no reading")
	}
	mustPut(t, g, joined(1, 2))
	if s := sessionsOf(t, g, 1)[1]; s.Type != "new" || s.IntervalS != 60 || !maps.Equal(ports(t, g), map[uint32]uint32{1: 1, 2: 1}) {
		t.Errorf("once it is current: %v", s)
	}
}

func TestAnErasureNamesEveryAddressThatIsStillKnown(t *testing.T) {
	c, g := newCluster(1)
	const joins = 7
	for join := range uint32(joins) {
		mustPut(t, g, joined(1, join))
	}
	for range 3 {
		if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil {
			t.Fatal(err)
		}
		mustPut(t, g, joined(1, 3))
	}
	var named []*commandpb.SessionRef
	g.Shards.Execute = func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
		named = append(named, command.GetErase().GetSessions()...)
		return c.execute(ctx, number, command)
	}
	if _, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil || len(named) != joins {
		t.Errorf("it names %v: %v", named, err)
	}
}

func TestAMeterWithOnlyAPendingSessionIsKnownToACallThatRepeatsIt(t *testing.T) {
	for commands := range 14 { // before a first try fails
		c, g := newCluster(3)
		mustPut(t, g, offered(2))
		first := with(onPort(joined(1, 1), 1), &api.Meter{NextFcnt: 4, Handover: true})
		c.left = commands
		_, _ = put(t, g, first, offered(2))
		c.left = -1
		mustPut(t, g, first, offered(2))
		if got := c.hear(t, g, first, 1, 2, 3, 4); got != 3 {
			t.Errorf("after a try of %d commands it gave %d readings", commands, got)
		}
	}
}

func TestAnErasureFindsTheAddressesThatAnEarlierReleaseUnlisted(t *testing.T) {
	c, g := newCluster(3)
	const joins = 7
	request := &api.RemoveMetersRequest{DevEuis: []uint64{1}}
	mustPut(t, g, joined(2, 0))
	for join := range uint32(joins) {
		mustPut(t, g, joined(1, join))
		if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1, 2}}); err != nil {
			t.Fatal(err)
		}
	}
	unlisted := &commandpb.SessionRefs{}
	for join := range uint32(joins - mostOnceListed) {
		unlisted.Refs = append(unlisted.Refs, record.RefOf(joined(1, join)))
	}
	_, err := g.Shards.InEach(t.Context(), func(int) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Forget{Forget: unlisted}}
	})
	if listed, _ := g.listings(t.Context(), request.DevEuis); err != nil || len(listed) != mostOnceListed {
		t.Fatalf("%d sessions are listed: %v", len(listed), err)
	}
	var named atomic.Int64
	g.Shards.Execute = func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
		named.Add(int64(len(command.GetErase().GetSessions())))
		return c.execute(ctx, number, command)
	}
	if _, err := g.EraseMeters(t.Context(), request); err != nil || named.Load() != joins {
		t.Errorf("it names %d of %d sessions: %v", named.Load(), joins, err)
	}
}

type keptFeed [][]byte

func (f *keptFeed) Append(record []byte) { *f = append(*f, slices.Clone(record)) }

// keepFrames has the shards keep the frames that no session verifies, and try them again as time passes.
func (c *cluster) keepFrames() {
	for i, l := range c.leaders {
		feed, index := new(keptFeed), new(retry.Index)
		c.states[i].KeepIn(feed)
		l.KeepSettings = leader.KeepSettings{KeptRoom: 1 << 20, RetryRate: 1e6, InFleet: func(frame.DevAddr) bool { return true }}
		c.gatherers = append(c.gatherers, func(r *retry.Round) error {
			return index.Gather(r, func(offset uint64) (iter.Seq2[uint64, []byte], error) {
				return maps.All(map[uint64][]byte{offset: (*feed)[offset]}), nil
			}, 0)
		})
	}
}

// run commits all that a shard's leader has written.
func (c *cluster) run(number int) (*leader.Output, error) {
	out, err := c.leaders[number].Run(c.now)
	if err == nil && out.Retry != nil {
		err = c.gatherers[number](out.Retry)
	}
	return out, err
}

func (c *cluster) readings() (count uint64) {
	for _, s := range c.states {
		count += s.Totals().ReadingsClean
	}
	return count
}

func TestARepeatedRemovalGivesColdSessionsItsTime(t *testing.T) {
	c, g := newCluster(3)
	m := onPort(joined(1, 1), 1)
	mustPut(t, g, m)
	g.Shards = g.Shards.Under(nil, time.UnixMilli(9*api.DayMs))
	for fcnt, step := range []struct {
		removal *api.RemoveMetersRequest
		want    uint64
	}{{&api.RemoveMetersRequest{KeepSettings: true}, 0}, {&api.RemoveMetersRequest{AtUnixMs: 2 * api.DayMs}, 1}, {&api.RemoveMetersRequest{}, 0}} {
		step.removal.DevEuis = []uint64{m.DevEui}
		_, err := g.RemoveMeters(t.Context(), step.removal)
		if before, after := c.hear(t, g, m, 1, uint32(fcnt)), c.hear(t, g, m, 3, 9); err != nil || before != step.want || after > 0 {
			t.Errorf("after %v (%v), frames from before its time gave %d readings, and later ones %d", step.removal, err, before, after)
		}
	}
}
