package commands_test

import (
	"fmt"
	"strings"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestAnImportGoesOnPastAFullAddress(t *testing.T) {
	const most = 128
	s := newSite(t)
	crowd := make([]meter, most+1)
	for i := range crowd {
		crowd[i] = newMeter(i, 0)
		crowd[i].Addr = 0x26011a01
	}
	late, twin := crowd[most], newMeter(most+1, 0)
	s.write("crowd.csv", listOf(append([]meter{twin}, crowd[:most]...)...))
	s.run("meters import crowd.csv")

	twin.eui += most
	s.write("more.csv", listOf(late, twin, newMeter(most+2, 0)))
	said := s.refused("meters import more.csv", fmt.Sprintf("meter %016x was refused", late.eui))
	for _, want := range []string{"Added 1,", "all was imported but", fmt.Sprintf("%016x: the cluster's meter", twin.eui)} {
		if !strings.Contains(said, want) {
			t.Errorf("%q is not in: %s", want, said)
		}
	}
}

// crowdASmallShard imports meters at one address, and splits its shard until that is one in 96. It returns the command for the next split.
func (s *site) crowdASmallShard(meters int) (split string) {
	const addr = frame.DevAddr(0x26011a01)
	crowd := make([]meter, meters)
	for i := range crowd {
		crowd[i] = newMeter(i, 0)
		crowd[i].Addr = addr
	}
	s.write("crowd.csv", listOf(crowd...))
	s.run("meters import crowd.csv")
	for {
		await.Until(s, "healthy nodes", func() bool { return s.command("status --nodes-only").Run() == nil })
		shards := shardmap.Of(must(s.admin.Topology(s.ctx)))
		split = fmt.Sprint("cluster split ", shards.OfAddr(addr.NwkAddr()))
		if _, oneIn := shards.Range(shards.OfAddr(addr.NwkAddr())); oneIn >= 96 {
			return split
		}
		s.run(split)
	}
}

func TestAShardIsNotSplitTooSmallForItsCrowd(t *testing.T) {
	s := newSite(t)
	split := s.crowdASmallShard(86)
	s.refused(split, "86 meters share the address 26011a01")
	s.run(fmt.Sprintf("meters remove %016x", newMeter(0, 0).eui))
	s.run(split)
}
