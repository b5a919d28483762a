package kafka

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
)

func readingsOf(from, to uint64) []*api.ReadingBatch {
	b := new(api.ReadingBatch)
	for offset := from; offset < to; offset++ {
		b.Readings = append(b.Readings, &api.Reading{Offset: offset, DevEui: offset % 7, Session: 1})
	}
	return []*api.ReadingBatch{b}
}

// brokerDisk is the folder of a broker that runs only within a step.
type brokerDisk struct {
	*testing.T
	dir string
}

var partitionFolders = []string{"meters-0", "meters-1", "meters.cursors-0"}

func (d brokerDisk) check(err error) {
	if d.Helper(); err != nil {
		d.Fatal(err)
	}
}

func (d brokerDisk) step(use func(*Topic)) {
	broker := kfake.MustCluster(kfake.NumBrokers(1), kfake.DefaultNumPartitions(2), kfake.DataDir(d.dir))
	defer broker.Close()
	topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
	topic.Replicas = 1
	use(topic)
}

// forward stores one shard's readings, from the topic's cursor up to an offset, but no more than most.
func (d brokerDisk) forward(to, most uint64) (err error) {
	d.step(func(topic *Topic) {
		conn, cursors, failed := topic.Open(d.Context(), forward.Source{Log: slog.New(slog.DiscardHandler)}, forward.Initial{0: {0: 0}})
		if err = failed; err == nil {
			defer conn.Close(d.Context())
			_, err = conn.Commit(d.Context(), cursors, readingsOf(cursors[0], min(to, cursors[0]+most)))
		}
	})
	return err
}

// save returns a way to put one partition back as it is now.
func (d brokerDisk) save() (putBack func(partition string)) {
	saved := d.TempDir()
	d.check(os.CopyFS(saved, os.DirFS(filepath.Join(d.dir, "partitions"))))
	return func(partition string) {
		folder := filepath.Join(d.dir, "partitions", partition)
		d.check(os.RemoveAll(folder))
		d.check(os.CopyFS(folder, os.DirFS(filepath.Join(saved, partition))))
	}
}

// regrow lengthens both partitions of readings by a transaction that is aborted, as that of a forwarder which meets the loss is.
func (d brokerDisk) regrow() {
	d.step(func(topic *Topic) {
		producer, _ := topic.dial(kgo.TransactionalID("other"))
		defer producer.Close()
		d.check(producer.BeginTransaction())
		var records []*kgo.Record
		for _, r := range readingsOf(0, 200)[0].Readings {
			records = append(records, (&connection{Topic: topic}).record(0, r, ""))
		}
		d.check((&connection{producer: producer, written: map[string]bool{}}).produce(d.Context(), records...))
		d.check(producer.EndTransaction(d.Context(), kgo.TryAbort))
	})
}

func (d brokerDisk) wantEachOnce(readings int) {
	times := make([]int, readings)
	d.step(func(topic *Topic) {
		d.check(topic.readSince(d.Context(), "meters", beginning, func(record *kgo.Record) error {
			var r reading
			err := json.Unmarshal(record.Value, &r)
			times[r.Offset]++
			return err
		}))
	})
	if slices.Min(times) != 1 || slices.Max(times) != 1 {
		d.Errorf("the readings are there %v times", times)
	}
}

// The first loss is of every set of partitions in turn. A second, at random, strikes while that is being mended.
func TestATopicHasEachReadingOnceWhicheverPartitionsLoseTheirEnds(t *testing.T) {
	for first := uint64(1); first < 1<<len(partitionFolders); first++ {
		t.Run(fmt.Sprintf("%03b", first), func(t *testing.T) {
			t.Parallel()
			d, random := brokerDisk{t, t.TempDir()}, rand.New(rand.NewPCG(first, 0))
			d.check(d.forward(10, 100))
			for round, lost := range []uint64{first, random.Uint64()} {
				putBack, end := d.save(), 30+20*uint64(round)
				d.check(d.forward(end, 100))
				for bit, partition := range partitionFolders {
					if lost>>bit&1 == 1 {
						putBack(partition)
					}
				}
				if random.IntN(2) == 0 {
					d.regrow()
				}
				d.check(d.forward(end, 5+random.Uint64N(10)))
			}
			d.check(d.forward(60, 100))
			d.wantEachOnce(60)
		})
	}
}

func TestALossBeyondEveryAnchorIsNotPassedOver(t *testing.T) {
	d := brokerDisk{t, t.TempDir()}
	d.check(d.forward(10, 100))
	putBack := d.save()
	d.check(d.forward(20, 100))
	d.step(func(topic *Topic) { // so that the oldest anchor follows those readings
		owner, _ := topic.dial()
		defer owner.Close()
		_, err := kadm.NewClient(owner).DeleteTopic(t.Context(), topic.cursors)
		d.check(err)
	})
	d.check(d.forward(0, 0))
	putBack("meters-0")
	if err := d.forward(30, 100); !strings.Contains(fmt.Sprint(err), "accept the gap") {
		t.Error(err)
	}
}

func TestCompactionExplainsAMissingReadingOnlyAfterItsLag(t *testing.T) {
	for lag, want := range map[string]uint64{"3600000": 0, "1": 20} {
		d := brokerDisk{t, t.TempDir()}
		d.step(func(topic *Topic) {
			owner, _ := topic.dial()
			defer owner.Close()
			_, err := kadm.NewClient(owner).CreateTopic(t.Context(), 2, 1, map[string]*string{"cleanup.policy": new("compact"), "min.compaction.lag.ms": &lag}, "meters")
			d.check(err)
		})
		d.regrow()
		putBack := d.save()
		d.check(d.forward(20, 100))
		putBack("meters-0")
		d.regrow()
		d.step(func(topic *Topic) {
			conn, cursors, err := topic.Open(t.Context(), forward.Source{Log: slog.New(slog.DiscardHandler)}, nil)
			d.check(err)
			if conn.Close(t.Context()); cursors[0] != want {
				t.Errorf("with a lag of %s ms, it goes on from %d", lag, cursors[0])
			}
		})
	}
}

// A restored cluster no longer has the erased reading's place, and refuses a cursor there.
func TestAMendGoesNoFurtherBackForAnErasedReading(t *testing.T) {
	d, quiet := brokerDisk{t, t.TempDir()}, forward.Source{Log: slog.New(slog.DiscardHandler)}
	d.step(func(topic *Topic) {
		conn, cursors, err := topic.Open(t.Context(), quiet, forward.Initial{0: {0: 0}})
		d.check(err)
		defer conn.Close(t.Context())
		batches := readingsOf(0, 10)
		batches[0].Readings[5].Erased = true
		_, err = conn.Commit(t.Context(), cursors, batches)
		d.check(err)
	})
	putBack := d.save()
	d.check(d.forward(20, 100))
	putBack("meters-0")
	putBack("meters-1")
	d.step(func(topic *Topic) {
		conn, cursors, err := topic.Open(t.Context(), quiet, nil)
		d.check(err)
		if conn.Close(t.Context()); cursors[0] != 10 {
			t.Errorf("it goes on from %d", cursors[0])
		}
	})
}
