package play

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/pki"
)

// stations is the Sink that offers reports to a cluster, with one client and so
// one TLS connection for each station, and records the exchange.
type stations struct {
	*audit.Auditor
	traffic  Traffic
	period   time.Duration // between a station's turns
	remember int64         // as in Config
	byIndex  map[uint32]*station

	// abandoned counts the reports that will not be offered again.
	abandoned  atomic.Int64
	reconnects atomic.Int64
	mu         sync.Mutex
	refusals   map[string]int64 // by reason
}

type station struct {
	*client.Station
	lastID atomic.Uint64
}

// maxShares is what the report ids have room for. Stations on the edge of a
// share serve two, which must not use the same ids. The ids take 5 bytes on the
// wire, as a station's do after some years.
const maxShares = 256

func firstID(share int) uint64 { return 1<<34 | uint64(share)<<26 }

// connect returns once every station has a node that is ready for it. The caller
// closes them, also after an error.
func (s *stations) connect(ctx context.Context, authority *pki.Authority, servers []string, options client.StationOptions) error {
	const atOnce = 64
	t := s.traffic
	s.byIndex, s.refusals = make(map[uint32]*station, len(t.Stations)), map[string]int64{}
	dials, ctx := errgroup.WithContext(ctx)
	dials.SetLimit(atOnce)
	for _, index := range t.Stations {
		if ctx.Err() != nil {
			break
		}
		st, eui := new(station), StationEUI(index)
		st.lastID.Store(firstID(t.share.Index))
		s.byIndex[index] = st
		dials.Go(func() (err error) {
			own := s.recording(eui, options)
			if s.remember > 0 {
				own.Memory = client.NewMemory(s.remember)
			}
			st.Station, err = t.dial(ctx, authority, servers, index, own)
			return err
		})
	}
	return dials.Wait()
}

// dial returns one of the traffic's stations, once a node is ready for it.
// Its credential lists the servers, so it learns of later ones as a real station does.
func (t Traffic) dial(ctx context.Context, authority *pki.Authority, servers []string, index uint32, options client.StationOptions) (*client.Station, error) {
	site := t.sites[int(index)%len(t.sites)]
	options.Position = &api.Position{Latitude: site.Lat, Longitude: site.Lon}
	credential, err := authority.Issue(pki.StationIdentity(StationEUI(index)), servers, pki.DefaultValidity)
	if err != nil {
		return nil, err
	}
	station, err := client.NewStation(credential, options)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := station.WaitConnected(ctx); err != nil {
		station.Close()
		return nil, fmt.Errorf("connect station %d: %w", index, err)
	}
	return station, nil
}

// recording adds the callbacks that tell the auditor what a station hears.
func (s *stations) recording(eui uint64, options client.StationOptions) client.StationOptions {
	options.OnAck = func(ids []uint64) {
		now := time.Now()
		for _, id := range ids {
			s.Acked(now, eui, id)
		}
	}
	options.OnRefusal = func(r *api.Refusal) {
		for _, id := range r.Ids {
			s.Refused(eui, id)
		}
		s.countRefusals(r.Reason.String(), len(r.Ids), r.Reason == api.RefusalReason_REFUSAL_REASON_MALFORMED)
	}
	connected := false
	options.OnConnection = func(server string, err error) {
		if err == nil {
			s.Connected(time.Now(), eui, server)
		}
		if err == nil && connected {
			s.reconnects.Add(1)
		}
		connected = connected || err == nil
	}
	return options
}

func (s *stations) countRefusals(reason string, n int, final bool) {
	if final {
		s.abandoned.Add(int64(n))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refusals[reason] += int64(n)
}

// Sent implements Sink.
func (s *stations) Sent(tx audit.Transmission) audit.Origin {
	tx.Optional = s.traffic.stale(tx.DevEUI, tx.FCnt)
	return s.Auditor.Sent(tx)
}

// Offer implements Sink. A repeat gets a new id, as it would from an agent whose
// forwarder sent it again, so the service cannot know it by its id.
func (s *stations) Offer(index uint32, r *api.Report, origin audit.Origin, due time.Time) {
	st, eui := s.byIndex[index], StationEUI(index)
	r.Id = st.lastID.Add(1)
	s.Offered(due, eui, r, origin)
	if st.Offer(r, due) != nil {
		// The service has fallen a whole queue behind, which is a refusal too.
		s.Refused(eui, r.Id)
		s.countRefusals("STATION_QUEUE_FULL", 1, true)
	}
}

// giveUp withdraws every report that still awaits its acknowledgement.
func (s *stations) giveUp() {
	for index, st := range s.byIndex {
		for id := st.lastID.Load(); st.Pending() > 0; id-- {
			if st.Withdraw(id) {
				s.Refused(StationEUI(index), id)
				s.countRefusals("GIVEN_UP", 1, true)
			}
		}
	}
}

func (s *stations) close() {
	for _, st := range s.byIndex {
		if st.Station != nil {
			st.Close()
		}
	}
}
