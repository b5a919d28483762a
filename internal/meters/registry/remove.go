package registry

import (
	"cmp"
	"context"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// RemoveMeters ends every session of some meters.
func (g Registry) RemoveMeters(ctx context.Context, r *api.RemoveMetersRequest) (*api.RemoveMetersResponse, error) {
	if err := checkCount(len(r.DevEuis)); err != nil {
		return nil, err
	}
	bare, whole := bareSessions(r.Sessions), vouchedSessions(r.Sessions)
	if err := standIn(r.Sessions); err != nil {
		return nil, err
	}
	atServer, err := fingerprintsOf(r.Sessions)
	if err != nil {
		return nil, err
	}
	euis := slices.Compact(slices.Sorted(slices.Values(r.DevEuis)))
	disabledBy := map[uint64]int64{}
	if r.KeepSettings {
		for _, m := range r.Sessions {
			disabledBy[m.DevEui] = m.DisabledByUnixMs
		}
		isOther := func(m *api.Meter) bool { return !isOneOf(euis, record.RefOf(m)) }
		if err := g.storeUnseen(ctx, slices.DeleteFunc(bare, isOther)); err != nil {
			return nil, err
		}
		if err := g.storeUnknown(ctx, slices.DeleteFunc(whole, isOther)); err != nil {
			return nil, err
		}
	}
	if err := g.noteOffers(ctx, euis); err != nil {
		return nil, err
	}
	homes, err := fanout.Scatter(ctx, g.Shards, euis, g.homeOf, func(euis []uint64) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Strike{Strike: &commandpb.Meters{DevEuis: euis, Removed: !r.KeepSettings}}}
	})
	response := &api.RemoveMetersResponse{}
	for _, home := range homes {
		response.Removed += uint32(len(home.GetStruck()))
	}
	if err == nil {
		err = g.giveArrears(ctx, allRefs(homes))
	}
	var ended []*commandpb.Result
	if err == nil {
		ended, err = g.inSessionShards(ctx, allRefs(homes), func(refs *commandpb.SessionRefs) *commandpb.Command {
			refs.KeepSettings, refs.AtUnixMs = r.KeepSettings, r.AtUnixMs
			for _, ref := range refs.Refs {
				ref.AppSKeyFingerprint, ref.ExpectedUntilUnixMs = atServer[nameOf(ref)], disabledBy[ref.DevEui]
			}
			return &commandpb.Command{Op: &commandpb.Command_End{End: refs}}
		})
	}
	if err == nil && !r.KeepSettings {
		err = g.destroyKeys(ctx, euis, r.AtUnixMs)
	}
	if err == nil {
		err = dateHandovers(ctx, g.Shards, ended)
	}
	return response, withProgress(cmp.Or(err, unlessComplete(homes)), response)
}

func fingerprintsOf(sessions []*api.Meter) (map[name][]byte, error) {
	all := map[name][]byte{}
	for _, m := range sessions {
		if err := checkKeys(m); err != nil {
			return nil, invalid(m, err)
		}
		all[nameOf(record.RefOf(m))] = fingerprintOf(m)
	}
	return all, nil
}

// noteOffers must come before some meters are struck, since their homes then forget which sessions were pending.
func (g Registry) noteOffers(ctx context.Context, euis []uint64) error {
	rolls, err := g.listings(ctx, euis)
	if err != nil {
		return err
	}
	newest := newestIn(rolls)
	offers := slices.DeleteFunc(rolls, func(ref *commandpb.SessionRef) bool {
		ref.Beside = newest[place{ref.DevEui, false}].shortID
		return !ref.Pending || newest[place{ref.DevEui, true}] != nameOf(ref)
	})
	_, err = g.inSessionShards(ctx, offers, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_NoteOffers{NoteOffers: refs}}
	})
	return err
}

// destroyKeys asks every shard, since no home lists a cold session for good.
func (g Registry) destroyKeys(ctx context.Context, euis []uint64, atMs int64) error {
	_, err := g.inLiveShards(ctx, euis, func(some []uint64) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_DestroyKeys{DestroyKeys: &commandpb.Meters{DevEuis: some, AtUnixMs: atMs}}}
	})
	return err
}

// inLiveShards is for a command on the cold archives.
func (g Registry) inLiveShards(ctx context.Context, euis []uint64, build func(some []uint64) *commandpb.Command) (all []*commandpb.Result, _ error) {
	const perCommand = 4096
	for some := range slices.Chunk(euis, perCommand) {
		results, err := fanout.Scatter(ctx, g.Shards, g.Shards.Map.Live(), func(number int) int { return number }, func([]int) *commandpb.Command { return build(some) })
		if err != nil {
			return nil, err
		}
		all = append(all, results...)
	}
	return all, nil
}
