//go:build faults && linux

package faults

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/pki"
)

const firstAgent = 0x02fb << 48

func isAgent(station uint64) bool { return station>>48 == firstAgent>>48 }

// spawn runs the program with a new credential until the test ends.
func (r *rig) spawn(dir string, id pki.Identity, args ...string) *localcluster.Process {
	path := filepath.Join(dir, id.Name)
	r.must(r.credential(id).Save(path + ".pem"))
	p := &localcluster.Process{Log: path + ".log", Argv: append(append([]string{r.program}, args...), "--credential", path+".pem")}
	r.must(p.Start())
	r.Cleanup(p.Kill)
	return p
}

// startAgents has real agents hear meters of their own, and restarts one every few seconds.
// The function that it returns stops that, and requires the network server to have got
// every standard frame and no other, from an agent or from the forwarder.
func (r *rig) startAgents(dir string) (stop func()) {
	server := semtechtest.NewNetworkServer(r)
	r.forwarder = r.spawn(dir, pki.Identity{Role: pki.Consumer, Name: "forwarder"}, "forward", "network-server", server.Address())
	var agents []*localcluster.Process
	var gateways []*semtechtest.Gateway
	for i := range uint64(r.agents) {
		address, err := localcluster.FreeAddress()
		r.must(err)
		agents = append(agents, r.spawn(dir, pki.StationIdentity(firstAgent+i),
			"station", "--listen", address, "--network-server", server.Address(), "--spool", filepath.Join(dir, fmt.Sprint("spool", i))))
		gateways = append(gateways, semtechtest.NewGateway(r, firstAgent+i, address))
		gateways[i].Pull()
	}
	d := r.fork()
	var meters []*household
	for range 100 {
		h := r.newHousehold("behind an agent", d, nil)
		h.session.Usual.Confirmed = false
		h.put(h.row())
		meters = append(meters, h)
	}

	var stopped atomic.Bool
	sent, done := map[string]*household{}, make(chan struct{})
	r.tasks.Go(func() {
		defer close(done)
		for turn := 1; !stopped.Load() && r.ctx.Err() == nil; turn++ {
			h, at := meters[turn%len(meters)], turn%len(gateways)
			u := h.uplink()
			c := h.emit(frame.FormatOf(h.length), &h.session, u, owed)
			phy, _ := frame.AppendPHYPayload(nil, &h.session, u) // emit has checked it
			sent[string(phy)] = h
			r.history.Relayed(time.Now(), c.origin)
			stat := map[bool]int{true: 1}[c.profile == frame.Plain]
			gateways[at].Push(semtechtest.Heard(c.frame, stat, uint32(turn)*20_000, 868.1))
			time.Sleep(20 * time.Millisecond)
			if turn%251 == 0 {
				ctx, cancel := context.WithTimeout(r.ctx, patience)
				r.must(agents[at].Stop(ctx))
				cancel()
				r.must(agents[at].Start())
				gateways[at].Pull()
			}
		}
	})
	return func() {
		stopped.Store(true)
		<-done
		r.checkNetworkServer(server, sent)
	}
}

// upgradeForwarder restarts the agents' forwarder with another program, as the manual asks before a split or an erasure.
func (r *rig) upgradeForwarder(program string) {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	r.must(r.forwarder.Stop(ctx))
	r.forwarder.Argv[0] = program
	r.must(r.forwarder.Start())
}

// inDoubt reports whether the forwarder lists a standard frame's reading as in doubt.
func (r *rig) inDoubt(forwarder *api.Consumer, h *household, phy string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return h.session.Profile != frame.Plain && slices.ContainsFunc(r.readingsOf[h.eui], func(reading *api.Reading) bool {
		return string(reading.PhyPayload) == phy && slices.ContainsFunc(forwarder.GetInDoubt(), func(s *api.Span) bool {
			return s.Shard == reading.GetShard() && s.From <= reading.Offset && reading.Offset < s.To
		})
	})
}

func (r *rig) checkNetworkServer(server *semtechtest.NetworkServer, sent map[string]*household) {
	missing, doubted := maps.Clone(sent), 0
	within(patience, func() bool {
		for _, u := range server.TakeUplinks() {
			delete(missing, string(u.Data))
			if isAgent(u.Gateway) && sent[string(u.Data)] == nil {
				r.Errorf("the network server got %x, which no meter sent", u.Data)
			}
		}
		forwarder, _ := r.admin.GetConsumer(r.ctx, "forwarder/network-server") // with no answer, nothing is in doubt yet
		doubted = 0
		for phy, h := range missing {
			if r.inDoubt(forwarder, h, phy) {
				doubted++
			}
		}
		return len(missing) == doubted
	})
	r.note("agents heard %d frames; the network server lacks %d, and %d are in doubt", len(sent), len(missing), doubted)
	if len(missing) > doubted {
		for phy, h := range missing {
			h.errorf("the network server lacks %.12x", phy)
		}
	}
}
