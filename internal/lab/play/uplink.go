package play

import (
	"time"

	"fernmoor.example/reweave/api"
	agent "fernmoor.example/reweave/internal/edge/station"
	"fernmoor.example/reweave/internal/lab/audit"
)

// Uplink stands between a real agent's outbox and its uplink, and tells an auditor what passes.
type Uplink struct {
	agent.Uplink
	Auditor *audit.Auditor
	EUI     uint64
	// OriginOf is asked about each report. Its error keeps that from the cluster.
	OriginOf func(*api.Report) (audit.Origin, error)
}

// Around puts u around what connect makes.
func (u *Uplink) Around(connect agent.Connect) agent.Connect {
	return func(answered func([]uint64, agent.Answer)) (_ agent.Uplink, err error) {
		u.Uplink, err = connect(func(ids []uint64, answer agent.Answer) {
			now := time.Now()
			for _, id := range ids {
				if answer == agent.Acked {
					u.Auditor.Acked(now, u.EUI, id)
				} else {
					u.Auditor.Refused(u.EUI, id)
				}
			}
			answered(ids, answer)
		})
		return u, err
	}
}

// Offer implements station.Uplink.
func (u *Uplink) Offer(r *api.Report, heard time.Time) error {
	origin, err := u.OriginOf(r)
	if err != nil {
		return err
	}
	offered := heard
	if now := time.Now(); now.Sub(heard) > api.BacklogAfterMs*time.Millisecond {
		offered = now // unless it was offered live, which the auditor remembers
	}
	u.Auditor.Offered(offered, u.EUI, r, origin)
	return u.Uplink.Offer(r, heard)
}
