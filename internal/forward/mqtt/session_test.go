package mqtt

import (
	"net"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/forward"
)

func TestAMessageOverTheBrokersLimitIsNotSent(t *testing.T) {
	const limit = 700
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		for {
			packet, err := packets.ReadPacket(far)
			if err != nil {
				return
			}
			switch p := packet.Content.(type) {
			case *packets.Connect:
				_, _ = (&packets.Connack{Properties: &packets.Properties{MaximumPacketSize: new(uint32(limit))}}).WriteTo(far)
			case *packets.Publish:
				if len(p.Payload) > limit {
					far.Close()
				}
				_, _ = (&packets.Puback{PacketID: p.PacketID, Properties: &packets.Properties{}}).WriteTo(far)
			}
		}
	}()
	s, err := openSession(near, &packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5})
	if err != nil {
		t.Fatal(err)
	}
	small, large := &forward.Item{Reading: &api.Reading{}}, &forward.Item{Reading: &api.Reading{Fport: new(uint32(1)), Payload: make([]byte, limit)}}
	err = s.publish(t.Context(), &Config{Application: "a"}, []*forward.Item{small, large})
	if err == nil || !strings.Contains(err.Error(), "at most 700") || small.Fate() != forward.Delivered || large.Fate() != forward.Unsent {
		t.Errorf("fates %v and %v: %v", small.Fate(), large.Fate(), err)
	}
}
