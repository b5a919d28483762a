package registry

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/sessions"
)

// twinOf returns another meter's session under an EUI.
func twinOf(m *api.Meter, eui uint64) *api.Meter {
	return &api.Meter{DevEui: eui, DevAddr: m.DevAddr, NwkSKey: m.NwkSKey, AppSKey: bytes.Repeat([]byte{1}, 16)}
}

func currentOf(t *testing.T, g Registry, eui uint64) (addrs []uint32) {
	t.Helper()
	for _, s := range sessionsOf(t, g, eui) {
		if s.State == api.SessionState_SESSION_STATE_CURRENT {
			addrs = append(addrs, s.DevAddr)
		}
	}
	return addrs
}

func TestTwinsInOneCallChangeNothing(t *testing.T) {
	_, g := newCluster(3)
	if _, err := put(t, g, joined(1, 1), twinOf(joined(1, 1), 2)); status.Code(err) != codes.InvalidArgument || len(sessionsOf(t, g, 1)) > 0 {
		t.Fatalf("got %v", err)
	}
}

func TestARefusedTwinLeavesItsMeterAsItWas(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		c, g := newCluster(3)
		mustPut(t, g, joined(1, 1), joined(2, 1), joined(4, 1))
		call := []*api.Meter{twinOf(joined(1, 1), 2), joined(3, 1), joined(4, 2), twinOf(joined(2, 1), 4)}
		c.left = rapid.IntRange(0, 20).Draw(rt, "commands before the failure")
		_, _ = put(t, g, call...)
		c.left = -1
		if rapid.Bool().Draw(rt, "an import in between") {
			mustPut(t, g, joined(2, 1))
		}
		_, err := put(t, g, call...)
		if details := status.Convert(err).Details(); status.Code(err) != codes.AlreadyExists || len(details[0].(*api.PutMetersResponse).Conflicts) != 2 {
			rt.Fatalf("got %v", err)
		}
		if r := mustPut(t, g, joined(1, 1), joined(2, 1), joined(3, 1), joined(4, 2)); r.Known != 4 {
			rt.Fatalf("putting the right sessions gave %v", r)
		}
		c.pass(t, 2*sessions.Grace)
		for eui, join := range map[uint64]uint32{1: 1, 2: 1, 3: 1, 4: 2} {
			if got := currentOf(t, g, eui); len(got) != 1 || got[0] != joined(eui, join).DevAddr {
				rt.Fatalf("meter %d has %v", eui, sessionsOf(t, g, eui))
			}
		}
	})
}

func TestOfTwinsThatArePutAtOnceOneIsTaken(t *testing.T) {
	_, g := newCluster(3)
	var calls sync.WaitGroup
	var taken atomic.Int32
	for eui := range uint64(16) {
		calls.Go(func() {
			if _, err := put(t, g, twinOf(joined(1, 1), eui+1)); err == nil {
				taken.Add(1)
			}
		})
	}
	calls.Wait()
	listed := 0
	for eui := range uint64(16) {
		if _, err := g.GetMeter(t.Context(), &api.GetMeterRequest{DevEui: eui + 1}); err == nil {
			listed++
		}
	}
	if taken.Load() != 1 || listed != 1 {
		t.Fatalf("%d were taken, and %d are listed", taken.Load(), listed)
	}
}

// pass lets time go by, in steps in which each shard has an entry.
func (c *cluster) pass(t testing.TB, d time.Duration) {
	t.Helper()
	const steps = 4
	for range steps {
		c.now += d / steps
		for number, l := range c.leaders {
			l.Execute(leader.Nobody, nil)
			if _, err := c.run(number); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func (c *cluster) storedBytes(t *testing.T) int {
	t.Helper()
	var stored bytes.Buffer
	for _, s := range c.states {
		image := s.Capture()
		if err := image.Write(&stored); err != nil {
			t.Fatal(err)
		}
		image.Release()
	}
	return stored.Len()
}

func TestARejoinLeavesOnlyATombstone(t *testing.T) { rejoinOften(t, 0, 18) }

func TestARejoinLeavesNothingOutsideTheArchive(t *testing.T) { rejoinOften(t, 100, 0) }

func rejoinOften(t *testing.T, archiveAt uint32, tombstone int) {
	const meters, joins, settled = 200, 40, 5
	c, g := newCluster(1)
	c.leaders[0].Sweeping.ArchiveAt = archiveAt
	var before int
	for join := range uint32(joins) {
		var fleet []*api.Meter
		for eui := range uint64(meters) {
			fleet = append(fleet, joined(eui+1, join))
		}
		mustPut(t, g, fleet...)
		c.pass(t, 14*24*time.Hour)
		if join == settled {
			before = c.storedBytes(t)
		}
	}
	if each := (c.storedBytes(t) - before) / meters / (joins - 1 - settled); each > tombstone {
		t.Errorf("a rejoin costs %d bytes for good", each)
	}

	// An old export displaces nothing, and going back needs a removal, as for a session that is still listed.
	if r := mustPut(t, g, joined(1, 3)); r.Superseded != 1 || currentOf(t, g, 1)[0] != joined(1, joins-1).DevAddr {
		t.Errorf("an old session gave %v, and then %v", r, sessionsOf(t, g, 1))
	}
	if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil {
		t.Fatal(err)
	}
	if r := mustPut(t, g, joined(1, 3)); r.Added != 1 || currentOf(t, g, 1)[0] != joined(1, 3).DevAddr {
		t.Errorf("after a removal it gave %v, and then %v", r, sessionsOf(t, g, 1))
	}
}

func TestAReplacedFleetLeavesNothingOutsideTheArchive(t *testing.T) {
	const meters, fleets, parts = 200, 20, 3
	c, g := newCluster(1)
	c.leaders[0].Sweeping.ArchiveAt = meters
	forget := func() {
		for part := range parts {
			if err := g.Forget(t.Context(), c.states[0].Struck(part, parts)); err != nil {
				t.Fatal(err)
			}
		}
	}
	var sizes []int
	for fleet := range uint64(fleets) {
		var all []*api.Meter
		removal := &api.RemoveMetersRequest{}
		for eui := fleet*meters + 1; eui <= (fleet+1)*meters; eui++ {
			all, removal.DevEuis = append(all, joined(eui, 1)), append(removal.DevEuis, eui)
		}
		mustPut(t, g, all...)
		if _, err := g.RemoveMeters(t.Context(), removal); err != nil {
			t.Fatal(err)
		}
		forget()
		if got := sessionsOf(t, g, all[0].DevEui); len(got) != 1 {
			t.Fatalf("a meter that was just removed has the sessions %v", got)
		}
		c.pass(t, 14*24*time.Hour)
		forget()
		sizes = append(sizes, c.storedBytes(t))
	}
	if sizes[fleets-1] > sizes[0] {
		t.Errorf("the state's size went %v", sizes)
	}
}

func TestAMeterThatIsBeingAddedAgainIsNotForgotten(t *testing.T) {
	c, g := newCluster(1)
	mustPut(t, g, joined(1, 1))
	if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil {
		t.Fatal(err)
	}
	c.pass(t, 14*24*time.Hour)
	refs := c.states[0].Struck(0, 1)
	if _, err := g.enrol(t.Context(), refs); err != nil || g.Forget(t.Context(), refs) != nil {
		t.Fatal(err)
	}
	if r := mustPut(t, g, joined(1, 1)); r.Known != 1 || len(c.states[0].Struck(0, 1)) > 0 {
		t.Errorf("it gave %v, and %v are struck", r, c.states[0].Struck(0, 1))
	}
}

func TestAnAbortedCallSaysWhatItDid(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		c, g := newCluster(3)
		mustPut(t, g, joined(1, 1), joined(2, 1))
		c.failure, c.left = status.Error(codes.Aborted, "late"), rapid.IntRange(0, 12).Draw(rt, "commands of the put")
		var added, rekeyed, removed uint32
		for done := false; !done; c.left = -1 {
			r, err := put(t, g, joined(1, 1), joined(2, 2), joined(3, 1), joined(4, 1), joined(5, 1))
			for _, detail := range status.Convert(err).Details() {
				r = detail.(*api.PutMetersResponse)
			}
			added, rekeyed, done = added+r.GetAdded(), rekeyed+r.GetRekeyed(), err == nil
		}
		c.left = rapid.IntRange(0, 6).Draw(rt, "commands of the removal")
		for done := false; !done; c.left = -1 {
			r, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1, 2, 3, 4, 9}})
			if err != nil {
				r = nil
			}
			for _, detail := range status.Convert(err).Details() {
				r = detail.(*api.RemoveMetersResponse)
			}
			removed, done = removed+r.GetRemoved(), err == nil
		}
		if added != 3 || rekeyed != 1 || removed != 4 {
			rt.Fatalf("%d were added, %d re-keyed and %d removed", added, rekeyed, removed)
		}
	})
}

func TestACallThatWouldHoldOthersUpIsRefusedAndChangesNothing(t *testing.T) {
	for name, meter := range map[string]func(i int) *api.Meter{
		"one EUI": func(i int) *api.Meter { return joined(1, uint32(i)) },
		"one address": func(i int) *api.Meter {
			return with(joined(uint64(1+i), 0), &api.Meter{DevAddr: 7, NwkSKey: fmt.Appendf(nil, "%16d", i)})
		},
		"Latin-1": func(i int) *api.Meter { return with(joined(uint64(1+i), 0), &api.Meter{Type: new("Wasserz\xe4hler")}) },
	} {
		c, g := newCluster(1)
		request := &api.PutMetersRequest{}
		for i := range mostAtOneAddress + 1 {
			request.Meters = append(request.Meters, meter(i))
		}
		if _, err := g.PutMeters(t.Context(), request); status.Code(err) != codes.InvalidArgument || c.states[0].Totals().Sessions > 0 {
			t.Errorf("%s: %v", name, err)
		}
	}
}
