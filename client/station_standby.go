package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

// When a node fails, all its stations need another at once, and each handshake costs that node as
// much as a hundred reports. So a station keeps open the link on which it got its second opinion.
// That standby carries no reports, but its node says when it has lost the station's own.

// A station that lacks a standby waits from standbySoonest to standbyLatest before it dials
// another, so that the handshakes of a failed node's stations come after the failover, and apart.
const standbySoonest, standbyLatest = 5 * time.Second, 30 * time.Second

// sayStandby tells l's node not to count it as a station. Nobody else may be writing to l.
func (l *link) sayStandby() {
	_ = l.wire.send(encoded(nil).with(&api.ReportBatch{Standby: true})) // a failed write fails the reader too
}

// standBy makes l the standby, in place of any other. Its node must have said that it is ready. The caller holds mu, here and below.
func (s *Station) standBy(l *link) {
	if s.link != nil && s.link.server == l.server || s.ctx.Err() != nil {
		l.hangUp(errRetired)
		return
	}
	if s.standby != nil {
		s.standby.hangUp(errRetired)
	}
	s.standby = l
	s.running.Go(func() { s.receive(l) })
}

// takeStandby moves to the standby, and says whether there was one.
func (s *Station) takeStandby() bool {
	l := s.standby
	if l == nil || l.ctx.Err() != nil {
		return false
	}
	s.standby = nil
	s.use(l)
	return true
}

// wantStandby has the next second opinion sought soon, since it brings a new standby.
func (s *Station) wantStandby() {
	select {
	case s.standbyWanted <- struct{}{}:
	default:
	}
}

// hearOfPeers acts on the verdicts of the node at the other end of from.
func (s *Station) hearOfPeers(from *link, peers *api.Peers) {
	if from == s.link && s.standby != nil && slices.Contains(peers.Lost, s.standby.node) {
		s.standby.hangUp(errSilent)
	}
	if l := s.link; l != nil && from == s.standby {
		l.suspected = slices.Contains(peers.Lost, l.node)
		s.watchNow(l)
	}
	if len(peers.Lost) == 0 {
		s.wantStandby() // a node is back, and should stand by for its share of the stations
	}
}

// awaitOpinion needs no lock. It returns when it is time for another second opinion, or false once the station has closed.
func (s *Station) awaitOpinion(usual time.Duration) bool {
	due := time.Now().Add(usual)
	waiting, cancel := context.WithDeadline(s.ctx, due)
	defer cancel()
	select {
	case <-waiting.Done():
	case <-s.standbyWanted:
		sleep(waiting, standbySoonest+rand.N(standbyLatest-standbySoonest))
	}
	select {
	case <-s.standbyWanted: // this opinion serves that too
	default:
	}
	return s.ctx.Err() == nil
}

// nodeOf returns the id of the node at the other end of w.
func nodeOf(w wire) uint32 {
	id, _ := pki.IdentityOf(w.node()) // the handshake has checked it
	return id.NodeID()
}
