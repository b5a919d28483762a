package registry

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/cold"
)

// externalIDs has the ids of some meters, by EUI. The empty one stands for none.
type externalIDs map[uint64]string

// mostWithOneID is more than meters that have replaced one another can explain. A shard looks at all bearers of an id for each that it adds.
const mostWithOneID = 16

// takeExternalIDs takes them out of a call's meters, since no session has one.
func takeExternalIDs(meters []*api.Meter) (externalIDs, error) {
	ids, bearers := externalIDs{}, map[string]int{}
	for _, m := range meters {
		if m.ExternalId == nil {
			continue
		}
		id := *m.ExternalId
		if err := api.CheckExternalID(id); err != nil {
			return nil, invalid(m, fmt.Errorf("its external id %w", err))
		}
		if _, repeated := ids[m.DevEui]; id != "" && !repeated {
			folded := api.FoldExternalID(id)
			if bearers[folded]++; bearers[folded] > mostWithOneID {
				return nil, invalid(m, fmt.Errorf("one call has over %d meters with its external id", mostWithOneID))
			}
		}
		ids[m.DevEui], m.ExternalId = id, nil
	}
	if len(ids) == 0 {
		return nil, nil
	}
	return ids, nil
}

// only returns those of the meters that a call has stored.
func (ids externalIDs) only(refs []*control.SessionRef, stored storing) externalIDs {
	kept := make(externalIDs, len(ids))
	for _, ref := range refs {
		if id, given := ids[ref.DevEui]; given && !stored.leftOut(ref) {
			kept[ref.DevEui] = id
		}
	}
	return kept
}

func (g Registry) readExternalIDs(ctx context.Context, euis []uint64) (externalIDs, error) {
	homes, err := control.Scatter(ctx, g.Shards, euis, g.homeOf, func(euis []uint64) *control.Command {
		return &control.Command{Op: &control.Command_ReadIds{ReadIds: &control.ReadIDs{DevEuis: euis}}}
	})
	ids := externalIDs{}
	for _, home := range homes {
		for _, e := range home.GetExternalIds() {
			ids[e.DevEui] = e.Id
		}
	}
	return ids, err
}

// setExternalIDs notes a meter as a bearer only while its home has that id, wherever it is interrupted.
// It adds a bearer even if the id is the same, since a failure or a loss may have left it out.
func (g Registry) setExternalIDs(ctx context.Context, ids externalIDs, dropped ...*control.ExternalID) error {
	if len(ids) == 0 {
		return nil
	}
	euis := slices.Sorted(maps.Keys(ids))
	before, err := g.readExternalIDs(ctx, euis)
	if err != nil {
		return err
	}
	var changed, added []*control.ExternalID
	for _, eui := range euis {
		was, is := before[eui], ids[eui]
		if is != was {
			changed = append(changed, &control.ExternalID{DevEui: eui, Id: is, Replaces: was != ""})
		}
		if is != was && was != "" {
			dropped = append(dropped, &control.ExternalID{DevEui: eui, Hash: uint32(cold.HashOfID(was))})
		}
		if is != "" {
			added = append(added, &control.ExternalID{DevEui: eui, Hash: uint32(cold.HashOfID(is))})
		}
	}
	write := func(all []*control.ExternalID, shardOf func(*control.ExternalID) int, build func([]*control.ExternalID) *control.WriteIDs) {
		if err == nil {
			_, err = control.Scatter(ctx, g.Shards, all, shardOf, func(some []*control.ExternalID) *control.Command {
				return &control.Command{Op: &control.Command_WriteIds{WriteIds: build(some)}}
			})
		}
	}
	byHash, byMeter := func(e *control.ExternalID) int { return g.shardOfHash(e.Hash) }, func(e *control.ExternalID) int { return g.homeOf(e.DevEui) }
	write(dropped, byHash, func(some []*control.ExternalID) *control.WriteIDs { return &control.WriteIDs{DropBearers: some} })
	write(changed, byMeter, func(some []*control.ExternalID) *control.WriteIDs { return &control.WriteIDs{Ids: some} })
	write(added, byHash, func(some []*control.ExternalID) *control.WriteIDs { return &control.WriteIDs{AddBearers: some} })
	return err
}

func (g Registry) shardOfHash(hash uint32) int { return g.Shards.Map.OfKey(uint64(hash)) }

// eraseExternalIDs asks every shard for its notes, since a restore or a loss can leave some that no home knows of.
func (g Registry) eraseExternalIDs(ctx context.Context, euis []uint64) error {
	results, err := g.inLiveShards(ctx, euis, func(some []uint64) *control.Command {
		return &control.Command{Op: &control.Command_ReadIds{ReadIds: &control.ReadIDs{Bearers: some}}}
	})
	if err != nil {
		return err
	}
	var noted []*control.ExternalID
	for _, result := range results {
		noted = append(noted, result.GetExternalIds()...)
	}
	if len(noted) > 0 && g.Erasing.BeforeIDsGo != nil {
		goesOn := func(ctx context.Context) {
			_, _ = checkErasure(ctx, g.Shards, &control.Erase{DevEuis: euis[:1]}) // the next step meets any failure that lasts
		}
		if err := g.Erasing.BeforeIDsGo(goesOn); err != nil {
			return err
		}
	}
	none := externalIDs{}
	for _, eui := range euis {
		none[eui] = ""
	}
	return g.setExternalIDs(ctx, none, noted...)
}

// ExternalIDOf returns a meter's, or "".
func (g Registry) ExternalIDOf(ctx context.Context, eui uint64) (string, error) {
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
	results, err := control.Scatter(ctx, g.Shards, slices.Compact(hashes), g.shardOfHash, func(hashes []uint32) *control.Command {
		return &control.Command{Op: &control.Command_ReadIds{ReadIds: &control.ReadIDs{Hashes: hashes}}}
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
		if wanted[api.FoldExternalID(ids[eui])] {
			found.Meters = append(found.Meters, &api.MeterInfo{DevEui: eui, ExternalId: ids[eui]})
		}
	}
	return found, err
}
