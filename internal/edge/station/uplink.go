package station

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
)

// Cluster connects to a cluster with a station's credential. The servers, if
// any, replace the credential's. The memory, if any, must be the agent's Config.Memory.
func Cluster(credential *client.Credential, servers []string, learned *Learned, memory *client.Memory, log *slog.Logger) Connect {
	return ClusterFor(0, credential, servers, learned, memory, log)
}

// ClusterFor is Cluster for one of a shared agent's gateways.
func ClusterFor(gateway frame.EUI64, credential *client.Credential, servers []string, learned *Learned, memory *client.Memory, log *slog.Logger) Connect {
	refused, connected := newComplaint(), logConnections(log)
	return func(answered func(ids []uint64, answer Answer)) (Uplink, error) {
		options := client.StationOptions{
			Gateway:    gateway,
			Servers:    servers,
			Memory:     memory,
			MaxPending: 2 * (maxLive + maxBacklog), // the outbox's own bounds come first
			OnAck:      func(ids []uint64) { answered(ids, Acked) },
			OnRefusal: func(r *api.Refusal) {
				refused.log(log, slog.LevelWarn, "the cluster refuses reports", "reason", r.Reason, "detail", r.Detail)
				switch r.Reason {
				case api.RefusalReason_REFUSAL_REASON_MALFORMED:
					answered(r.Ids, Rejected)
				case api.RefusalReason_REFUSAL_REASON_STATION_LIMIT, api.RefusalReason_REFUSAL_REASON_OVERLOADED: // as any others would be
				default:
					answered(r.Ids, Refused)
				}
			},
			OnConnection: connected,
		}
		connect := func() (*client.Station, error) {
			station, err := client.NewStation(credential, options)
			if err == nil {
				learned.told.Store(new(station.Lengths))
				learned.stands.Store(new(station.Forwarding))
			}
			return station, err
		}
		if time.Now().After(credential.Certificate().NotAfter) {
			return awaitRenewal(connect, log), nil
		}
		return connect()
	}
}

// logConnections limits a node's refusals apart from other failures. A node hangs up on one that it has just revoked, and gives the reason only at the next try.
func logConnections(log *slog.Logger) func(server string, err error) {
	failed, denied := newComplaint(), newComplaint()
	return func(server string, err error) {
		if err == nil {
			log.Info("connected", "node", server)
			return
		}
		kind := failed
		if errors.As(err, new(client.TurnedAwayError)) {
			kind = denied
		}
		kind.log(log, slog.LevelWarn, "cannot use a node; trying the others", "node", server, "error", err)
	}
}

var errExpired = errors.New("the credential has expired")

// renewal is the Uplink of an agent whose credential had expired at its start, if only by a
// wrong clock. It takes no report, so that all are spooled, until it has been able to connect.
type renewal struct {
	station atomic.Pointer[client.Station]
	stop    chan struct{}
	trying  sync.WaitGroup
}

func awaitRenewal(connect func() (*client.Station, error), log *slog.Logger) *renewal {
	r, expired := &renewal{stop: make(chan struct{})}, newComplaint()
	try := func() {
		if r.station.Load() != nil {
			return
		}
		station, err := connect()
		if r.station.Store(station); err != nil {
			expired.log(log, slog.LevelError, "cannot connect to the cluster; relaying and spooling meanwhile", "error", err)
		}
	}
	try()
	r.trying.Go(func() { each(time.Tick(retryEvery), r.stop, try) })
	return r
}

func (r *renewal) Offer(report *api.Report, heard time.Time) error {
	if station := r.station.Load(); station != nil {
		return station.Offer(report, heard)
	}
	return errExpired
}

func (r *renewal) OfferUncertain(report *api.Report, guess time.Time) error {
	if station := r.station.Load(); station != nil {
		return station.OfferUncertain(report, guess)
	}
	return errExpired
}

func (r *renewal) Withdraw(id uint64) bool {
	station := r.station.Load()
	return station != nil && station.Withdraw(id)
}

func (r *renewal) SetPosition(position *api.Position) {
	if station := r.station.Load(); station != nil { // or else the gateway's next status has it again
		station.SetPosition(position)
	}
}

func (r *renewal) NoteLateAnswer(addr frame.DevAddr) {
	if station := r.station.Load(); station != nil {
		station.NoteLateAnswer(addr)
	}
}

func (r *renewal) SetSpool(spool *api.Spool) {
	if station := r.station.Load(); station != nil {
		station.SetSpool(spool)
	}
}

func (r *renewal) SetBacklog(backlog client.Backlog) {
	if station := r.station.Load(); station != nil {
		station.SetBacklog(backlog)
	}
}

func (r *renewal) Turn() (upTo time.Time, paced bool) {
	if station := r.station.Load(); station != nil {
		return station.Turn()
	}
	return time.Time{}, true
}

func (r *renewal) Close() {
	close(r.stop)
	r.trying.Wait()
	if station := r.station.Load(); station != nil {
		station.Close()
	}
}
