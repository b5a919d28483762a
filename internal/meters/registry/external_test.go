package registry

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// sameHash returns two ids that a bearer's shard cannot tell apart.
func sameHash() (string, string) {
	seen := map[cold.IDHash]string{}
	for i := 0; ; i++ {
		id := fmt.Sprint("w", i)
		if other, has := seen[cold.HashOfID(id)]; has {
			return other, id
		}
		seen[cold.HashOfID(id)] = id
	}
}

func TestAMeterIsFoundByJustItsExternalIDAfterAnyHistory(t *testing.T) {
	a, b := sameHash()
	names := []string{a, b, "SN-1", "sn-1", "Zähler 7"}
	rapid.Check(t, func(r *rapid.T) {
		c, g := newCluster(3)
		for _, l := range c.leaders {
			l.Sweeping.ArchiveAt = rapid.Uint32Range(1, 4).Draw(r, "records in a batch")
		}
		meter, anyID := rapid.Uint64Range(1, 4), rapid.SampledFrom(append(names, ""))
		want, live, joins := map[uint64]string{}, map[uint64]bool{}, uint32(0)
		tags := map[uint64]map[string]string{1: {}, 2: {}, 3: {}, 4: {}}
		twice := func(r *rapid.T, call func() error) {
			c.left = rapid.IntRange(0, 30).Draw(r, "commands before the failure")
			_ = call()
			if c.left = -1; call() != nil {
				r.Fatal("the repeat failed")
			}
		}
		putWith := func(eui uint64, id *string) func() error {
			joins++
			m := with(joined(eui, joins), &api.Meter{ExternalId: id})
			live[eui] = true
			return func() error { _, err := put(t, g, m); return err }
		}
		r.Repeat(map[string]func(*rapid.T){
			"join": func(r *rapid.T) { twice(r, putWith(meter.Draw(r, "meter"), nil)) },
			"import": func(r *rapid.T) {
				eui, id := meter.Draw(r, "meter"), anyID.Draw(r, "id")
				twice(r, putWith(eui, &id))
				want[eui] = id
			},
			"set": func(r *rapid.T) {
				eui, id := meter.Draw(r, "meter"), anyID.Draw(r, "id")
				twice(r, func() error {
					_, err := g.ConfigureMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{{DevEui: eui, ExternalId: new(id)}}})
					return err
				})
				if live[eui] || id == "" {
					want[eui] = id
				}
			},
			"tag": func(r *rapid.T) {
				eui, name, value := meter.Draw(r, "meter"), rapid.SampledFrom([]string{"wave", "Bezirk ü"}).Draw(r, "tag"), rapid.SampledFrom([]string{"", "3", "a=b"}).Draw(r, "value")
				twice(r, func() error {
					_, err := g.ConfigureMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{{DevEui: eui, Tags: []*api.Tag{{Name: name, Value: value}}}}})
					return err
				})
				if value == "" {
					delete(tags[eui], name)
				} else if live[eui] {
					tags[eui][name] = value
				}
			},
			"remove": func(r *rapid.T) {
				eui := meter.Draw(r, "meter")
				twice(r, func() error {
					_, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{eui}})
					return err
				})
				live[eui] = false
			},
			"erase, after an import that nobody repeated": func(r *rapid.T) {
				eui := meter.Draw(r, "meter")
				c.left = rapid.IntRange(0, 12).Draw(r, "commands of the import")
				_ = putWith(eui, new(anyID.Draw(r, "id")))()
				twice(r, func() error {
					_, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{eui}})
					return err
				})
				live[eui], want[eui], tags[eui] = false, "", map[string]string{}
			},
			"spill": func(*rapid.T) { c.pass(t, 8*time.Second) },
			"": func(r *rapid.T) {
				for eui := range tags { // as a feed's stream reads them
					labels, err := shard.LabelsIn(c.states[g.homeOf(eui)]).Labels([]uint64{99, eui})
					if labels == nil {
						labels = make([]cold.Label, 2)
					}
					if err != nil || labels[0] != "" || labels[1].ExternalID() != want[eui] || !maps.Equal(api.TagMap(labels[1].Tags()), tags[eui]) {
						r.Fatalf("meter %d has %q (%v), want %q and %v", eui, labels, err, want[eui], tags[eui])
					}
				}
				for _, id := range names {
					var named, noted, got, bearers []uint64
					for eui := range uint64(5) {
						if strings.EqualFold(want[eui], id) {
							named = append(named, eui)
						}
						if want[eui] != "" && cold.HashOfID(want[eui]) == cold.HashOfID(id) {
							noted = append(noted, eui)
						}
					}
					found, err := g.FindMeters(t.Context(), &api.FindMetersRequest{ExternalIds: []string{id}})
					for _, m := range found.GetMeters() {
						if got = append(got, m.DevEui); m.ExternalId != want[m.DevEui] {
							r.Fatalf("meter %d has %q, want %q", m.DevEui, m.ExternalId, want[m.DevEui])
						}
					}
					hash := uint32(cold.HashOfID(id))
					stored, _ := c.execute(t.Context(), g.shardOfHash(hash), &commandpb.Command{Op: &commandpb.Command_ReadIds{ReadIds: &commandpb.ReadIDs{Hashes: []uint32{hash}}}})
					for _, e := range stored.GetExternalIds() {
						bearers = append(bearers, e.DevEui)
					}
					if err != nil || !slices.Equal(got, named) || !slices.Equal(bearers, noted) {
						r.Fatalf("%q finds %v among %v (%v), want %v among %v", id, got, bearers, err, named, noted)
					}
				}
			},
		})
	})
}

// A backup copies each shard at its own moment, so the notes of a meter's earlier and later ids can be restored beside its present one.
func TestAnErasureReachesTheNotesOfIDsThatTheMetersHomeLacks(t *testing.T) {
	for _, archiveAt := range []uint32{1, 1000} {
		c, g := newCluster(3)
		for _, l := range c.leaders {
			l.Sweeping.ArchiveAt = archiveAt
		}
		mustPut(t, g, with(joined(1, 1), &api.Meter{ExternalId: new("SN-0")}))
		var hashes []uint32
		for i := range 8 {
			hash := uint32(cold.HashOfID(fmt.Sprint("SN-", i)))
			torn := &commandpb.WriteIDs{AddBearers: []*commandpb.ExternalID{{DevEui: 1, Hash: hash}, {DevEui: 2, Hash: hash}}}
			if _, err := c.execute(t.Context(), g.shardOfHash(hash), &commandpb.Command{Op: &commandpb.Command_WriteIds{WriteIds: torn}}); err != nil {
				t.Fatal(err)
			}
			hashes = append(hashes, hash)
		}
		c.pass(t, 8*time.Second)
		if _, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}}); err != nil {
			t.Fatal(err)
		}
		for _, hash := range hashes {
			stored, err := c.execute(t.Context(), g.shardOfHash(hash), &commandpb.Command{Op: &commandpb.Command_ReadIds{ReadIds: &commandpb.ReadIDs{Hashes: []uint32{hash}}}})
			if left := stored.GetExternalIds(); len(left) != 1 || left[0].DevEui != 2 {
				t.Errorf("the index has %v (%v), want only meter 2", left, err)
			}
		}
	}
}

func TestBadExternalIDsAreRefusedAndARefusedMeterGetsNone(t *testing.T) {
	_, g := newCluster(2)
	var filledDown []*api.Meter
	for eui := range uint64(mostWithOneID + 1) {
		filledDown = append(filledDown, with(joined(eui+1, 1), &api.Meter{ExternalId: new("n/a")}))
	}
	calls := [][]*api.Meter{filledDown}
	for _, id := range []string{"two\nlines", " padded", strings.Repeat("x", 65)} {
		calls = append(calls, []*api.Meter{with(joined(1, 1), &api.Meter{ExternalId: &id})})
	}
	for _, meters := range calls {
		if _, err := put(t, g, meters...); status.Code(err) != codes.InvalidArgument || len(sessionsOf(t, g, 1)) > 0 {
			t.Errorf("%q: %v", meters[0].GetExternalId(), err)
		}
	}
	mustPut(t, g, joined(1, 1))
	_, err := put(t, g, with(joined(1, 1), &api.Meter{DevEui: 2, ExternalId: new("twin")}), with(joined(3, 1), &api.Meter{ExternalId: new("fine")}))
	found, _ := g.FindMeters(t.Context(), &api.FindMetersRequest{ExternalIds: []string{"twin", "fine"}})
	if status.Code(err) != codes.AlreadyExists || len(found.GetMeters()) != 1 || found.Meters[0].DevEui != 3 {
		t.Errorf("%v: %v", err, found)
	}
}

func TestSettingsWithoutKeysAreThoseThatAPutGives(t *testing.T) {
	settings := rapid.Custom(func(r *rapid.T) *api.Meter {
		m := &api.Meter{
			Profile: rapid.SampledFrom([]api.Profile{0, api.Profile_PROFILE_LEAN, api.Profile_PROFILE_FULL}).Draw(r, "profile"),
			Fport:   rapid.Uint32Range(1, 2).Draw(r, "port"), KeepFport: rapid.Bool().Draw(r, "keeps port"), Confirmed: rapid.Bool().Draw(r, "confirmed"),
			Type: rapid.Ptr(rapid.SampledFrom([]string{"", "gas"}), true).Draw(r, "type"), ReadingBytes: rapid.SampledFrom([]uint32{0, 24, 40}).Draw(r, "length"),
			IntervalS:    rapid.Ptr(rapid.SampledFrom([]uint32{0, 900, 3600}), true).Draw(r, "interval"),
			FrameVersion: rapid.Uint32Range(0, 2).Draw(r, "version"), KeepOtherFormats: rapid.Bool().Draw(r, "keeps formats"),
		}
		if hasProfile(m) && !m.KeepOtherFormats && rapid.Bool().Draw(r, "has a log") {
			m.OtherFormats = []*api.UplinkFormat{{ReadingBytes: 96, Fport: 3}}
		}
		return m
	})
	rapid.Check(t, func(r *rapid.T) {
		withKeys, byPut := newCluster(2)
		without, bySet := newCluster(2)
		pending, now := rapid.Bool().Draw(r, "has a pending session"), time.UnixMilli(api.DayMs)
		at := func(g Registry) Registry {
			g.Shards, g.NowMs = g.Shards.Under(nil, now), now.UnixMilli()
			return g
		}
		for c, g := range map[*cluster]Registry{withKeys: at(byPut), without: at(bySet)} {
			if mustPut(t, g, onPort(joined(1, 1), 1)); c.hear(t, g, joined(1, 1), 1, 0) != 1 {
				r.Fatal("no reading")
			}
			if pending {
				mustPut(t, g, with(joined(1, 2), &api.Meter{Pending: true}))
			}
		}
		for _, m := range rapid.SliceOfN(settings, 1, 4).Draw(r, "changes") {
			now = now.Add(3 * time.Hour)
			_, ofPut := put(t, at(byPut), with(joined(1, 1), m))
			_, ofSet := at(bySet).ConfigureMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{with(&api.Meter{DevEui: 1}, m)}})
			if fmt.Sprint(ofPut) != fmt.Sprint(ofSet) || ofPut != nil && !strings.Contains(ofPut.Error(), errFlagOfFormats.Error()) {
				r.Fatalf("a put ends with %v, and this with %v", ofPut, ofSet)
			}
			want, got := sessionsOf(t, at(byPut), 1), sessionsOf(t, at(bySet), 1)
			if !slices.EqualFunc(want, got, func(a, b *api.SessionInfo) bool { return proto.Equal(a, b) }) {
				r.Fatalf("a put gives\n%v\nand this\n%v", want, got)
			}
			for i, state := range withKeys.states {
				if a, b := state.Totals(), without.states[i].Totals(); !proto.Equal(a, b) {
					r.Fatalf("a put gives the totals\n%v\nand this\n%v", a, b)
				}
			}
		}
	})
}

func TestSettingsAreNotLostToAJoinThatComesBetweenTheSteps(t *testing.T) {
	c, g := newCluster(2)
	mustPut(t, g, joined(1, 1))
	overtaken, hasJoined := g, false
	overtaken.Shards.Execute = func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
		if command.GetConfigure() != nil && !hasJoined {
			hasJoined = mustPut(t, g, joined(1, 2)).Rekeyed == 1
		}
		return c.execute(ctx, number, command)
	}
	for _, want := range []codes.Code{codes.Aborted, codes.OK} {
		if _, err := overtaken.ConfigureMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{{DevEui: 1, Type: new("gas")}}}); status.Code(err) != want {
			t.Fatalf("want %v, got %v", want, err)
		}
	}
	if all := sessionsOf(t, g, 1); all[1].Type != "gas" {
		t.Errorf("the sessions are %v", all)
	}
}

func TestAMeterThatIsJoiningIsNotTakenForAnUnknownOne(t *testing.T) {
	c, g := newCluster(2)
	mustPut(t, g, joined(1, 1))
	set := func() (*api.ConfigureMetersResponse, error) {
		return g.ConfigureMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{{DevEui: 1, Type: new("gas")}}})
	}
	var meanwhile error
	joining := g
	joining.Shards.Execute = func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
		if command.GetPut() != nil {
			_, meanwhile = set()
		}
		return c.execute(ctx, number, command)
	}
	if mustPut(t, joining, joined(1, 2)); status.Code(meanwhile) != codes.Aborted {
		t.Errorf("during the join, the call gave %v", meanwhile)
	}
	if _, err := set(); err != nil || sessionsOf(t, g, 1)[1].Type != "gas" {
		t.Errorf("%v: the sessions are %v", err, sessionsOf(t, g, 1))
	}
}

func TestTagsThatCannotBeStoredAreRefused(t *testing.T) {
	_, g := newCluster(3)
	set := func(tags ...*api.Tag) codes.Code {
		_, err := put(t, g, with(joined(1, 1), &api.Meter{Tags: tags}))
		return status.Code(err)
	}
	for _, bad := range []*api.Tag{{Value: "x"}, {Name: "a=b", Value: "x"}, {Name: "reweaveSession", Value: "x"}, {Name: "a", Value: "x\x00y"}, {Name: "a", Value: strings.Repeat("x", 65)}} {
		if code := set(bad); code != codes.InvalidArgument {
			t.Errorf("%v gave %v", bad, code)
		}
	}
	for i := range api.MaxTags + 1 {
		if code := set(&api.Tag{Name: fmt.Sprint(i), Value: "x"}); (code == codes.OK) != (i < api.MaxTags) {
			t.Errorf("tag %d gave %v", i+1, code)
		}
	}
	g.Reached = func(_ context.Context, level uint32) (bool, error) { return level < uint32(levels.MeterTags), nil }
	if code := set(&api.Tag{Name: "0", Value: "y"}); code != codes.FailedPrecondition {
		t.Errorf("beside nodes that would take it for a part of the id, a tag gave %v", code)
	}
}

// Its kept frames are delivered as soon as its session is stored.
func TestAMeterHasItsLabelBeforeItsSessionAndNoIDLeadsToARefusedOne(t *testing.T) {
	for commands, done := 0, false; !done; commands++ {
		c, g := newCluster(3)
		mustPut(t, g, joined(1, 1))
		c.left = commands
		_, err := put(t, g, with(joined(1, 1), &api.Meter{DevEui: 2, ExternalId: new("twin")}), with(joined(3, 1), &api.Meter{ExternalId: new("new")}))
		c.left, done = -1, status.Code(err) == codes.AlreadyExists
		var sessions uint64
		for _, state := range c.states {
			sessions += state.Totals().Sessions
		}
		if label, _ := g.LabelOf(t.Context(), 3); sessions > 1 && label != "new" {
			t.Fatalf("after %d commands the session is stored, and its label is %q", commands, label)
		}
		found, _ := g.FindMeters(t.Context(), &api.FindMetersRequest{ExternalIds: []string{"twin"}})
		if label, _ := g.LabelOf(t.Context(), 2); len(found.Meters) > 0 || done && label != "" {
			t.Fatalf("after %d commands the refused meter has %q, and its id finds %v", commands, label, found)
		}
	}
}
