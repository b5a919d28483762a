package registry

import (
	"bytes"
	"context"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/numbering"
)

func (c *cluster) fork(t *testing.T, number int, era uint64) {
	t.Helper()
	if err := c.states[number].Follow(c.elect(c.states[number]).Fork(numbering.Base(era, 0))); err != nil {
		t.Fatal(err)
	}
}

// takeCensus fails after a page, and then after the steps that a stray needs.
func (c *cluster) takeCensus(t *testing.T, g Registry, home int) {
	t.Helper()
	defer func() { c.left = -1 }()
	census := NewCensus(home, shard.CensusOwed(c.states[home]))
	for try := range 20 {
		if c.left = 2 + try%2*8; census.Take(t.Context(), g.Shards) == nil {
			return
		}
	}
	t.Fatal("the census does not end")
}

func TestAfterItsCensusARemovalAsksOtherShardsOnlyForColdKeys(t *testing.T) {
	c, g := newCluster(4)
	m, home := lean(1, 1, 1), g.homeOf(1)
	mustPut(t, g, m)
	c.fork(t, home, 1)
	c.takeCensus(t, g, home)
	g.Shards.Execute = func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
		if number != home && number != g.shardOf(m.DevAddr) {
			if command.GetDestroyKeys() == nil {
				t.Errorf("shard %d got %v", number, command)
			}
			return nil, c.failure
		}
		return c.execute(ctx, number, command)
	}
	if r, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err == nil || r.Removed != 1 || c.hear(t, g, m, 1, 0) > 0 {
		t.Errorf("it gave %v and %v", r, err)
	}
}

func TestACensusOfSeveralPagesListsEachLostSessionOnce(t *testing.T) {
	c, g := newCluster(2)
	lost, fleet := 0, &api.PutMetersRequest{}
	for eui := range uint64(140_000) {
		m := joined(eui+1, 1)
		if g.homeOf(m.DevEui) == 0 && g.shardOf(m.DevAddr) == 1 {
			lost++
		}
		if fleet.Meters = append(fleet.Meters, m); len(fleet.Meters) == 10_000 {
			mustPut(t, g, fleet.Meters...)
			fleet.Meters = nil
		}
	}
	empty, _ := newCluster(1)
	c.states[0], c.leaders[0] = empty.states[0], empty.leaders[0]
	for era := range uint64(2) {
		c.fork(t, 0, era+1)
		c.takeCensus(t, g, 0)
		if listed := len(c.states[0].Struck(0, 1)); listed != lost {
			t.Fatalf("it lists %d of %d", listed, lost)
		}
	}
}

func TestACensusCountsForItsOwnForkThroughARestartAndASplit(t *testing.T) {
	for _, lostAgain := range []bool{false, true} {
		c, g := newCluster(1)
		mustPut(t, g, lean(1, 1, 1))
		c.fork(t, 0, 1)
		census := NewCensus(0, shard.CensusOwed(c.states[0]))
		if lostAgain {
			c.fork(t, 0, 2)
		}
		var image bytes.Buffer
		loaded := shard.New(frame.Default(), noFeed{}, noFeed{})
		if err := census.Take(t.Context(), g.Shards); err != nil {
			t.Fatal(err)
		}
		captured := c.states[0].Capture()
		if captured.Write(&image) != nil || loaded.Read(&image) != nil {
			t.Fatal("the image does not load")
		}
		captured.Release()
		split := &commandpb.Split{Range: &api.HashRange{Of: 1}, Children: []uint32{1, 2}}
		if _, err := c.execute(t.Context(), 0, &commandpb.Command{Op: &commandpb.Command_Split{Split: split}}); err != nil {
			t.Fatal(err)
		}
		for i, state := range []*shard.State{loaded, c.states[0].TakeHalves()[1].State(noFeed{}, noFeed{})} {
			if owed := shard.CensusOwed(state) != 0; owed != lostAgain {
				t.Errorf("state %d: owed is %v, and lostAgain %v", i, owed, lostAgain)
			}
		}
	}
}
