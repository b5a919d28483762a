package kafka

import (
	"context"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// farConn spends a whole round trip on each request's way to the broker.
type farConn struct {
	net.Conn
	roundTrip time.Duration
}

func (c farConn) Write(request []byte) (int, error) {
	time.Sleep(c.roundTrip)
	return c.Conn.Write(request)
}

// timeTakeover returns how long a second forwarder takes to commit its first reading, on a simulated clock.
func timeTakeover(t *testing.T, roundTrip time.Duration, see func(kmsg.Request)) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var network kfake.VirtualNetwork
		defer time.Sleep(time.Minute) // for the requests that are still on their way
		broker := kfake.MustCluster(kfake.NumBrokers(1), kfake.Ports(9092), kfake.ListenFn(network.Listen), kfake.SeedTopics(1, "meters"))
		defer broker.Close()
		broker.Control(func(r kmsg.Request) (kmsg.Response, error, bool) {
			see(r)
			return nil, nil, false
		})
		topic, _ := New(Config{Brokers: broker.ListenAddrs(), Topic: "meters"})
		topic.Replicas = 1
		topic.options = append(topic.options, kgo.Dialer(func(ctx context.Context, kind, address string) (net.Conn, error) {
			time.Sleep(roundTrip)
			conn, err := network.DialContext(ctx, kind, address)
			return farConn{conn, roundTrip}, err
		}))
		for offset := range uint64(2) {
			began := time.Now()
			conn, cursors, err := topic.Open(t.Context(), forward.Source{}, nil)
			if err != nil {
				t.Fatal(err)
			}
			_, err = conn.Commit(t.Context(), cursors, []*api.ReadingBatch{{Readings: []*api.Reading{{Offset: offset}}}})
			took = time.Since(began)
			if conn.Close(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	})
	return took
}

// A client's Close waits for the broker to end either.
func TestATakeoverBeginsNoFetchSessionAndPushesNoReadersMetrics(t *testing.T) {
	const sessionless, producers = -1, 2
	pushes := 0
	timeTakeover(t, time.Millisecond, func(r kmsg.Request) {
		switch r := r.(type) {
		case *kmsg.FetchRequest:
			if r.SessionEpoch != sessionless {
				t.Error("a fetch has a session")
			}
		case *kmsg.PushTelemetryRequest:
			pushes++
		}
	})
	if pushes > producers {
		t.Errorf("metrics were pushed %d times", pushes)
	}
}

// This times only the work at the broker. A standby must first notice that its turn has come, so it is late with a quicker broker too.
func TestATakeoverIsInTimeThoughTheBrokerAnswersSlowly(t *testing.T) {
	const listed, mostRoundTrips = 25 * time.Millisecond, 60
	if took := timeTakeover(t, listed, func(kmsg.Request) {}); took > mostRoundTrips*listed {
		t.Errorf("it took %d round trips, and the known issue says about 50", took/listed)
	}
	knownbug.Expect(t, "kafka-takeover-awaits-broker", func() error {
		if took := timeTakeover(t, 2*listed, func(kmsg.Request) {}); took > 2*time.Second {
			return fmt.Errorf("it took %v", took)
		}
		return nil
	})
}
