package registry

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/sessions"
)

func TestARepeatedErasureTakesNoRoomAndARefusedOneRemovesNothing(t *testing.T) {
	c, g := newCluster(1)
	erase := func(first, count uint64) error {
		request := &api.RemoveMetersRequest{}
		for eui := range count {
			request.DevEuis = append(request.DevEuis, first+eui)
		}
		_, err := g.EraseMeters(t.Context(), request)
		return err
	}
	const half = erased.Most / 2
	for _, first := range []uint64{2, 2, 2 + half} {
		if err := erase(first, half); err != nil {
			t.Fatal(err)
		}
	}
	mustPut(t, g, joined(1, 1))
	if err := erase(1, 1); status.Code(err) != codes.ResourceExhausted || len(currentOf(t, g, 1)) != 1 {
		t.Errorf("one too many gave %v, and left %v", err, sessionsOf(t, g, 1))
	}
	if err := erase(2, 1); err != nil || c.states[0].Erased().Len() != erased.Most {
		t.Errorf("a repeat in a full list gave %v", err)
	}
}

func TestARemovalEndsTheSessionsThatALostHomeHadListed(t *testing.T) {
	for how := range 3 {
		c, g, unlisted := rejoinedAfterItsHomeWasLost(t)
		remove := g.RemoveMeters
		if how == 2 {
			remove = g.EraseMeters
		}
		request := &api.RemoveMetersRequest{DevEuis: []uint64{1}, KeepSettings: how == 1}
		if _, err := remove(t.Context(), request); status.Code(err) != codes.Unavailable {
			t.Errorf("case %d: before the census, it gave %v", how, err)
		}
		c.takeCensus(t, g, g.homeOf(1))
		if _, err := remove(t.Context(), request); err != nil || c.hear(t, g, unlisted, 1, 0) != 0 {
			t.Errorf("case %d: it still delivers, or %v", how, err)
		}
	}
}

func rejoinedAfterItsHomeWasLost(t *testing.T) (*cluster, Registry, *api.Meter) {
	c, g := newCluster(2)
	home, unlisted := g.homeOf(1), lean(1, 1, 1)
	for g.shardOf(unlisted.DevAddr) == home {
		unlisted.DevAddr++
	}
	mustPut(t, g, unlisted)
	empty, _ := newCluster(1)
	c.states[home], c.leaders[home] = empty.states[0], empty.leaders[0]
	c.fork(t, home, 1)
	mustPut(t, g, lean(100, 2, 2))
	return c, g, unlisted
}

func TestLaterReadingsReplaceTheSessionThatALostHomeHadListed(t *testing.T) {
	for commands := range 16 { // before a first try fails
		c, g, unlisted := rejoinedAfterItsHomeWasLost(t)
		c.takeCensus(t, g, g.homeOf(1))
		c.hear(t, g, unlisted, 1, 0)
		c.hear(t, g, lean(100, 2, 2), 2, 0)
		c.left = commands
		_, _ = put(t, g, lean(100, 2, 2))
		c.left = -1
		mustPut(t, g, lean(100, 2, 2))
		if r, all := mustPut(t, g, unlisted), sessionsOf(t, g, 1); r.Superseded != 1 || all[0].State != superseded || all[1].DevAddr != 100 || all[1].State != current {
			t.Fatalf("after a try of %d commands, an old export gave %v and %v", commands, r, all)
		}
		c.pass(t, 2*sessions.Grace)
		if all := sessionsOf(t, g, 1); c.hear(t, g, unlisted, 3, 1) != 0 {
			t.Fatalf("it delivers after its grace: %v", all)
		}
	}
}

func TestAStaleListDoesNotEndTheSessionThatALostHomeHadListed(t *testing.T) {
	for _, day := range []struct{ unlisted, stale int64 }{{0, 0}, {0, 1}, {1, 0}, {1, 1}, {2, 1}} {
		c, g, unlisted := rejoinedAfterItsHomeWasLost(t)
		c.takeCensus(t, g, g.homeOf(1))
		if day.unlisted > 0 {
			c.hear(t, g, unlisted, day.unlisted, 0)
		}
		if day.stale > 0 {
			c.hear(t, g, lean(100, 2, 2), day.stale, 0)
		}
		mustPut(t, g, lean(100, 2, 2))
		c.keepFrames()
		c.pass(t, 4*sessions.Grace)
		before := c.readings()
		c.hear(t, g, unlisted, 28, 1, 2)
		c.pass(t, time.Second)
		mustPut(t, g, unlisted)
		if c.pass(t, time.Second); c.readings() != before+2 {
			t.Errorf("with readings on the days %v, its later frames are lost", day)
		}
	}
}

func TestARejoinReplacesTheSessionThatALostHomeHadListed(t *testing.T) {
	c, g, unlisted := rejoinedAfterItsHomeWasLost(t)
	c.takeCensus(t, g, g.homeOf(1))
	c.now += 2 * sessions.Grace
	if c.pass(t, time.Hour); c.hear(t, g, unlisted, 15, 0, 1) > 0 {
		t.Error("it delivers after its grace")
	}
}

func TestTheRightListRestoresTheSessionThatALostHomeHadListed(t *testing.T) {
	for commands := range 16 { // before a first try fails
		c, g, unlisted := rejoinedAfterItsHomeWasLost(t)
		c.takeCensus(t, g, g.homeOf(1))
		mustPut(t, g, lean(100, 2, 2)) // a stale list
		c.hear(t, g, lean(100, 2, 2), 1, 0)
		c.hear(t, g, unlisted, 2, 0, 1)
		c.left = commands
		_, _ = put(t, g, unlisted)
		c.left = -1
		mustPut(t, g, unlisted)
		if all := sessionsOf(t, g, 1); all[0].State != superseded || all[1].DevAddr != unlisted.DevAddr || all[1].State != current {
			t.Fatalf("after a try of %d commands, it has %v", commands, all)
		}
	}
}

// The same calls and frames come of a rejoin, a held frame that is dated by its arrival, and an old
// list, as of a stale list, a backlog, a true reading, and the right list.
func TestOneReadingAndAListBringBackNoReplacedSession(t *testing.T) {
	c, g := newCluster(2)
	first, second := lean(1, 1, 1), lean(100, 2, 2)
	mustPut(t, g, first)
	mustPut(t, g, second)
	c.hear(t, g, second, 1, 0)
	c.hear(t, g, first, 2, 0)
	if r := mustPut(t, g, first); r.Superseded != 1 {
		t.Fatalf("an old list gave %v", r)
	}
	c.pass(t, 2*sessions.Grace)
	if c.hear(t, g, first, 16, 1) == 0 {
		t.Error("the session that the last list named has ended")
	}
	mustPut(t, g, second)
	if c.pass(t, 4*sessions.Grace); c.hear(t, g, first, 45, 2) > 0 {
		t.Error("it outlasts a list that names the other")
	}
}

func TestTheRightListMendsAStaleOneHoweverLongItsMeterIsSilent(t *testing.T) {
	for i := range 3 * 20 {
		days, commands := []time.Duration{1, 9, 28}[i%3], i/3 // in its grace, ended, and freed
		c, g := newCluster(3)
		mustPut(t, g, lean(1, 1, 1))
		for range 2 { // by the second, its home may forget it
			mustPut(t, g, lean(2, 2, 2))
			c.pass(t, days*12*time.Hour)
		}
		c.left = commands
		_, _ = put(t, g, lean(1, 1, 1))
		c.left = -1
		mustPut(t, g, lean(1, 1, 1))
		if c.pass(t, 4*sessions.Grace); c.hear(t, g, lean(1, 1, 1), 60, 0, 1) != 2 || mustPut(t, g, lean(1, 1, 1)).Rekeyed != 1 {
			t.Errorf("after %d days and a try of %d commands, it has %v", days, commands, sessionsOf(t, g, 1))
		}
	}
}

func TestAnErasureGivesASealedShardTheAddressesOfColdSessions(t *testing.T) {
	c, g := newCluster(4)
	g.Shards.Map = shardmap.Of(&api.Topology{MetadataGroup: 1, Shards: []*api.Placement{
		{Children: []uint32{2, 3}, State: api.ShardState_SHARD_STATE_SEALED}, {}, {Range: &api.HashRange{Of: 2}}, {Range: &api.HashRange{Part: 1, Of: 2}},
	}})
	mustPut(t, g, lean(1, 1, 1))
	for range 2 { // by the second, its home forgets the first
		mustPut(t, g, lean(2, 2, 2))
		c.pass(t, 2*fortnight)
	}
	var named []*commandpb.SessionRef
	g.Shards.Execute = func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
		if number == 0 {
			named = append(named, command.GetErase().GetSessions()...)
		}
		return c.execute(ctx, number, command)
	}
	_, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}})
	if err != nil || !slices.ContainsFunc(named, func(ref *commandpb.SessionRef) bool { return ref.DevAddr == 1 }) {
		t.Errorf("it named %v: %v", named, err)
	}
}

func TestAnErasureEndsTheLatestEpochInEveryShard(t *testing.T) {
	c, g := newCluster(2)
	erase := func(eui uint64) {
		if _, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{eui}}); err != nil {
			t.Fatal(err)
		}
	}
	erase(1)
	empty, _ := newCluster(1)
	c.states[0], c.leaders[0] = empty.states[0], empty.leaders[0]
	before := c.states[1].Erased().Epochs().Now()
	erase(2)
	if behind, ahead := c.states[0].Erased().Epochs().Now(), c.states[1].Erased().Epochs().Now(); behind != ahead || ahead <= before {
		t.Errorf("after epoch %d, the shards are in %d and %d", before, behind, ahead)
	}
}

func TestOnlyACallThatHandsKeysOverEndsAnEpochThoughItFailsHalfway(t *testing.T) {
	for i := range 2 * 16 {
		byRemoval, commands := i%2 == 1, i/2 // before a first try fails
		c, g := newCluster(2)
		gone, heir := joined(1, 1), joined(1, 1)
		heir.DevEui, heir.InUse = 2, true
		first := func() error {
			_, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}})
			return err
		}
		second := func() error { _, err := put(t, g, heir); return err }
		if byRemoval {
			first, second = second, first
		}
		before := c.states[0].Erased().Epochs().Now()
		mustPut(t, g, gone)
		_ = first() // a twin is stored, and reported as a conflict
		if c.states[0].Erased().Epochs().Now() != before {
			t.Fatal("an epoch has ended with no handover")
		}
		c.left = commands
		_ = second()
		if c.left = -1; second() != nil {
			t.Fatal("the repeat failed")
		}
		// A shard that missed the last step follows its node's other replicas by itself.
		if home := c.states[g.shardOf(gone.DevAddr)].Erased(); home.Epochs().Now() <= before || len(home.Meters()) > 0 {
			t.Errorf("by a removal: %v. After a try of %d commands, the shard is in epoch %d and lists %v", byRemoval, commands, home.Epochs().Now(), home.Meters())
		}
	}
}

func TestAFullListOfErasuresStopsNoImportAndNoRepeat(t *testing.T) {
	c, g := newCluster(1)
	full := &api.RemoveMetersRequest{}
	for i := range uint64(erased.Most) {
		full.DevEuis = append(full.DevEuis, 100+i)
	}
	for half := range slices.Chunk(full.DevEuis, erased.Most/2) {
		if _, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: half}); err != nil {
			t.Fatal(err)
		}
	}
	for eui := uint64(1); eui <= 4; eui++ {
		c.now += time.Second
		holder := joined(1, 1)
		holder.DevEui, holder.InUse = eui, true
		if _, err := put(t, g, holder); err != nil {
			t.Errorf("giving the keys to meter %d: %v", eui, err)
		}
		if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{eui}}); err != nil {
			t.Errorf("removing meter %d: %v", eui, err)
		}
	}
	if _, err := put(t, g, joined(9, 1)); err != nil {
		t.Errorf("an import with no handover: %v", err)
	}
	if _, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: full.DevEuis[:1]}); err != nil {
		t.Errorf("repeating an erasure: %v", err)
	}
	if _, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{9}}); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("one erasure too many gave %v", err)
	}
}

func TestAHandoverThatWaitsForAShardHoldsUpNoOtherImport(t *testing.T) {
	c, g := newCluster(2)
	gone, heir := joined(1, 1), joined(1, 1)
	heir.DevEui, heir.InUse = 2, true
	mustPut(t, g, gone)
	if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil {
		t.Fatal(err)
	}
	home := g.shardOf(gone.DevAddr)
	g.Shards.Execute = func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
		if number != home && command.GetErase() != nil {
			return nil, c.failure
		}
		return c.execute(ctx, number, command)
	}
	other := joined(3, 1)
	for other.DevAddr == gone.DevAddr || g.shardOf(other.DevAddr) != home {
		other.DevAddr++
	}
	for range 2 {
		if _, err := put(t, g, heir); err == nil {
			t.Error("the handover did not wait")
		}
		mustPut(t, g, other)
	}
}

func TestACensusBringsAnEmptiedShardIntoTheOthersEpoch(t *testing.T) {
	c, g := newCluster(2)
	if _, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil {
		t.Fatal(err)
	}
	empty, _ := newCluster(1)
	c.states[0], c.leaders[0] = empty.states[0], empty.leaders[0]
	c.fork(t, 0, 1)
	c.takeCensus(t, g, 0)
	_, flags := shard.Cold(c.states[0]).LastErasure()
	if own, others := c.states[0].Erased().Epochs().Now(), c.states[1].Erased().Epochs().Now(); own != others || !flags {
		t.Errorf("it is in epoch %d, beside %d. It flags earlier reports: %v", own, others, flags)
	}
}

func TestAnErasureThatCannotBeRecordedLeavesTheExternalID(t *testing.T) {
	c, g := newCluster(2)
	m := joined(1, 1)
	m.ExternalId = new("W-2291-004")
	mustPut(t, g, m)
	for _, failure := range []error{c.failure, nil} {
		g.Erasing.BeforeIDsGo = func(func(context.Context)) error { return failure }
		_, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}})
		if id, _ := g.LabelOf(t.Context(), 1); !errors.Is(err, failure) || id != "" != (failure != nil) {
			t.Errorf("it gave %v, and left the id %q", err, id)
		}
	}
}

func TestALargeErasuresTicketOutlastsTheWaitForItsRecord(t *testing.T) {
	c, g := newCluster(1)
	withTicket := func() Registry {
		c.clock++
		return Registry{Shards: g.Shards.Under(&commandpb.Ticket{Clocks: map[uint32]uint64{1: c.clock}}, time.Unix(1, 0))}
	}
	m, other := joined(1, 1), joined(2*alwaysRemembered, 1)
	m.ExternalId = new("W-2291-004")
	mustPut(t, g, m)
	request, erasing := &api.RemoveMetersRequest{}, withTicket()
	for eui := range uint64(alwaysRemembered + 1) {
		request.DevEuis = append(request.DevEuis, eui+1)
	}
	erasing.Erasing.BeforeIDsGo = func(goesOn func(context.Context)) error {
		for range 40 * time.Second / GoesOnEvery {
			c.clock += uint64(GoesOnEvery)
			c.orders[0].Forget(c.clock)
			mustPut(t, withTicket(), other)
			goesOn(t.Context())
		}
		return nil
	}
	if _, err := erasing.EraseMeters(t.Context(), request); err != nil {
		t.Error(err)
	}
}

func TestAnErasuresRecordCoversWhatWasDeliveredWhileItRan(t *testing.T) {
	d := newDeviceModel(t)
	d.takeBackup()
	var during *heardFrame
	g := d.registry()
	execute := g.Shards.Execute
	g.Shards.Execute = func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
		if command.GetEnd() != nil {
			during = d.hear(false, false)
			d.arrive(during)
		}
		return execute(ctx, number, command)
	}
	g.Erasing.OnWithheld = func(r *backuppb.ErasureRecord) { d.records = append(d.records, r) }
	_, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}})
	d.must(err)
	during.withheld = true
	d.loseSite(nil)
	d.must(d.check())
}
