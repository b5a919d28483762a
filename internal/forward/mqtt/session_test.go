package mqtt

import (
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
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

func TestAMetersNextReadingDoesNotOvertakeARefusedOne(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		code := byte(packets.PubackQuotaExceeded)
		for packet, err := packets.ReadPacket(far); err == nil; packet, err = packets.ReadPacket(far) {
			switch p := packet.Content.(type) {
			case *packets.Connect:
				_, _ = (&packets.Connack{Properties: &packets.Properties{}}).WriteTo(far)
			case *packets.Publish:
				_, _ = (&packets.Puback{PacketID: p.PacketID, ReasonCode: code, Properties: &packets.Properties{}}).WriteTo(far)
				code = packets.PubackSuccess
			}
		}
	}()
	s, err := openSession(near, &packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5})
	if err != nil {
		t.Fatal(err)
	}
	items := []*forward.Item{{Reading: &api.Reading{DevEui: 1}}, {Reading: &api.Reading{DevEui: 2}}, {Reading: &api.Reading{DevEui: 1}}}
	err = s.publish(t.Context(), &Config{Application: "a"}, items)
	if err == nil || items[0].Fate() != forward.Unsent || items[1].Fate() != forward.Delivered || items[2].Fate() != forward.Unsent {
		t.Errorf("fates %v, %v and %v: %v", items[0].Fate(), items[1].Fate(), items[2].Fate(), err)
	}
}

// A reset shows that the kernel has given the connection up, with whatever it had yet to send.
func TestAClosedConnectionSendsNothingLater(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ended := make(chan error, 1)
	go func() {
		far, err := listener.Accept()
		if err == nil {
			defer far.Close()
			_, _ = (&packets.Connack{Properties: &packets.Properties{}}).WriteTo(far)
			_, err = io.Copy(io.Discard, far)
		}
		ended <- err
	}()
	broker, _ := New(Config{URL: "mqtt://" + listener.Addr().String(), Application: "a"})
	s, err := broker.open(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	s.close()
	if err := <-ended; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ended with %v", err)
	}
}
