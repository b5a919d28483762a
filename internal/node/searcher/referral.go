package searcher

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/shard/record"
)

// Seek looks a copy up in this node's index of senders, and refers it to the
// shard of each meter that may have sent it. It reports whether there were any.
func (s *Searcher) Seek(stray *peerpb.Stray) (referred bool) {
	lengths := s.node.Intake.Lengths()
	for r := range record.Reports(stray.Report) {
		for _, addr := range search.Addresses(s.node.Predictor.Index, lengths, s.cfg.Arrivals.Styles(), r, stray.Near) {
			stray.Sender = uint32(addr)
			s.refer(stray)
			referred = true
		}
	}
	return referred
}

func (s *Searcher) refer(stray *peerpb.Stray) {
	s.node.Router.Refer(s.cfg.Shards().OfAddr(frame.NwkAddr(stray.Sender)), stray)
}
