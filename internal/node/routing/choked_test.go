package routing

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/route"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/node/mesh"
)

// thin is a connection whose writes pass at 100 KB a second.
type thin struct{ net.Conn }

func (c thin) Read(b []byte) (int, error) {
	n, err := io.LimitReader(c.Conn, 1000).Read(b)
	time.Sleep(time.Duration(n) * 10 * time.Microsecond)
	return n, err
}

func TestRequestsGoRoundAChokedLink(t *testing.T) {
	var meshes [3]*mesh.Mesh
	for self := uint32(1); self <= 2; self++ {
		meshes[self] = mesh.New(mesh.Config{Deliver: func(uint32, mesh.Kind, []byte) {}, Dial: func(_ context.Context, to uint32) (net.Conn, error) {
			near, far := net.Pipe()
			go func() { _ = meshes[to].Serve(self, thin{far}); _ = far.Close() }()
			return near, nil
		}})
		defer meshes[self].SetPeers(nil)
	}
	meshes[1].SetPeers([]uint32{2})
	meshes[2].SetPeers([]uint32{1})
	v := newView(1, oneShard, meshes[1])
	v.Hear(2, &peerpb.Beacon{Leads: []*peerpb.Lead{{Group: 0, Term: 9}}})
	way := func() uint32 {
		v.FindGoBetween([]uint32{2, 3}, map[uint32]*peerpb.Beacon{3: {GoBetween: true}})
		return v.waysTo(0).Of(route.Policy{}).Node
	}
	direct := func() bool { _, known := meshes[1].RoundTrip(2); return known && way() == 2 }
	await.Until(t, "the direct way", direct)
	meshes[1].Send(2, mesh.Request, make([]byte, 200_000))
	await.Until(t, "the detour, though the link is not silent", func() bool { return way() == 3 })
	await.Until(t, "the direct way, once the queue is empty", direct)
}
