package registry

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// labelChange is what a call gives of one meter's external id and tags. The meter keeps the rest.
type labelChange struct {
	id   *string
	tags []*api.Tag
	// erases takes all away.
	erases bool
}

// externalIDs has such changes, by EUI.
type externalIDs map[uint64]labelChange

// adds is false for a change that only takes away.
func (c labelChange) adds() bool {
	return c.id != nil && *c.id != "" || slices.ContainsFunc(c.tags, func(t *api.Tag) bool { return t.Value != "" })
}

func (c labelChange) applyTo(was cold.Label) (cold.Label, error) {
	if c.erases {
		return "", nil
	}
	id, tags := was.ExternalID(), was.Tags()
	if c.id != nil {
		id = *c.id
	}
	for _, given := range c.tags {
		tags = append(slices.DeleteFunc(tags, func(t *api.Tag) bool { return t.Name == given.Name }), given)
	}
	if tags = slices.DeleteFunc(tags, func(t *api.Tag) bool { return t.Value == "" }); len(tags) > api.MaxTags {
		return "", fmt.Errorf("it would have over %d tags", api.MaxTags)
	}
	slices.SortFunc(tags, func(a, b *api.Tag) int { return cmp.Compare(a.Name, b.Name) })
	return cold.LabelOf(id, tags), nil
}

// mostWithOneID is more than meters that have replaced one another can explain. A shard looks at all bearers of an id for each that it adds.
const mostWithOneID = 16

// takeExternalIDs takes them and the tags out of a call's meters, since no session has any.
func (g Registry) takeExternalIDs(ctx context.Context, meters []*api.Meter) (externalIDs, error) {
	ids, bearers, tagged := externalIDs{}, map[string]int{}, false
	for _, m := range meters {
		if m.ExternalId == nil && len(m.Tags) == 0 {
			continue
		}
		if err := checkLabels(m); err != nil {
			return nil, invalid(m, err)
		}
		change := ids[m.DevEui]
		if id := m.GetExternalId(); id != "" && change.id == nil {
			folded := api.FoldExternalID(id)
			if bearers[folded]++; bearers[folded] > mostWithOneID {
				return nil, invalid(m, fmt.Errorf("one call has over %d meters with its external id", mostWithOneID))
			}
		}
		if change.id = cmp.Or(m.ExternalId, change.id); len(m.Tags) > 0 {
			change.tags, tagged = m.Tags, true
		}
		ids[m.DevEui], m.ExternalId, m.Tags = change, nil, nil
	}
	if len(ids) == 0 {
		return nil, nil
	} else if !tagged {
		return ids, nil
	}
	if reached, err := g.has(ctx, levels.MeterTags); err != nil || reached {
		return ids, err
	}
	return nil, status.Error(codes.FailedPrecondition, "tags need the upgrade to be final; see `reweave status`")
}

func checkLabels(m *api.Meter) error {
	if err := api.CheckExternalID(m.GetExternalId()); err != nil {
		return fmt.Errorf("its external id %w", err)
	}
	if len(m.Tags) > api.MaxTags {
		return fmt.Errorf("it has over %d tags", api.MaxTags)
	}
	for _, t := range m.Tags {
		if err := api.CheckTagName(t.GetName()); err != nil {
			return fmt.Errorf("a tag's name %w", err)
		} else if err := api.CheckExternalID(t.Value); err != nil {
			return fmt.Errorf("its tag %q %w", t.Name, err)
		}
	}
	return nil
}

func (g Registry) readExternalIDs(ctx context.Context, euis []uint64) (map[uint64]cold.Label, error) {
	homes, err := fanout.Scatter(ctx, g.Shards, euis, g.homeOf, func(euis []uint64) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_ReadIds{ReadIds: &commandpb.ReadIDs{DevEuis: euis}}}
	})
	ids := map[uint64]cold.Label{}
	for _, home := range homes {
		for _, e := range home.GetExternalIds() {
			ids[e.DevEui] = cold.Label(e.Id)
		}
	}
	return ids, err
}

// setExternalIDs notes a meter as a bearer only while its home has that id, wherever it is interrupted.
// It adds a bearer even if the id is the same, since a failure or a loss may have left it out.
func (g Registry) setExternalIDs(ctx context.Context, ids externalIDs, dropped ...*commandpb.ExternalID) error {
	if len(ids) == 0 {
		return nil
	}
	before, err := g.readExternalIDs(ctx, slices.Sorted(maps.Keys(ids)))
	if err != nil {
		return err
	}
	return g.changeExternalIDs(ctx, ids, before, dropped...)
}

// changeExternalIDs is that, given the labels that the call has read.
func (g Registry) changeExternalIDs(ctx context.Context, ids externalIDs, before map[uint64]cold.Label, dropped ...*commandpb.ExternalID) (err error) {
	var changed, added []*commandpb.ExternalID
	for _, eui := range slices.Sorted(maps.Keys(ids)) {
		label, err := ids[eui].applyTo(before[eui])
		if err != nil {
			return invalid(&api.Meter{DevEui: eui}, err)
		} else if label != before[eui] {
			changed = append(changed, &commandpb.ExternalID{DevEui: eui, Id: string(label), Replaces: before[eui] != ""})
		}
		was, is := before[eui].ExternalID(), label.ExternalID()
		if is != was && was != "" {
			dropped = append(dropped, &commandpb.ExternalID{DevEui: eui, Hash: uint32(cold.HashOfID(was))})
		}
		if is != "" && ids[eui].id != nil {
			added = append(added, &commandpb.ExternalID{DevEui: eui, Hash: uint32(cold.HashOfID(is))})
		}
	}
	write := func(all []*commandpb.ExternalID, shardOf func(*commandpb.ExternalID) int, build func([]*commandpb.ExternalID) *commandpb.WriteIDs) {
		if err == nil {
			_, err = fanout.Scatter(ctx, g.Shards, all, shardOf, func(some []*commandpb.ExternalID) *commandpb.Command {
				return &commandpb.Command{Op: &commandpb.Command_WriteIds{WriteIds: build(some)}}
			})
		}
	}
	byHash, byMeter := func(e *commandpb.ExternalID) int { return g.shardOfHash(e.Hash) }, func(e *commandpb.ExternalID) int { return g.homeOf(e.DevEui) }
	write(dropped, byHash, func(some []*commandpb.ExternalID) *commandpb.WriteIDs { return &commandpb.WriteIDs{DropBearers: some} })
	write(changed, byMeter, func(some []*commandpb.ExternalID) *commandpb.WriteIDs { return &commandpb.WriteIDs{Ids: some} })
	write(added, byHash, func(some []*commandpb.ExternalID) *commandpb.WriteIDs { return &commandpb.WriteIDs{AddBearers: some} })
	return err
}

func (g Registry) shardOfHash(hash uint32) int { return g.Shards.Map.OfKey(uint64(hash)) }

// eraseExternalIDs asks every shard for its notes, since a restore or a loss can leave some that no home knows of.
func (g Registry) eraseExternalIDs(ctx context.Context, euis []uint64) error {
	results, err := g.inLiveShards(ctx, euis, func(some []uint64) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_ReadIds{ReadIds: &commandpb.ReadIDs{Bearers: some}}}
	})
	if err != nil {
		return err
	}
	var noted []*commandpb.ExternalID
	for _, result := range results {
		noted = append(noted, result.GetExternalIds()...)
	}
	if len(noted) > 0 && g.Erasing.BeforeIDsGo != nil {
		goesOn := func(ctx context.Context) {
			_, _ = checkErasure(ctx, g.Shards, &commandpb.Erase{DevEuis: euis[:1]}) // the next step meets any failure that lasts
		}
		if err := g.Erasing.BeforeIDsGo(goesOn); err != nil {
			return err
		}
	}
	none := externalIDs{}
	for _, eui := range euis {
		none[eui] = labelChange{erases: true}
	}
	return g.setExternalIDs(ctx, none, noted...)
}

// LabelOf returns a meter's, or "".
func (g Registry) LabelOf(ctx context.Context, eui uint64) (cold.Label, error) {
	ids, err := g.readExternalIDs(ctx, []uint64{eui})
	return ids[eui], err
}

// FindMeters returns the meters that have some external ids.
func (g Registry) FindMeters(ctx context.Context, r *api.FindMetersRequest) (*api.FoundMeters, error) {
	if len(r.ExternalIds) > api.MaxMetersPerCall {
		return nil, status.Errorf(codes.InvalidArgument, "%d ids are over the limit of %d a call", len(r.ExternalIds), api.MaxMetersPerCall)
	}
	found := &api.FoundMeters{}
	wanted, hashes := map[string]bool{}, make([]uint32, len(r.ExternalIds))
	for i, id := range r.ExternalIds {
		wanted[api.FoldExternalID(id)], hashes[i] = true, uint32(cold.HashOfID(id))
	}
	slices.Sort(hashes)
	results, err := fanout.Scatter(ctx, g.Shards, slices.Compact(hashes), g.shardOfHash, func(hashes []uint32) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_ReadIds{ReadIds: &commandpb.ReadIDs{Hashes: hashes}}}
	})
	if err != nil {
		return nil, err
	}
	var candidates []uint64
	for _, result := range results {
		for _, e := range result.GetExternalIds() {
			candidates = append(candidates, e.DevEui)
		}
	}
	ids, err := g.readExternalIDs(ctx, candidates)
	for _, eui := range slices.Sorted(maps.Keys(ids)) {
		if id := ids[eui].ExternalID(); id != "" && wanted[api.FoldExternalID(id)] {
			found.Meters = append(found.Meters, &api.MeterInfo{DevEui: eui, ExternalId: id, Tags: ids[eui].Tags()})
		}
	}
	return found, err
}
