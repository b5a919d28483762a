package mqtt

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"golang.org/x/time/rate"

	"fernmoor.example/reweave/internal/lab/knownbug"
)

// queueingBroker passes a client's messages back to it, one in flight at a time.
type queueingBroker struct {
	limit       int // of the queue, or 0
	dropsOldest bool
	withholds   bool          // all messages, as access rules may
	quota       *rate.Limiter // may be nil
	roundTrip   time.Duration // if set, it takes one for each window of Mosquitto's default size
}

func (b queueingBroker) serve(client net.Conn) {
	var queue []*packets.Publish
	send := func(p packets.Packet) { _, _ = p.WriteTo(client) }
	for inFlight := false; ; {
		packet, err := packets.ReadPacket(client)
		if err != nil {
			return
		}
		switch p := packet.Content.(type) {
		case *packets.Connect:
			send(new(packets.Connack))
		case *packets.Subscribe:
			send(&packets.Suback{PacketID: p.PacketID, Reasons: []byte{1}})
		case *packets.Puback:
			inFlight = false
		case *packets.Publish:
			if b.quota != nil && !b.quota.Allow() {
				send(&packets.Puback{PacketID: p.PacketID, ReasonCode: packets.PubackQuotaExceeded})
				continue
			}
			time.Sleep(b.roundTrip / 20)
			send(&packets.Puback{PacketID: p.PacketID})
			if b.limit == 0 || len(queue) < b.limit {
				queue = append(queue, p)
			} else if b.dropsOldest {
				queue = append(queue[1:], p)
			}
		}
		if !inFlight && len(queue) > 0 && !b.withholds {
			send(queue[0])
			queue, inFlight = queue[1:], true
		}
	}
}

func (b queueingBroker) probe(t *testing.T) error {
	near, far := net.Pipe()
	defer near.Close()
	go b.serve(far)
	received := make(chan *packets.Publish, probes)
	s, err := openSession(t.Context(), near, login, func(p *packets.Publish) { received <- p })
	if err == nil {
		err = (&probe{session: s, topic: "t", received: received}).run(t.Context())
	}
	return err
}

func TestAProbePassesJustABrokerThatKeepsWhatItTakes(t *testing.T) {
	for broker, want := range map[queueingBroker]string{
		{}:                                 "<nil>",
		{quota: rate.NewLimiter(100, 100)}: "<nil>",
		{quota: rate.NewLimiter(0, 0)}:     "refuses a message",
		{limit: 4000}:                      "drops them",
		{limit: 4000, dropsOldest: true}:   "drops them",
		{withholds: true}:                  "does not pass",
	} {
		synctest.Test(t, func(t *testing.T) {
			if err := broker.probe(t); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("%+v: %v", broker, err)
			}
		})
	}
}

func TestATakeoverIsInTimeThoughTheBrokerIsDistant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		knownbug.Expect(t, "mqtt-takeover-awaits-its-test", func() error {
			began := time.Now()
			if err := (queueingBroker{roundTrip: 20 * time.Millisecond}).probe(t); err != nil {
				t.Fatal(err)
			}
			if took := time.Since(began); took > 2*time.Second {
				return fmt.Errorf("the test of the broker took %v", took)
			}
			return nil
		})
	})
}
