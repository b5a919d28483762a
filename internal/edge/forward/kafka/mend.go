package kafka

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
)

// Kafka does not sync its writes, and each partition has a log of its own. So a power cut, or a disk that is put back, can take a
// transaction's records from some partitions and leave them in others. A position alone then skips readings or repeats them.
//
// Each position therefore notes the end of the readings in every partition. A new connection takes the latest position
// whose tips the topic still bears out, reads the topic from there, and leaves out the readings that it finds.

// tip is a place in a partition of readings.
type tip struct {
	Next int64 `json:"next"`
	// Sum is that of the reading just before, since a log that was cut may have grown again. It is 0 if none is known.
	Sum uint32 `json:"sum,omitempty"`
	// UnixMs is that reading's timestamp in Kafka, by which compaction goes.
	UnixMs int64 `json:"unix_ms,omitempty"`
}

func tipAfter(r *kgo.Record) tip {
	return tip{r.Offset + 1, crc32.ChecksumIEEE(r.Value), r.Timestamp.UnixMilli()}
}

// tips are by partition. One that is missing is at its start.
type tips map[int32]tip

// survivors has the sorted offsets of the readings that the topic holds beyond the cursors, by shard.
type survivors map[uint32][]uint64

func (s survivors) has(shard uint32, offset uint64) bool {
	_, found := slices.BinarySearch(s[shard], offset)
	return found
}

// pass moves each cursor up to the first reading that the topic lacks. A restored cluster no longer has those that were confirmed before its backup.
func (s survivors) pass(cursors client.Cursors) {
	for shard, cursor := range cursors {
		for s.has(shard, cursor) {
			cursor++
		}
		cursors[shard] = cursor
	}
}

// forgetBefore drops the shards whose survivors are all behind the cursors.
func (s survivors) forgetBefore(cursors client.Cursors) {
	maps.DeleteFunc(s, func(shard uint32, offsets []uint64) bool { return offsets[len(offsets)-1] < cursors[shard] })
}

var (
	errReadingsLost    = errors.New("the topic has gone back, and lacks readings that were committed")
	errOpenTransaction = errors.New("a transaction is still open, which hides what follows it; if that lasts, abort it with kafka-transactions.sh")
)

// settledEnds returns the ends of the topic of readings, once every transaction before them is committed or aborted.
func (c *connection) settledEnds(ctx context.Context) (tips, error) {
	admin, ends := kadm.NewClient(c.producer), tips{}
	listed, err := untilSettled(ctx, func() (kadm.ListedOffsets, error) { return whole(admin.ListEndOffsets(ctx, c.readings)) })
	if err != nil {
		return nil, err
	}
	return untilSettled(ctx, func() (tips, error) {
		stable, err := whole(admin.ListCommittedOffsets(ctx, c.readings))
		for partition, end := range listed[c.readings] {
			if ends[partition] = (tip{Next: end.Offset}); err == nil && stable[c.readings][partition].Offset < end.Offset {
				err = fmt.Errorf("in partition %d of %s, %w", partition, c.readings, errOpenTransaction)
			}
		}
		return ends, err
	})
}

// adopt goes on from a position, or fails with errReadingsLost if the topic lacks some before it.
func (c *connection) adopt(ctx context.Context, p position, ends tips) error {
	starts, err := whole(kadm.NewClient(c.producer).ListStartOffsets(ctx, c.readings))
	if err != nil {
		return err
	}
	from, unseen, found := map[int32]int64{}, tips{}, survivors{}
	for partition, start := range starts[c.readings] {
		m := p.Tips[partition]
		if from[partition] = m.Next; m.Sum != 0 && m.Next > start.Offset {
			from[partition], unseen[partition] = m.Next-1, m
		}
		if p.Survivors != nil {
			from[partition] = min(from[partition], p.Survivors[partition].Next)
		}
		from[partition] = max(from[partition], start.Offset)
	}
	for partition, m := range p.Tips {
		if ends[partition].Next < m.Next {
			return errReadingsLost
		}
	}
	last := maps.Clone(p.Tips)
	err = c.readCommitted(ctx, c.readings, from, func(record *kgo.Record) error {
		if m, awaited := unseen[record.Partition]; awaited && record.Offset+1 >= m.Next {
			if missing := record.Offset >= m.Next; missing && !c.settings.mayHaveCompacted(m) || !missing && tipAfter(record).Sum != m.Sum {
				return errReadingsLost
			}
			delete(unseen, record.Partition)
		}
		if r := new(reading); json.Unmarshal(record.Value, r) == nil && !r.Time.IsZero() && r.Offset >= p.Cursors[r.Shard] {
			found[r.Shard] = append(found[r.Shard], r.Offset)
			if record.Offset >= last[record.Partition].Next {
				last[record.Partition] = tipAfter(record)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, m := range unseen {
		if !c.settings.mayHaveCompacted(m) {
			return errReadingsLost
		}
	}
	for _, offsets := range found {
		slices.Sort(offsets)
	}
	found.pass(p.Cursors)
	if p.Survivors == nil {
		p.Survivors = p.Tips
	}
	p.Tips = last
	c.position, c.survivors = p, found
	return nil
}

// fallBack adopts the latest anchor that the topic bears out.
func (c *connection) fallBack(ctx context.Context, from forward.Source, ends tips) error {
	var anchors [][]byte
	if err := c.readSince(ctx, c.cursors, beginning, func(r *kgo.Record) error {
		if strings.HasPrefix(string(r.Key), anchorKey) {
			anchors = append(anchors, r.Value)
		}
		return nil
	}); err != nil {
		return err
	}
	for _, text := range slices.Backward(anchors) {
		anchor, err := c.parsePosition(text, from.Cluster)
		if err == nil {
			err = c.adopt(ctx, anchor, ends)
		}
		if err == nil {
			from.Log.Warn("Kafka has lost readings that it had committed; writing them again", "topic", c.readings)
		}
		if !errors.Is(err, errReadingsLost) {
			return err
		}
	}
	return fmt.Errorf("%s has lost committed readings, from further back than %s reaches. Restore it, or accept the gap: delete %[2]s, and restart the forwarder with --name %s", c.readings, c.cursors, from.Name)
}
