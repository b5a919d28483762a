package routing

import (
	"encoding/binary"
	"slices"
	"testing"

	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/mesh"
)

// viewOver returns a node's view of five, with some links cut.
func viewOver(self uint32, cuts [][2]uint32) *View {
	heardBy := func(id uint32) []uint32 {
		return slices.DeleteFunc([]uint32{1, 2, 3, 4, 5}, func(peer uint32) bool {
			return peer == id || slices.Contains(cuts, [2]uint32{min(id, peer), max(id, peer)})
		})
	}
	alive := map[uint32]*peerpb.Beacon{}
	for _, peer := range heardBy(self) {
		alive[peer] = &peerpb.Beacon{HearsFit: heardBy(peer)}
	}
	v := newView(self, oneShard, mesh.New(mesh.Config{}))
	v.findReach(slices.DeleteFunc([]uint32{1, 2, 3, 4, 5}, func(id uint32) bool { return id == self }), alive)
	return v
}

func TestNodesThatSayTheyAgreeOnGatherersDo(t *testing.T) {
	var links [][2]uint32
	for a := uint32(1); a <= 5; a++ {
		for b := a + 1; b <= 5; b++ {
			links = append(links, [2]uint32{a, b})
		}
	}
	for bits := range 1 << len(links) {
		var cuts [][2]uint32
		for i, link := range links {
			if bits>>i&1 == 1 {
				cuts = append(cuts, link)
			}
		}
		first := viewOver(1, cuts)
		if len(cuts) <= 2 && len(first.InReach()) < 5 {
			t.Errorf("with %v cut, node 1 reaches only %v", cuts, first.InReach())
		}
		for _, id := range first.InReach() {
			if theirs := viewOver(id, cuts).InReach(); first.GatherersAgreed() && !slices.Equal(theirs, first.InReach()) {
				t.Errorf("with %v cut, node 1 takes its %v for agreed, and node %d has %v", cuts, first.InReach(), id, theirs)
			}
		}
	}
}

func FuzzARelayedMessageKeepsItsSender(f *testing.F) {
	f.Add([]byte{2, 0, 0, 0, 1, 0, 0, 0, byte(mesh.Stray), 7})
	f.Add([]byte{3, 0, 0, 0, 2, 0, 0, 0, byte(mesh.Stray)})
	f.Add([]byte{2, 0, 0, 0, 1, 0, 0, 0})
	v := viewOver(1, nil)
	f.Fuzz(func(t *testing.T, message []byte) {
		delivered := false
		v.HearRelayed(3, message, func(from uint32, kind mesh.Kind, body []byte) {
			again := append(binary.LittleEndian.AppendUint32(nil, from), 1, 0, 0, 0, byte(kind))
			delivered = slices.Equal(append(again, body...), message)
		})
		if forIt := len(message) >= relayedHeader && binary.LittleEndian.Uint32(message[4:]) == 1; delivered != forIt {
			t.Errorf("%x was delivered as it came: %t", message, delivered)
		}
	})
}

func TestALinkThatKeepsBreakingChangesTheWayOnce(t *testing.T) {
	v, peers := viewOver(1, nil), []uint32{2, 3}
	third := &peerpb.Beacon{HearsFit: []uint32{1, 2}}
	up := map[uint32]*peerpb.Beacon{2: {HearsFit: []uint32{1, 3}}, 3: third}
	down := map[uint32]*peerpb.Beacon{3: third}
	watch := func(times int, alive map[uint32]*peerpb.Beacon) (hop uint32) {
		for range times {
			v.findReach(peers, alive)
		}
		return v.HopTo(2)
	}
	if watch(distrustAfter-1, down); watch(1, up) != 2 {
		t.Error("a moment's silence keeps the relay")
	}
	before := v.Reroutes()
	for range 10 {
		watch(20, down)
		watch(20, up)
	}
	if changes := v.Reroutes() - before; changes != 1 || !v.GatherersAgreed() {
		t.Errorf("the way changed %d times, and the gatherers are agreed: %t", changes, v.GatherersAgreed())
	}
	if watch(trustAfter, up) != 2 {
		t.Error("a link that has long been sound is not used")
	}
	if watch(20, down); watch(1, map[uint32]*peerpb.Beacon{2: up[2]}) != 2 {
		t.Error("the way is by a relay that has gone")
	}
}
