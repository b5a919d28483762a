package feedserver

import (
	"net"
	"testing"
	"time"

	"google.golang.org/grpc/peer"

	"fernmoor.example/reweave/internal/base/timing"
)

func TestManyWaitingConnectionsEachKeepTheBeatWithOneStream(t *testing.T) {
	const streams, rounds = 8, 50
	for connections, mostEach := range map[int]int{manyWaiting: streams * rounds, 10 * manyWaiting: 3 * rounds} {
		var h heartbeats
		due, addrs, beats := make([][streams]time.Duration, connections), make([]net.TCPAddr, connections), 0
		for now := time.Duration(0); now < rounds*timing.FeedHeartbeat; now += timing.FeedHeartbeat {
			for c := range due {
				before := beats
				for s, at := range due[c] {
					if at == now {
						beats, due[c][s] = beats+1, h.next(peer.NewContext(t.Context(), &peer.Peer{Addr: &addrs[c]}), now, now)
					}
					if due[c][s] > now+time.Second {
						t.Fatalf("a stream is silent from %v until %v", now, due[c][s])
					}
				}
				if beats == before {
					t.Fatalf("connection %d of %d has no beat at %v", c, connections, now)
				}
			}
		}
		if beats > mostEach*connections || connections == manyWaiting && beats < mostEach*connections {
			t.Errorf("%d connections had %d beats", connections, beats)
		}
	}
}
