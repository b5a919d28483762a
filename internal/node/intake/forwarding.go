package intake

import "fernmoor.example/reweave/api"

// TellForwarding has each station sent a receipt, since Config.Forwarding has changed.
func (in *Intake) TellForwarding() {
	for _, s := range *in.streams.Load() {
		if !s.standby.Load() {
			s.mu.Lock()
			s.dueBy(1)
			s.mu.Unlock()
		}
	}
}

// forwardingFor returns what a stream's next receipt says, and whether that is news. It needs the stream's mu.
func (in *Intake) forwardingFor(s *stream) (stands api.Forwarding, news bool) {
	if in.cfg.Forwarding != nil {
		stands = in.cfg.Forwarding()
	}
	news, s.toldForwarding = stands != s.toldForwarding, stands
	return stands, news
}
