package score

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/leader"
)

type readingCount int

func (c *readingCount) delivered(sim.ReadingID, []byte, []byte, bool) { *c++ }
func (*readingCount) worked(uint64, time.Duration)                    {}

func (*readingCount) proposed(uint64, *peerpb.Candidates) {}

func TestALeaderMendsPlainDamageInTheEntryThatHoldsIt(t *testing.T) {
	t.Parallel()
	const meters = 50
	fleet, water := fleetOf(frame.Spread), sim.Population{Sources: []sim.Source{sim.Water()}}
	line := func(meter, turn uint32) sim.Transmission {
		r := water.Reading(fleet.Seed, meter, turn)
		return sim.Transmission{Meter: meter, FCnt: r.FCnt, SF: 7, Type: "water", Payload: r.Payload, Copies: []sim.Copy{{}}}
	}
	var log []sim.Transmission
	for i := range uint32(1000) {
		log = append(log, line(i%500, i/500))
	}
	n := play(fleet, log, nil).node
	for first, withCleanSibling := range []bool{false, true} {
		var readings readingCount
		rebuilt, searched := 0, 0
		n.observer = &readings
		for i := range meters {
			clean := fleet.AppendFrame(nil, new(line(uint32(first*meters+i), 2)))
			damaged := slices.Concat(clean[:30], make([]byte, 8), clean[38:])
			reports, s := n.stored(&api.Report{Frame: damaged, Crc: api.RadioCRC_RADIO_CRC_ABSENT, DataRate: 7}, 1)
			if sibling, _ := n.stored(&api.Report{Frame: clean, Crc: api.RadioCRC_RADIO_CRC_ABSENT, DataRate: 7}, 2); withCleanSibling {
				reports = append(reports, sibling...)
			}
			before := s.state.Totals().ReadingsRecovered
			s.leader.Admit(n.now, leader.Nobody, reports)
			s.leader.Tick(n.now)
			must(0, s.leader.Commit(s.leader.Flush(n.now)))
			rebuilt += int(s.state.Totals().ReadingsRecovered - before)
			for _, request := range must(s.leader.Run(n.now)).Searches {
				if request.Finding() == nil || request.Senders != nil {
					searched++
				}
			}
		}
		if withCleanSibling && (readings != meters || rebuilt+searched > 0) || !withCleanSibling && (rebuilt < meters*4/5 || int(readings) != rebuilt || rebuilt+searched != meters) {
			t.Errorf("with a clean sibling %t: %d readings, %d rebuilt and %d left to the search, of %d", withCleanSibling, readings, rebuilt, searched, meters)
		}
	}
}
