package node

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/search"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/server/mesh"
	"fernmoor.example/reweave/internal/server/routing"
)

// seek looks a copy up in this node's index of senders, and refers it to the
// shard of each meter that may have sent it.
func (s *searcher) seek(stray *control.Stray) {
	lengths := s.intake.Lengths()
	for r := range shard.Reports(stray.Report) {
		for _, addr := range search.Addresses(s.historian.Index, lengths, r.Frame()) {
			stray.Sender = uint32(addr)
			s.refer(stray)
		}
	}
}

func (s *searcher) refer(stray *control.Stray) {
	s.router.Refer(shard.OfAddr(frame.NwkAddr(stray.Sender), s.cfg.Shards), stray)
}

// seekElsewhere asks the peers to seek, unless this node's index covers every shard.
func (s *searcher) seekElsewhere(stray *control.Stray) {
	if s.historian.Predicts() && s.historian.Indexed() < s.cfg.Shards {
		body := control.Encode(stray)
		for _, peer := range s.router.Living() {
			s.mesh.Queue(peer, mesh.Seek, body) // it goes with the next pulse
		}
	}
}

// consider serves a referral.
func (s *shardService) consider(r routing.Request) {
	defer r.Reply(nil)
	var stray control.Stray
	if stray.UnmarshalVT(r.Body) != nil || int(stray.Shard) >= s.node.shards {
		return
	}
	for report := range shard.Reports(stray.Report) {
		finding, senders := s.leader.Consider(frame.NwkAddr(stray.Sender), report)
		if finding != nil {
			s.node.router.Resolve(int(stray.Shard), &control.Resolution{Held: []uint64{stray.Held}, Finding: finding.Append(nil)})
		} else if len(senders) > 0 {
			s.node.pool.Add(&search.Copy{Shard: int(stray.Shard), Number: stray.Held, Report: report, Origin: r.From, Referred: senders})
		}
	}
}
