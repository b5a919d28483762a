package station

import (
	"log/slog"
	"sync/atomic"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
)

// Learned is what the cluster has told the agent. The zero value is ready for Cluster.
type Learned struct {
	from atomic.Pointer[client.Station]
}

func (l *Learned) lengths() frame.Lengths {
	if l == nil || l.from.Load() == nil {
		return nil
	}
	return l.from.Load().Lengths()
}

// Cluster connects to a cluster with a station's credential. The servers, if
// any, replace the credential's.
func Cluster(credential *client.Credential, servers []string, learned *Learned, log *slog.Logger) Connect {
	refused, failed := newComplaint(), newComplaint()
	return func(answered func(ids []uint64, acked bool)) (Uplink, error) {
		station, err := client.NewStation(credential, client.StationOptions{
			Servers:    servers,
			MaxPending: 2 * (maxLive + maxBacklog), // the outbox's own bounds come first
			OnAck:      func(ids []uint64) { answered(ids, true) },
			OnRefusal: func(r *api.Refusal) {
				refused.log(log, slog.LevelWarn, "the cluster refuses reports", "reason", r.Reason, "detail", r.Detail)
				if r.Reason == api.RefusalReason_REFUSAL_REASON_MALFORMED {
					answered(r.Ids, false)
				}
			},
			OnConnection: func(server string, err error) {
				if err != nil {
					failed.log(log, slog.LevelWarn, "cannot use a node; trying the others", "node", server, "error", err)
				} else {
					log.Info("connected", "node", server)
				}
			},
		})
		learned.from.Store(station)
		return station, err
	}
}
