package node

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/search"
	"fernmoor.example/reweave/internal/core/shard"
)

// seek looks a copy up in this node's index of senders, and refers it to the
// shard of each meter that may have sent it.
func (n *Node) seek(stray *control.Stray) {
	lengths := n.intake.Lengths()
	for r := range shard.Reports(stray.Report) {
		for _, addr := range search.Addresses(n.historian.Index, lengths, r.Frame()) {
			stray.Sender = uint32(addr)
			n.router.send(shard.OfAddr(addr, n.shards), requestRefer, encode(stray), shard.HoldFor, func([]byte, bool) {})
		}
	}
}

// seekElsewhere asks the peers to seek, unless this node's index covers every shard.
func (n *Node) seekElsewhere(stray *control.Stray) {
	if n.historian.Predicts() && n.historian.Indexed() < n.shards {
		body := encode(stray)
		for _, peer := range *n.view.living.Load() {
			n.mesh.Queue(peer, kindSeek, body) // it goes with the next pulse
		}
	}
}

// consider serves a referral.
func (s *shardService) consider(r request) {
	defer r.reply(nil)
	var stray control.Stray
	if stray.UnmarshalVT(r.body) != nil || int(stray.Shard) >= s.node.shards {
		return
	}
	for report := range shard.Reports(stray.Report) {
		finding, senders := s.leader.Consider(frame.NwkAddr(stray.Sender), report)
		if finding != nil {
			s.node.resolve(int(stray.Shard), &control.Resolution{Held: []uint64{stray.Held}, Finding: finding.Append(nil)})
		} else if len(senders) > 0 {
			s.node.pool.Add(&search.Copy{Shard: int(stray.Shard), Number: stray.Held, Report: report, Origin: r.from, Referred: senders})
		}
	}
}
