package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"filippo.io/age"

	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/ops/backup/place"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/envelope"
)

// erasureRecords reads a shelf's records as they are needed, since the older ones may be under an earlier key.
type erasureRecords struct {
	shelf Shelf
	keys  []age.Identity
	names []string
	read  map[string]*backuppb.ErasureRecord
}

// other returns all but the known ones, oldest first.
func (e *erasureRecords) other(ctx context.Context, known []string) (records []*backuppb.ErasureRecord, _ error) {
	for _, name := range e.names {
		if _, found := slices.BinarySearch(known, name); found {
			continue
		}
		if e.read[name] == nil {
			record, err := e.open(ctx, name)
			if err != nil {
				return nil, fmt.Errorf("the erasure in %s would be undone: %w", name, err)
			}
			e.read[name] = record
		}
		records = append(records, e.read[name])
	}
	slices.SortFunc(records, func(a, b *backuppb.ErasureRecord) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
	return records, nil
}

func (e *erasureRecords) open(ctx context.Context, name string) (*backuppb.ErasureRecord, error) {
	sealed, err := place.Read(ctx, e.shelf, name)
	if err != nil {
		return nil, err
	}
	record := new(backuppb.ErasureRecord)
	encoded, err := envelope.Open(sealed, e.keys...)
	if errors.As(err, new(*age.NoIdentityMatchError)) {
		return nil, fmt.Errorf("%w: give that with another --backup-key", errKey)
	} else if err != nil || record.UnmarshalVT(encoded) != nil {
		return nil, fmt.Errorf("%w. To go on without it, move that file away, and erase the meters that the admin log lists before you open the cluster", errUnreadable)
	}
	return record, nil
}

// repeatErasures gives a shard the records, with the addresses and keys that it or its descendants have.
func (r *restorer) repeatErasures(replica hosted.RestoredShard, number int, records []*backuppb.ErasureRecord) error {
	isOthers := func(addr uint32) bool { return !slices.Contains(r.shards.Lineage(int(r.shardOf(addr))), number) }
	own := make([]*backuppb.ErasureRecord, len(records))
	for i, record := range records {
		own[i] = &backuppb.ErasureRecord{UnixMs: record.UnixMs, Epoch: record.Epoch, SparesLater: record.SparesLater, DevEuis: slices.Compact(slices.Sorted(slices.Values(record.DevEuis)))}
		own[i].Addresses = slices.DeleteFunc(slices.Clone(record.Addresses), func(ref *commandpb.SessionRef) bool { return isOthers(ref.DevAddr) })
		own[i].Keys = slices.DeleteFunc(slices.Clone(record.Keys), func(key *commandpb.ErasedKey) bool { return isOthers(key.DevAddr) })
		for _, eui := range record.DevEuis {
			r.Erased[eui] = true
		}
	}
	return shard.Restoring{State: replica.State()}.RepeatErasures(own)
}
