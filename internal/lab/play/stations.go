package play

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/pki"
)

// stations is the outlet that offers reports to a cluster, with one client and so
// one TLS connection for each station, and records the exchange.
type stations struct {
	*audit.Auditor
	tape     *tape
	traffic  Traffic
	firstID  uint64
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
	lastID uint64 // only its worker changes it
}

// maxShares is what the report ids have room for. Stations on the edge of a share serve two, which must
// not use the same ids. Nor must two runs, since a second pass may give a verdict in a later one.
// A first run's ids take 5 bytes on the wire, as a station's do after some years.
const maxShares = 256

func firstID(run uint8, share int) uint64 { return (1+uint64(run))<<34 | uint64(share)<<26 }

// stationLanes is how many lanes of the tape the stations share.
const stationLanes = 64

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
		st.lastID = s.firstID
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
		now, ids := time.Now(), slices.Clone(ids)
		s.tape.add(answering, int(eui%stationLanes), 8*len(ids), func() {
			for _, id := range ids {
				s.Acked(now, eui, id)
			}
		})
	}
	options.OnRefusal = func(r *api.Refusal) {
		s.refused(eui, slices.Clone(r.Ids), r.Reason.String(), r.Reason == api.RefusalReason_REFUSAL_REASON_MALFORMED)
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

// refused keeps ids. Final means that they will not be offered again.
func (s *stations) refused(eui uint64, ids []uint64, reason string, final bool) {
	s.tape.add(answering, int(eui%stationLanes), 8*len(ids), func() {
		for _, id := range ids {
			s.Refused(eui, id)
		}
		if final {
			s.abandoned.Add(int64(len(ids)))
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.refusals[reason] += int64(len(ids))
	})
}

// Sent implements outlet.
func (s *stations) Sent(tx audit.Transmission) audit.Origin {
	tx.Optional = s.traffic.stale(tx.DevEUI, tx.FCnt)
	return s.Auditor.Sent(tx)
}

// take implements outlet. A repeat gets a new id, as it would from an agent whose
// forwarder sent it again, so the service cannot know it by its id.
func (s *stations) take(b *bucket, start time.Time) bool {
	for c := range b.sorted {
		st := s.byIndex[c.station]
		c.id, st.lastID = st.lastID+1, st.lastID+1+uint64(c.repeat)
	}
	s.tape.add(offering, int(b.copies[0].station%stationLanes), b.bytes()*3/2, func() {
		for c, r := range b.reports {
			s.Offered(start.Add(c.due), StationEUI(c.station), r, c.origin)
		}
	})
	for c, r := range b.reports {
		if s.byIndex[c.station].Offer(r, start.Add(c.due)) != nil {
			// The service has fallen a whole queue behind, which is a refusal too.
			s.refused(StationEUI(c.station), []uint64{r.Id}, "STATION_QUEUE_FULL", true)
		}
	}
	return s.tape != nil
}

// unanswered counts the reports that the stations are still offering.
func (s *stations) unanswered() (reports int) {
	for _, st := range s.byIndex {
		reports += st.Pending()
	}
	return reports
}

// giveUp withdraws every report that still awaits its acknowledgement.
func (s *stations) giveUp() {
	for index, st := range s.byIndex {
		var ids []uint64
		for id := st.lastID; st.Pending() > 0; id-- {
			if st.Withdraw(id) {
				ids = append(ids, id)
			}
		}
		if len(ids) > 0 {
			s.refused(StationEUI(index), ids, "GIVEN_UP", true)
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
