package kafka

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
)

// In the cursors' topic, the last record of positionKey is the position, and one of openedKey only shows a new connection where to stop
// reading. Each minute's first position is also an anchor, whose key ends with the minute of the hour, so that it outlasts compaction.
// So is a position that has passed an erased reading, since the topic alone cannot tell that one's place from a loss.
const (
	positionKey, openedKey, anchorKey = "position", "opened", "anchor/"
	positionVersion                   = 1
)

type position struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	client.Place
	// Tips follow every reading before the cursors. An earlier release wrote none.
	Tips tips `json:"marks,omitzero"`
	// Survivors come before every reading beyond the cursors. They are left out if the tips do.
	Survivors tips  `json:"survivors,omitzero"`
	Anchored  int64 `json:"anchored,omitempty"` // the last anchor's minute, since 1970
}

func (c *connection) positionRecord() *kgo.Record {
	text, _ := json.Marshal(c.position) // numbers and a string
	return &kgo.Record{Topic: c.cursors, Key: []byte(positionKey), Value: text}
}

func (c *connection) producePosition(ctx context.Context) error {
	if c.survivors.forgetBefore(c.position.Cursors); len(c.survivors) == 0 {
		c.position.Survivors = nil
	}
	lastAnchored, minute := c.position.Anchored, time.Now().Unix()/60
	c.position.Anchored = minute
	records := []*kgo.Record{c.positionRecord()}
	if minute != lastAnchored {
		records = append(records, &kgo.Record{Topic: c.cursors, Key: fmt.Append(nil, anchorKey, minute%60), Value: records[0].Value})
	} else if c.passedErased {
		records = append(records, &kgo.Record{Topic: c.cursors, Key: fmt.Append(nil, anchorKey, minute%60, "/erased"), Value: records[0].Value})
	}
	c.passedErased = false
	err := c.produce(ctx, records...)
	c.cursorsEnd = records[0].Offset + 1
	return err
}

// checkNotRewound leaves a broker that cannot answer to the next check.
func (c *connection) checkNotRewound(ctx context.Context) error {
	ends, _ := kadm.NewClient(c.producer).ListEndOffsets(ctx, c.readings, c.cursors) // a partition that fails is not found
	endsBefore := func(topic string, partition int32, offset int64) bool {
		end, found := ends.Lookup(topic, partition)
		return found && end.Err == nil && end.Offset < offset
	}
	for partition, m := range c.position.Tips {
		if endsBefore(c.readings, partition, m.Next) {
			return errReadingsLost
		}
	}
	if endsBefore(c.cursors, 0, c.cursorsEnd) {
		return c.store(ctx)
	}
	return nil
}

// Eras implements forward.StoreConn.
func (c *connection) Eras() client.Eras { return c.position.Eras }

// Skip implements forward.StoreConn.
func (c *connection) Skip(ctx context.Context, lost *api.Span) error {
	c.position.Cursors[lost.Shard] = lost.To
	return c.store(ctx)
}

func (t *Topic) parsePosition(text []byte, cluster string) (p position, err error) {
	if json.Unmarshal(text, &p) != nil || p.Version != positionVersion || p.Cursors == nil {
		return p, fmt.Errorf("%w: %s holds no cursors of version %d", forward.ErrWrongStore, t.cursors, positionVersion)
	}
	if p.Cluster != cluster {
		return p, fmt.Errorf("%w: %s holds another cluster's readings: give this one a --topic of its own", forward.ErrWrongStore, t.readings)
	}
	return p, nil
}

// resume fences earlier connections, and takes up their last position.
func (c *connection) resume(ctx context.Context, from forward.Source, initial forward.Initial) error {
	var opened *kgo.Record
	for range 2 { // franz-go can end a client's first transaction before it has noted the topic's partitions, and then aborts it in silence
		opened = &kgo.Record{Topic: c.cursors, Key: []byte(openedKey), Value: []byte(from.Name)}
		if err := c.transact(ctx, func() error { return c.produce(ctx, opened) }); err != nil {
			return err
		}
	}
	c.cursorsEnd = opened.Offset + 1
	last, err := c.lastPosition(ctx, opened)
	if err != nil {
		return err
	}
	ends, err := c.settledEnds(ctx)
	if err != nil {
		return err
	}
	if last != nil {
		c.position, err = c.parsePosition(last, from.Cluster)
	} else if err = from.CheckNotBegun(); err == nil {
		c.position, err = position{Version: positionVersion, Cluster: from.Cluster, Place: client.Place{}.Clone()}, from.CheckUnused(initial)
	}
	if err != nil {
		return err
	}
	if c.position.Tips == nil {
		c.position.Tips = ends
	} else if err = c.adopt(ctx, c.position, ends); errors.Is(err, errReadingsLost) {
		err = c.fallBack(ctx, from, ends)
	}
	if err != nil {
		return err
	}
	from.Adopt(&c.position.Place)
	if lacking := initial.Lacking(c.position.Cursors); len(lacking) > 0 {
		for shard, cursor := range lacking {
			from.Begin(&c.position.Place, shard, cursor)
		}
		c.position.Anchored = 0
	}
	if c.position.Anchored != 0 || len(c.position.Cursors) == 0 {
		return nil
	}
	// Should Kafka lose the first readings, this anchor says where they began. The name's own position will have moved on.
	return c.store(ctx)
}

// lastPosition returns the last committed one before a record, or nil. It looks
// ever further back, since all that is not yet compacted can take too long to read.
func (c *connection) lastPosition(ctx context.Context, end *kgo.Record) ([]byte, error) {
	for back := int64(16); back < end.Offset; back *= 4 {
		if last, err := c.lastPositionFrom(ctx, kgo.NewOffset().At(end.Offset-back), end); last != nil || err != nil {
			return last, err
		}
	}
	return c.lastPositionFrom(ctx, kgo.NewOffset().AtStart(), end)
}

func (c *connection) lastPositionFrom(ctx context.Context, start kgo.Offset, end *kgo.Record) (last []byte, _ error) {
	consumer, err := c.dialReader(kgo.ConsumeTopics(c.cursors), kgo.ConsumeStartOffset(start), kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()))
	if err != nil {
		return nil, err
	}
	defer consumer.Close()
	for {
		fetches := consumer.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return nil, err
		}
		for r := range fetches.RecordsAll() {
			if r.Offset >= end.Offset {
				return last, nil
			}
			if string(r.Key) == positionKey {
				last = r.Value
			}
		}
	}
}
