package station

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/probe"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/spool"
)

const (
	// gatewaysDir is the directory, within a shared agent's spool, that has each gateway's.
	gatewaysDir = "gateways"
	// listEvery is how often the list of gateways is read again.
	listEvery = time.Second
)

// GatewayList has the addresses from which each gateway may send.
type GatewayList = map[frame.EUI64][]netip.Prefix

// SharedConfig is what an agent for many gateways needs.
type SharedConfig struct {
	// Config is for all of them together, and has no Gateway, Connect or Memory.
	Config
	// List is called again and again. After its first call, an error changes nothing.
	List func() (GatewayList, error)
	// Complete gives one gateway's Config the last two.
	Complete func(*Config)
}

// binding is where a gateway may send from. UDP proves no more of a sender.
type binding []netip.Prefix

func (b binding) allows(from netip.AddrPort) bool {
	address := from.Addr().Unmap().WithZone("")
	return slices.ContainsFunc(b, func(p netip.Prefix) bool { return p.Contains(address) })
}

// member is a gateway of a shared agent. One that has left the list has no addresses, and only sends what it has spooled.
type member struct {
	*agent
	from binding
}

// shared gives each gateway an agent of its own, with its own spool, streams and sockets, behind one port.
type shared struct {
	SharedConfig
	tasks    *errgroup.Group
	registry *prometheus.Registry
	members  atomic.Pointer[map[frame.EUI64]member] // never changed in place
	changing sync.Mutex                             // members
	room     sharedRoom
	intake   *intake
	thrift   thrift
	spooled  func(spoolDir string) []frame.EUI64

	unlisted, misplaced, malformed refusal
	badList, noRoom                *complaint
	read                           GatewayList // the last time
}

// refusal is one reason for dropping a datagram.
type refusal struct {
	count     prometheus.Counter
	complaint *complaint
}

func (r refusal) note(log *slog.Logger, message string, args ...any) {
	r.count.Inc()
	r.complaint.log(log, slog.LevelWarn, message, args...)
}

func newShared(config SharedConfig) *shared {
	s := &shared{SharedConfig: config, spooled: spooledGateways, registry: prometheus.NewRegistry(), badList: newComplaint(), noRoom: newComplaint()}
	s.members.Store(&map[frame.EUI64]member{})
	s.room.dir, s.room.fixed = s.SpoolDir, s.SpoolBytes
	refused := promauto.With(s.registry).NewCounterVec(prometheus.CounterOpts{
		Name: "reweave_agent_refused_datagrams_total", Help: "Datagrams that a shared agent has dropped unanswered.",
	}, []string{"reason"})
	for reason, r := range map[string]*refusal{"unlisted": &s.unlisted, "wrong_address": &s.misplaced, "malformed": &s.malformed} {
		*r = refusal{refused.WithLabelValues(reason), newComplaint()}
	}
	overloaded := newComplaint()
	lost := promauto.With(s.registry).NewCounter(prometheus.CounterOpts{
		Name: "reweave_agent_lost_datagrams_total", Help: "Datagrams that a shared agent could not read in time. Their frames are lost.",
	})
	s.intake = newIntake(func(datagrams uint64) {
		lost.Add(float64(datagrams))
		overloaded.log(s.Log, slog.LevelError, "frames are being lost: the agent cannot keep up. Give it more cores or fewer gateways, and allow its socket 4 MiB in net.core.rmem_max")
	})
	s.thrift = sharedThrift(s.intake.isBehind)
	return s
}

// RunShared is Run for many gateways.
func RunShared(ctx context.Context, config SharedConfig) error { return newShared(config).run(ctx) }

func (s *shared) run(ctx context.Context) error {
	list, err := s.List()
	if err != nil {
		return errors.Join(err, s.Forwarder.Close())
	}
	stopProbes, err := probe.Serve(s.HTTP, s)
	if err != nil {
		return errors.Join(err, s.Forwarder.Close())
	}
	defer stopProbes()
	sockets := openPort(ctx, s.Forwarder, s.Log)
	s.tasks, ctx = errgroup.WithContext(ctx)
	s.read = list
	s.follow(ctx, list)
	s.intake.overflow = newOverflow(filepath.Join(s.SpoolDir, overflowDir), &s.room, s.intake, func(d semtech.Datagram, came time.Time) { s.replay(ctx, d, came) }, s.Log)
	s.Log.Info("listening for packet forwarders", "address", s.Forwarder.LocalAddr(), "gateways", len(list), "network_server", s.NetworkServer)

	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(s.intake.serve)
	}
	workers.Go(s.intake.overflow.run)
	workers.Go(func() { // apart from all else, since the disk may hang
		s.adopt(ctx, s.spooled(s.SpoolDir))
		each(time.Tick(measureEvery), ctx.Done(), s.divide)
	})
	s.tasks.Go(func() error {
		return s.intake.readAll(sockets, s.accept, func(err error) { s.malformed.note(s.Log, "a malformed datagram", "error", err) })
	})
	s.tasks.Go(func() error {
		each(time.Tick(totalsEvery), ctx.Done(), func() { logTotals(s.Log, s.counters()...) })
		return sockets.close()
	})
	each(time.Tick(listEvery), ctx.Done(), func() { s.refresh(ctx) })
	workers.Wait()
	for _, m := range *s.members.Load() {
		workers.Go(m.close) // each may wait for its last answers
	}
	workers.Wait()
	err = s.tasks.Wait()
	for _, m := range *s.members.Load() {
		m.relay.wait()
	}
	logTotals(s.Log, s.counters()...)
	return err
}

// spooledGateways are those with reports still in their spools, or that a restore may ask for. Some may have left the list.
func spooledGateways(spoolDir string) (gateways []frame.EUI64) {
	dirs, _ := os.ReadDir(filepath.Join(spoolDir, gatewaysDir)) // each listed gateway complains of such a disk
	for _, d := range dirs {
		dir := filepath.Join(spoolDir, gatewaysDir, d.Name())
		if eui, err := frame.ParseEUI64(d.Name()); err == nil && (spool.HasSegments(dir) || spool.HasSegments(filepath.Join(dir, missedDir)) || mayBeRecalled(dir)) {
			gateways = append(gateways, eui)
		}
	}
	return gateways
}

// adopt starts those of some gateways that are not yet members, with no addresses.
func (s *shared) adopt(ctx context.Context, gateways []frame.EUI64) {
	s.changing.Lock()
	defer s.changing.Unlock()
	list := GatewayList{}
	for _, eui := range gateways {
		list[eui] = nil
	}
	for eui, m := range *s.members.Load() {
		list[eui] = m.from
	}
	s.bind(ctx, list)
}

// replay serves a PUSH_DATA that was accepted earlier, if need be for a gateway that has left the list since.
func (s *shared) replay(ctx context.Context, d semtech.Datagram, came time.Time) {
	gateway := frame.EUI64(d.Gateway)
	if _, known := (*s.members.Load())[gateway]; !known {
		s.adopt(ctx, []frame.EUI64{gateway})
	}
	(*s.members.Load())[gateway].push(d, came)
}

// accept returns the agent of a datagram's gateway, or nil if the list does not allow it.
func (s *shared) accept(d semtech.Datagram, from netip.AddrPort) *agent {
	gateway := frame.EUI64(d.Gateway)
	switch m := (*s.members.Load())[gateway]; {
	case m.from == nil:
		s.unlisted.note(s.Log, "dropping the datagrams of a gateway that is not in the list", "gateway", gateway, "from", from)
	case !m.from.allows(from):
		s.misplaced.note(s.Log, "dropping datagrams from an address that the list does not give their gateway", "gateway", gateway, "from", from)
	default:
		return m.agent
	}
	return nil
}

// refresh follows a list once it has read the same twice, since an editor may be half way through writing it.
func (s *shared) refresh(ctx context.Context) {
	list, err := s.List()
	if err != nil {
		s.badList.log(s.Log, slog.LevelError, "keeping the last list of gateways that could be read", "error", err)
	}
	if err == nil && maps.EqualFunc(list, s.read, slices.Equal) {
		s.follow(ctx, list)
	}
	s.read = list
}

func (s *shared) divide() {
	if err := s.room.divide(time.Now()); err != nil {
		s.noRoom.log(s.Log, slog.LevelWarn, "cannot measure the spool's disk", "error", err)
	}
}

func (s *shared) follow(ctx context.Context, list GatewayList) {
	s.changing.Lock()
	defer s.changing.Unlock()
	isFirst := len(*s.members.Load()) == 0
	if started, changed := s.bind(ctx, list); !isFirst && started+changed > 0 {
		s.Log.Info("the list of gateways has changed", "gateways", len(list), "new", started, "changed", changed)
	}
}

// bind starts the gateways that are new in a list, and binds all to its addresses. It needs changing.
func (s *shared) bind(ctx context.Context, list GatewayList) (started, changed int) {
	before := *s.members.Load()
	members := make(map[frame.EUI64]member, len(before))
	for eui, m := range before {
		if members[eui] = (member{m.agent, list[eui]}); !slices.Equal(m.from, list[eui]) {
			changed++
		}
	}
	fresh := map[*agent]*share{}
	for eui, from := range list {
		if _, known := members[eui]; !known {
			a := s.agentFor(eui)
			members[eui], fresh[a] = member{a, from}, s.room.add(&a.counts)
		}
	}
	var starting sync.WaitGroup // each looks the network server up
	for a, share := range fresh {
		starting.Go(func() { a.start(ctx, s.tasks, share.allowance()) })
	}
	starting.Wait()
	s.members.Store(&members)
	for _, m := range members {
		m.relay.confine(m.from)
	}
	return len(fresh), changed
}

func (s *shared) agentFor(eui frame.EUI64) *agent {
	config := s.Config
	config.Gateway, config.SpoolDir = eui, filepath.Join(s.SpoolDir, gatewaysDir, eui.String())
	config.Log, config.Triage.Learned = s.Log.With("gateway", eui), new(Learned)
	s.Complete(&config)
	a := newAgent(config)
	a.thrift = s.thrift
	a.counts.register(prometheus.WrapRegistererWith(prometheus.Labels{"gateway": eui.String()}, s.registry))
	return a
}

func (s *shared) counters() (all []*counters) {
	for _, m := range *s.members.Load() {
		all = append(all, &m.counts)
	}
	return all
}

// Metrics is for probe.Subject, as is Problem.
func (s *shared) Metrics() prometheus.Gatherer { return s.registry }

func (s *shared) Problem() error { return problemOf(s.counters()...) }
