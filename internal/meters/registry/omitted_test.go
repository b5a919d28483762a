package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

func fullMeter() *api.Meter {
	return with(joined(1, 1), &api.Meter{
		Profile: api.Profile_PROFILE_FULL, Fport: 2, Confirmed: true, Adr: true, ReadingBytes: 32, IntervalS: new(uint32(900)), Type: new("w2"),
		OtherFormats: []*api.UplinkFormat{{ReadingBytes: 96, Fport: 3}},
	})
}

const fullSettings = "PROFILE_FULL 2 true true 32 900 w2 96@3 false"

func newestSettings(t *testing.T, g Registry) string {
	t.Helper()
	all := sessionsOf(t, g, 1)
	s := all[len(all)-1]
	text := fmt.Sprint(s.Profile, s.Fport, s.Confirmed, s.Adr, s.ReadingBytes, s.IntervalS, " ", s.Type)
	for _, f := range s.OtherFormats {
		text += fmt.Sprintf(" %d@%d %t", f.ReadingBytes, f.Fport, f.Confirmed)
	}
	return text
}

func TestAHeaderKeepsThePartsThatNobodyGave(t *testing.T) {
	bare := func(join uint32) *api.Meter {
		return with(joined(1, join), &api.Meter{Profile: api.Profile_PROFILE_FULL, Fport: 1, KeepFport: true, KeepConfirmed: true, KeepAdr: true, KeepOtherFormats: true})
	}
	for join := uint32(1); join <= 2; join++ {
		_, g := newCluster(3)
		mustPut(t, g, fullMeter())
		if mustPut(t, g, bare(join)); newestSettings(t, g) != fullSettings {
			t.Errorf("join %d has %s", join, newestSettings(t, g))
		}
		m := bare(join)
		m.Fport, m.KeepFport, m.KeepOtherFormats, m.OtherFormats = 7, false, false, []*api.UplinkFormat{{ReadingBytes: 12, Fport: 4, UsualConfirmed: true}}
		if mustPut(t, g, m); newestSettings(t, g) != "PROFILE_FULL 7 true true 32 900 w2 12@4 true" {
			t.Errorf("join %d has %s", join, newestSettings(t, g))
		}
	}
	_, g := newCluster(3)
	if mustPut(t, g, bare(1)); newestSettings(t, g) != "PROFILE_FULL 1 false false 0 0 " {
		t.Errorf("a new meter has %s", newestSettings(t, g))
	}
}

func TestTwoFormatsOfOneLengthAreRefusedInTwoStepsToo(t *testing.T) {
	for join := uint32(1); join <= 2; join++ {
		for _, given := range []*api.Meter{
			{ReadingBytes: 96},
			{Profile: api.Profile_PROFILE_LEAN, Fport: 2, OtherFormats: []*api.UplinkFormat{{ReadingBytes: 32, Fport: 3}}},
		} {
			_, g := newCluster(3)
			mustPut(t, g, fullMeter())
			_, err := put(t, g, with(joined(1, join), given))
			if status.Code(err) != codes.InvalidArgument || len(sessionsOf(t, g, 1)) != 1 || newestSettings(t, g) != fullSettings {
				t.Errorf("join %d with %v gave %v, and left %s", join, given, err, newestSettings(t, g))
			}
		}
	}
}

func TestOldKnowledgeUndoesNoRemoval(t *testing.T) {
	_, g := newCluster(3)
	mustPut(t, g, joined(1, 1))
	if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil {
		t.Fatal(err)
	}
	r := mustPut(t, g, with(joined(1, 1), &api.Meter{UnlessRemoved: true}), with(joined(2, 1), &api.Meter{UnlessRemoved: true}))
	if fmt.Sprint(r.RemovedDevEuis) != "[1]" || r.Added != 1 || isLive(sessionsOf(t, g, 1)[0]) {
		t.Errorf("%v, and the removed meter has %v", r, sessionsOf(t, g, 1))
	}
}

func TestOldKnowledgeUndoesNoErasure(t *testing.T) {
	for _, hadIt := range []bool{false, true} {
		c, g := newCluster(3)
		if hadIt {
			mustPut(t, g, joined(1, 1))
		}
		refusedAfterErasure := func(guard *api.Meter) *api.Meter {
			t.Helper()
			c.pass(t, time.Second)
			if _, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil {
				t.Fatal(err)
			}
			r := mustPut(t, g, with(joined(1, 2), guard))
			if fmt.Sprint(r.RemovedDevEuis) != "[1]" || r.Added != 0 {
				t.Fatalf("if the cluster had the meter (%t), a put with %v gives %v", hadIt, guard, r)
			}
			return &api.Meter{UnlessErasedAfter: new(r.LastErasures[1])}
		}
		refusedAfterErasure(&api.Meter{UnlessErasedAfter: new(uint64(0))})
		fresh := refusedAfterErasure(refusedAfterErasure(&api.Meter{UnlessRemoved: true}))
		if r := mustPut(t, g, with(joined(1, 2), fresh)); r.Added != 1 {
			t.Errorf("knowledge from after the erasure gives %v", r)
		}
		if r := mustPut(t, g, with(joined(1, 3), &api.Meter{UnlessRemoved: true})); r.Rekeyed != 1 {
			t.Errorf("the next join gives %v", r)
		}
	}
}

// freeDueRows does the leaders' sweep at once.
func (c *cluster) freeDueRows(t *testing.T) {
	for number := range c.states {
		if _, err := c.execute(t.Context(), number, &commandpb.Command{Op: &commandpb.Command_Bury{Bury: &commandpb.Rows{Rows: []uint32{0, 1, 2}}}}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestADisabledMeterComesBackWithItsSettings(t *testing.T) {
	for join := uint32(1); join <= 2; join++ {
		for _, removedToo := range []bool{false, true} {
			c, g := newCluster(3)
			mustPut(t, g, fullMeter())
			for _, keep := range []bool{true, !removedToo} {
				if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}, KeepSettings: keep}); err != nil {
					t.Fatal(err)
				}
			}
			c.now += 400 * 24 * time.Hour
			c.freeDueRows(t)
			mustPut(t, g, with(joined(1, join), &api.Meter{InUse: true}))
			if got := newestSettings(t, g); (got == fullSettings) == removedToo {
				t.Errorf("join %d, removed too %t: it has %s", join, removedToo, got)
			}
		}
	}
}

func TestTwinsThatAreBothInUseAreNeverStoredSingly(t *testing.T) {
	twins := func() []*api.Meter {
		return []*api.Meter{with(joined(1, 1), &api.Meter{InUse: true}), with(joined(1, 1), &api.Meter{DevEui: 2, InUse: true})}
	}
	c, g := newCluster(1)
	_, err := put(t, g, twins()...)
	if totals := c.states[0].Totals(); status.Code(err) != codes.AlreadyExists || totals.Sessions != 2 || totals.KeyConflicts != 2 {
		t.Errorf("%v, and the shard has %v", err, totals)
	}
}

func TestARemovedMeterComesBackWithItsSettings(t *testing.T) {
	for name, c := range map[string]struct {
		sessions []*api.Meter
		want     string
	}{
		"the same session": {[]*api.Meter{joined(1, 1)}, fullSettings},
		"new keys":         {[]*api.Meter{joined(1, 2)}, fullSettings},
		"a header alone":   {[]*api.Meter{with(joined(1, 2), &api.Meter{Profile: api.Profile_PROFILE_LEAN, Fport: 5})}, "PROFILE_LEAN 5 false false 32 900 w2"},
		"two sessions":     {[]*api.Meter{with(joined(1, 2), &api.Meter{Profile: api.Profile_PROFILE_LEAN, Fport: 5}), joined(1, 3)}, "PROFILE_LEAN 5 false false 32 900 w2"},
	} {
		_, g := newCluster(3)
		mustPut(t, g, fullMeter())
		if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil {
			t.Fatal(err)
		}
		if mustPut(t, g, c.sessions...); newestSettings(t, g) != c.want {
			t.Errorf("with %s it has %s", name, newestSettings(t, g))
		}
	}
}

// A put is held up before any one of its commands, while a whole call sets the port. Either call may have the earlier ticket.
func TestAPutResetsNoSettingThatWasSetMeanwhile(t *testing.T) {
	for variant := range 4 * 12 {
		join, setIsEarlier, pauseAt := uint32(1+variant%2), variant/2%2 == 0, int32(variant/4)
		c, g := newCluster(16)
		mustPut(t, g, fullMeter())
		putTicket, setTicket := c.ticket(), c.ticket()
		if setIsEarlier {
			putTicket, setTicket = setTicket, putTicket
		}
		set := func(ticket *commandpb.Ticket) error {
			port := &api.Meter{DevEui: 1, Profile: api.Profile_PROFILE_PLAIN, KeepProfile: true, Fport: 9, KeepConfirmed: true, KeepAdr: true, KeepOtherFormats: true}
			_, err := Registry{Shards: g.Shards.Under(ticket, time.Time{})}.ConfigureMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{port}})
			return err
		}
		keys := func() *api.Meter {
			return with(joined(1, join), &api.Meter{Profile: api.Profile_PROFILE_FULL, KeepFport: true, KeepConfirmed: true, KeepAdr: true, KeepOtherFormats: true})
		}
		var commands atomic.Int32
		setErr := errors.New("not tried")
		slow := fanout.Shards{Map: g.Shards.Map, Execute: func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
			if commands.Add(1) == pauseAt+1 {
				setErr = set(setTicket)
			}
			return c.execute(ctx, number, command)
		}}
		if _, err := put(t, Registry{Shards: slow.Under(putTicket, time.Time{})}, keys()); err != nil {
			mustPut(t, g, keys())
		}
		if setErr != nil {
			setErr = set(c.ticket())
		}
		if got := newestSettings(t, g); setErr != nil || got != strings.Replace(fullSettings, " 2 ", " 9 ", 1) {
			t.Errorf("join %d, set first %t, pause at %d: %v, and it has %s", join, setIsEarlier, pauseAt, setErr, got)
		}
	}
}

func TestAHeaderIsTakenWithoutAProfile(t *testing.T) {
	port := func(join uint32) *api.Meter {
		return with(joined(1, join), &api.Meter{KeepProfile: true, Fport: 9, KeepConfirmed: true, KeepAdr: true, KeepOtherFormats: true})
	}
	for join := uint32(1); join <= 2; join++ {
		_, g := newCluster(3)
		mustPut(t, g, fullMeter())
		if mustPut(t, g, port(join)); newestSettings(t, g) != "PROFILE_FULL 9 true true 32 900 w2 96@3 false" {
			t.Errorf("join %d has %s", join, newestSettings(t, g))
		}
	}
	_, g := newCluster(3)
	if mustPut(t, g, port(1)); newestSettings(t, g) != "PROFILE_PLAIN 9 false false 0 0 " {
		t.Errorf("a new meter has %s", newestSettings(t, g))
	}
}

func TestAnOfferThatWasNeverUsedGivesNoSessionItsSettings(t *testing.T) {
	onPort := func(m *api.Meter, fport uint32) *api.Meter {
		return with(m, &api.Meter{Profile: api.Profile_PROFILE_FULL, Fport: fport, KeepFport: fport == 0})
	}
	story := func(offeredOn uint32, removed bool) error {
		_, g := newCluster(3)
		mustPut(t, g, onPort(joined(1, 1), 2), onPort(offered(2), offeredOn))
		mustPut(t, g, onPort(joined(1, 3), 1))
		if removed {
			if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil {
				t.Fatal(err)
			}
		}
		mustPut(t, g, onPort(joined(1, 4), 0))
		for _, s := range sessionsOf(t, g, 1) {
			if s.State == api.SessionState_SESSION_STATE_CURRENT && s.Fport == 1 {
				return nil
			}
		}
		return fmt.Errorf("after an offer on port %d, the new session lacks port 1. It was removed: %t", offeredOn, removed)
	}
	if err := errors.Join(story(2, false), story(2, true), story(9, false), story(9, true)); err != nil {
		t.Error(err)
	}
}

func TestARemovedMeterReturnsWithTheSettingsOfItsLastCurrentSession(t *testing.T) {
	onPort := func(m *api.Meter, fport uint32) *api.Meter {
		return with(m, &api.Meter{Profile: api.Profile_PROFILE_FULL, Fport: fport, KeepFport: fport == 0})
	}
	var removal *api.Meter
	for name, steps := range map[string][]*api.Meter{
		"after two offers":           {onPort(joined(1, 1), 3), onPort(offered(2), 8), onPort(offered(3), 9)},
		"after a return":             {onPort(joined(1, 1), 2), onPort(offered(2), 9), removal, onPort(joined(1, 3), 3)},
		"after its session's return": {onPort(joined(1, 1), 2), onPort(offered(2), 9), removal, onPort(joined(1, 1), 3)},
		"after the offer's return":   {onPort(joined(1, 1), 2), onPort(offered(2), 9), removal, onPort(joined(1, 2), 3)},
		"after the offer was taken":  {onPort(joined(1, 1), 2), onPort(offered(2), 3), onPort(joined(1, 2), 0)},
	} {
		for _, disabled := range []bool{false, true} {
			_, g := newCluster(3)
			for _, m := range append(steps, removal, onPort(joined(1, 7), 0)) {
				if m != removal {
					mustPut(t, g, proto.CloneOf(m))
				} else if _, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}, KeepSettings: disabled}); err != nil {
					t.Fatal(err)
				}
			}
			all := sessionsOf(t, g, 1)
			if !slices.ContainsFunc(all, func(s *api.SessionInfo) bool { return s.Session == record.SessionID(joined(1, 7)) && s.Fport == 3 }) {
				t.Errorf("%s, disabled %t: it has %v", name, disabled, all)
			}
		}
	}
}

func TestAFlagThatAKeptFormatSharesIsChangedOnlyWithTheFormats(t *testing.T) {
	for shared, want := range map[bool]codes.Code{true: codes.InvalidArgument, false: codes.OK} {
		_, g := newCluster(3)
		wrong := fullMeter()
		wrong.OtherFormats[0].Confirmed = shared
		mustPut(t, g, wrong)
		_, err := put(t, g, with(joined(1, 1), &api.Meter{KeepProfile: true, KeepFport: true, KeepAdr: true, KeepOtherFormats: true}))
		if got := newestSettings(t, g); status.Code(err) != want || got != fmt.Sprintf("PROFILE_FULL 2 %t true 32 900 w2 96@3 %[1]t", shared) {
			t.Errorf("the put gives %v, and the meter has %s", err, got)
		}
	}
}
