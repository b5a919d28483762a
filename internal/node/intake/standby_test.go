package intake

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/fitness"
)

func TestAStandbyIsNoLoadButHearsTheNews(t *testing.T) {
	r := newRig(t, 1000)
	r.connect(1)
	standby := r.connect(2)
	r.offer(standby, &api.ReportBatch{Standby: true})
	next := func() (news *api.Receipt) {
		standby.flush(r.now(), &api.Receipt{}, func(receipt *api.Receipt) error { news = receipt; return nil })
		return news
	}
	if r.Move(2); r.Streams() != 1 || next() != nil {
		t.Errorf("%d streams count, or the standby was asked to make room", r.Streams())
	}
	r.SetLost([]uint32{3})
	if news := next(); !slices.Equal(news.GetPeers().GetLost(), []uint32{3}) {
		t.Errorf("of a lost peer it heard %v", news)
	}
	if r.SetLost([]uint32{3}); next() != nil {
		t.Error("it heard the same again")
	}
	newcomer := r.connect(3)
	if r.SetLost([]uint32{3}); !slices.Equal(newcomer.receipt.GetPeers().GetLost(), []uint32{3}) {
		t.Error("a station that came later is not told")
	}
	r.offer(newcomer, &api.ReportBatch{Standby: true})
	if r.SetDoor(fitness.Leaving); !next().GetMove() {
		t.Error("it stays with a node that is leaving")
	}
	if r.admit(standby, r.batch(1, 0)); r.Streams() != 2 {
		t.Errorf("after its first report, %d streams count", r.Streams())
	}
}
