package searcher

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/search"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/server/mesh"
)

// Seek looks a copy up in this node's index of senders, and refers it to the
// shard of each meter that may have sent it. It reports whether there were any.
func (s *Searcher) Seek(stray *control.Stray) (referred bool) {
	lengths := s.node.Intake.Lengths()
	for r := range record.Reports(stray.Report) {
		for _, addr := range search.Addresses(s.node.Historian.Index, lengths, r) {
			stray.Sender = uint32(addr)
			s.refer(stray)
			referred = true
		}
	}
	return referred
}

func (s *Searcher) refer(stray *control.Stray) {
	s.node.Router.Refer(s.cfg.Shards().OfAddr(frame.NwkAddr(stray.Sender)), stray)
}

// seekElsewhere asks the peers to seek, unless this node's index covers every shard. It is for the few copies
// that an advertisement has left unexplained, perhaps because their leader's index is still being filled.
func (s *Searcher) seekElsewhere(stray *control.Stray) {
	if s.node.Historian.Predicts() && s.node.Historian.Indexed() < len(s.cfg.Shards().Live()) {
		s.askPeers(mesh.Seek, control.Encode(stray))
	}
}

func (s *Searcher) askPeers(kind mesh.Kind, body []byte) {
	for _, peer := range s.node.Router.InReach() {
		s.node.Router.Enclose(peer, kind, body)
	}
}
