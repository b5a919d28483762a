//go:build integration

package metersync_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/health"
)

// In each story sync stores an AppSKey that the meter did not use for some frame, and nobody has made a mistake.
var mixUps = map[string]func(s *site, send func(meter)){
	"a device is first met halfway through a change": func(s *site, send func(meter)) {
		m := s.change(0, func(m *meter) { m.nwkChanges++ })
		s.once(true, "stored=1 ")
		m.appChanges++
		send(m)
	},
	"a key is taken up and left between two rounds": func(s *site, send func(meter)) {
		s.once(true, "stored=1 ")
		send(s.change(0, func(m *meter) { m.appChanges++ }))
		s.change(0, func(m *meter) { m.appChanges-- })
		s.once(true, "stored=1 ")
	},
	"the same while the device is disabled": func(s *site, send func(meter)) {
		s.once(true, "stored=1 ")
		s.change(0, func(m *meter) { m.disabled = true })
		s.once(true, "disabled=1")
		send(s.change(0, func(m *meter) { m.appChanges++ }))
		s.change(0, func(m *meter) { m.appChanges, m.disabled = 0, false })
		s.once(true, "stored=1 ")
	},
	"two changes look like one": func(s *site, send func(meter)) {
		s.once(true, "stored=1 ")
		m := s.change(0, func(m *meter) { m.appChanges++ })
		s.once(false, "mixed_keys=1")
		send(m)
		s.change(0, func(m *meter) { m.nwkChanges++ })
		s.once(true, "stored=1 ")
	},
}

// awaitBalance returns once a new cluster has handed each shard to the node that should lead it.
func (s *site) awaitBalance() {
	await.Until(s.t, "the leaders to be balanced", func() bool {
		status := must(s.admin.GetStatus(s.t.Context(), &api.StatusRequest{}))
		wanted := topology.Leaders(status.Topology, func(uint32) bool { return true })
		return !slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool {
			return n.UptimeS < 2 || slices.ContainsFunc(n.Replicas, func(r *api.ReplicaStatus) bool { return r.Leader != wanted[r.Group] })
		})
	})
}

// Version 1 shows that each story does end with a wrong key.
func TestNoChangeOfKeysGarblesAFrameOfVersion2(t *testing.T) {
	payload := bytes.Repeat([]byte{7}, 40)
	for name, story := range mixUps {
		for version := uint8(1); version <= 2; version++ {
			t.Run(fmt.Sprint(name, ", version ", version), func(t *testing.T) {
				s := newSite(t, newChirpStack, 1)
				s.argv = append(s.argv, fmt.Sprint("--frame-version=", version))
				s.awaitBalance() // a new leader would name the meter only at its next frame
				s.collectReadings()
				eui := s.change(0, func(m *meter) { m.personalized = true }).eui()
				var used frame.Session
				story(s, func(m meter) {
					used = m.session(1)
					used.Profile, used.Usual, used.Version = frame.Lean, frame.Header{Port: 2, Confirmed: true}, version
					for fcnt := uint32(5000); fcnt < 5002; fcnt++ {
						onAir, _, err := frame.Default().Encode(nil, &used, frame.Uplink{FCnt: fcnt, Header: used.Usual, Payload: payload})
						check(err)
						check(s.station.Offer(&api.Report{Id: uint64(fcnt), Frame: onAir, FrequencyHz: 868_100_000, DataRate: 7}, time.Time{}))
					}
					check(s.station.Flush(t.Context()))
				})
				delivered := func() any {
					got, _ := s.readings.Load(fmt.Sprint(eui, uint32(used.Addr), uint32(5000)))
					return got
				}
				await.Until(t, "a reading, or the meter's name in the status", func() bool {
					named := health.Assess(must(s.admin.GetStatus(t.Context(), &api.StatusRequest{})), time.Now()).TroubledMeters
					return delivered() != nil || version == 2 && slices.ContainsFunc(named, func(m health.TroubledMeter) bool { return m.DevEUI == frame.EUI64(eui).String() })
				})
				if garbled := delivered() != nil && delivered() != string(payload); garbled != (version == 1) {
					t.Fatalf("the payload is %x", delivered())
				}
				if version == 2 {
					must(s.admin.PutMeters(t.Context(), &api.Meter{DevEui: eui, DevAddr: uint32(used.Addr), NwkSKey: used.NwkSKey[:], AppSKey: used.AppSKey[:]}))
					await.Until(t, "the true reading", func() bool { return delivered() == string(payload) })
				}
			})
		}
	}
}
