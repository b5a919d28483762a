package mqtt

import (
	"bytes"
	"net"
	"testing"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
)

func TestARefusedFilterEndsNoOtherSubscription(t *testing.T) {
	const granted, refused = packets.SubackGrantedQoS1, packets.SubackNotauthorized
	for _, c := range []struct {
		reasons         []byte
		partial, failed bool
	}{{[]byte{granted, granted}, false, false}, {[]byte{refused, granted}, true, false}, {[]byte{refused, refused}, true, true}} {
		near, far := net.Pipe()
		defer far.Close()
		go func() {
			for {
				p, err := packets.ReadPacket(far)
				if err != nil {
					return
				}
				var answer bytes.Buffer // a pipe would wait for a reader of each empty part
				switch p.Type {
				case packets.CONNECT:
					_, _ = (&packets.Connack{Properties: new(packets.Properties)}).WriteTo(&answer)
				case packets.SUBSCRIBE:
					_, _ = (&packets.Suback{PacketID: p.PacketID(), Reasons: c.reasons, Properties: new(packets.Properties)}).WriteTo(&answer)
				}
				_, _ = answer.WriteTo(far) // a failed write fails the client
			}
		}()
		client := paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(near)})
		if _, err := client.Connect(t.Context(), &paho.Connect{ClientID: "test"}); err != nil {
			t.Fatal(err)
		}
		if leftOut, err := subscribeToAny(t.Context(), client, []string{"a", "b"}); (leftOut != nil) != c.partial || (err != nil) != c.failed {
			t.Errorf("the reasons %x gave %v, and %v", c.reasons, leftOut, err)
		}
	}
}
