package kafka

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/shard"
)

// clockError is how far the forwarder's clock may be behind the one that dated a backup.
const clockError = 10 * time.Minute

// Stored reads back which readings a topic has, and changes nothing. A topic is divided by
// meter and a restore goes by shard, so they wait in files, at 40 bytes each, and a repaired one with its evidence.
type Stored struct {
	name     string
	position position
	consumer string
	scratch  string
	shards   map[uint32]*shardFile
}

type shardFile struct {
	*os.File
	buffered *bufio.Writer
	samples  map[uint64]*api.Reading // by era
}

type storedReading struct {
	Offset uint64
	shard.Delivery
}

// storedHead is all of one but its evidence, which follows in the file.
type storedHead struct {
	Offset, EUI, Session uint64
	Addr, FCnt           uint32
	AppSKey              frame.Fingerprint
	HasAppSKey           bool
	EvidenceBytes        uint32
}

func (r storedReading) write(w io.Writer) error {
	evidence, err := r.Evidence.MarshalVT()
	if err == nil {
		err = binary.Write(w, binary.LittleEndian, storedHead{r.Offset, r.EUI, r.Session, r.Addr, r.FCnt, r.AppSKey, r.HasAppSKey, uint32(len(evidence))})
	}
	if err == nil {
		_, err = w.Write(evidence)
	}
	return err
}

func readStored(in io.Reader) (r storedReading, _ error) {
	var h storedHead
	if err := binary.Read(in, binary.LittleEndian, &h); err != nil {
		return r, err
	}
	r = storedReading{h.Offset, shard.Delivery{EUI: h.EUI, Session: h.Session, Addr: h.Addr, FCnt: h.FCnt, AppSKey: h.AppSKey, HasAppSKey: h.HasAppSKey}}
	if h.EvidenceBytes == 0 {
		return r, nil
	}
	evidence := make([]byte, h.EvidenceBytes)
	if _, err := io.ReadFull(in, evidence); err != nil {
		return r, io.ErrUnexpectedEOF
	}
	r.Evidence = new(api.Reading)
	return r, r.Evidence.UnmarshalVT(evidence)
}

// OpenStored reads a cluster's readings from a time on, into a new directory within parent. The caller closes the result.
func (t *Topic) OpenStored(ctx context.Context, cluster string, since time.Time, parent string) (*Stored, error) {
	scratch, err := os.MkdirTemp(parent, "reweave-kafka")
	if err != nil {
		return nil, err
	}
	s := &Stored{name: t.String(), scratch: scratch, shards: map[uint32]*shardFile{}}
	if err := s.load(ctx, t, cluster, since); err != nil {
		s.Close()
		return nil, fmt.Errorf("the topic %s: %w", t.readings, err)
	}
	return s, nil
}

func (s *Stored) load(ctx context.Context, t *Topic, cluster string, since time.Time) error {
	var last []byte
	err := t.readSince(ctx, t.cursors, beginning, func(r *kgo.Record) error {
		switch string(r.Key) {
		case positionKey:
			last = r.Value
		case openedKey:
			s.consumer = string(r.Value)
		}
		return nil
	})
	if err != nil {
		return err
	}
	s.position, err = t.parsePosition(last, cluster)
	if err != nil {
		return err
	}
	return t.readSince(ctx, t.readings, since.Add(-clockError), s.add)
}

func (s *Stored) add(record *kgo.Record) error {
	if record.Value == nil { // a tombstone, with which the topic's owner erases a meter
		return nil
	}
	var r reading
	if json.Unmarshal(record.Value, &r) != nil || r.Session == 0 {
		return fmt.Errorf("record %d of partition %d is no reading", record.Offset, record.Partition)
	}
	if s.shards[r.Shard] == nil {
		file, err := os.CreateTemp(s.scratch, "")
		if err != nil {
			return err
		}
		s.shards[r.Shard] = &shardFile{file, bufio.NewWriter(file), map[uint64]*api.Reading{}}
	}
	if samples, era := s.shards[r.Shard].samples, r.Offset>>api.EraShift; samples[era] == nil {
		samples[era] = &api.Reading{Shard: new(r.Shard), Offset: r.Offset, DevAddr: uint32(r.DevAddr)}
	}
	delivery := shard.Delivery{EUI: uint64(r.DevEUI), Session: uint64(r.Session), Addr: uint32(r.DevAddr), FCnt: r.FCnt}.WithAppSKey(r.Fingerprint)
	delivery.Evidence = r.Evidence.ForRestore(delivery.Addr, r.Profile, r.Time, r.TimeUncertain)
	return storedReading{r.Offset, delivery}.write(s.shards[r.Shard].buffered)
}

// Close removes the files.
func (s *Stored) Close() {
	for _, file := range s.shards {
		file.Close()
	}
	os.RemoveAll(s.scratch)
}

// Delivered visits a shard's readings from an offset on, each meter's in order, and returns its cursor.
func (s *Stored) Delivered(_ context.Context, number uint32, from uint64, visit func(uint64, shard.Delivery)) (cursor uint64, err error) {
	cursor = s.position.Cursors[number]
	tally := forward.Tally{}
	err = s.shards[number].each(func(r storedReading) {
		if r.Offset >= from {
			visit(r.Offset, r.Delivery)
			tally.Add(r.Offset)
		}
	})
	return cursor, cmp.Or(err, tally.CheckComplete("topic", from, cursor, s.position.Eras[number]))
}

// Consumer returns the name of the forwarder that last ran.
func (s *Stored) Consumer() string { return s.consumer }

// String names the topic.
func (s *Stored) String() string { return s.name }

// Place returns the topic's cursors.
func (s *Stored) Place() client.Place { return s.position.Place }

// Samples gives one reading's place and address in each era of each shard, or the shard's cursor if the topic has none left.
func (s *Stored) Samples(context.Context) (samples []*api.Reading, _ error) {
	for number, cursor := range s.position.Cursors {
		if file := s.shards[number]; file != nil {
			samples = slices.AppendSeq(samples, maps.Values(file.samples))
		} else {
			samples = append(samples, &api.Reading{Shard: &number, Offset: cursor})
		}
	}
	return samples, nil
}

func (f *shardFile) each(visit func(storedReading)) error {
	if f == nil {
		return nil
	}
	err := f.buffered.Flush()
	if err == nil {
		_, err = f.Seek(0, io.SeekStart)
	}
	for in := bufio.NewReader(f); err == nil; {
		var r storedReading
		if r, err = readStored(in); err == nil {
			visit(r)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// Had implements forward.StoreConn.
func (c *connection) Had(ctx context.Context, gap forward.RestoreGap, visit func(session uint64, fcnt uint32)) error {
	return c.readSince(ctx, c.readings, gap.Backup.Add(-clockError), func(record *kgo.Record) error {
		var r struct {
			Session frame.EUI64
			FCnt    uint32
		}
		if _ = json.Unmarshal(record.Value, &r); r.Session == 0 { // a tombstone, or another producer's
			return nil
		} else if record.Timestamp.After(gap.Until) {
			return errEnough
		}
		visit(uint64(r.Session), r.FCnt)
		return nil
	})
}
