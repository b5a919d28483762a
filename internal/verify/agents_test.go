package verify

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
)

// squander has some stations spend all that they may, in turn, and returns the sum.
func squander(p *bucket, now time.Duration, stations ...Station) (spent float64) {
	for range 20 {
		for _, station := range stations {
			room := p.available(now, station, 0)
			if least := p.leastAvailable(); least > room {
				panic("a first check would go unpaid")
			}
			p.spend(station, room)
			spent += room
		}
	}
	return spent
}

func gatewaysAt(agent uint32, count uint64) (all []Station) {
	for n := range count {
		all = append(all, admit.AtAgent(agent, 0x00800000a0000000+n))
	}
	return all
}

func TestASharedAgentGetsHalfOfABucketAndOneOfItsGatewaysAQuarter(t *testing.T) {
	t.Parallel()
	p, gateways := newBucket(0, 1), gatewaysAt(7, 500)
	one := squander(&p, 0, gateways[0])
	if left := p.available(0, gateways[1], 0); one > 0.25 || one < 0.24 || left < 0.12 {
		t.Errorf("one gateway took %v, and left %v for the next", one, left)
	}
	if all := one + squander(&p, 0, gateways...); all > 0.5 || all < 0.49 {
		t.Errorf("all took %v", all)
	}
	if station, other := p.available(0, 1, 0), p.available(0, gatewaysAt(8, 1)[0], 0); station < 0.25 || other < 0.125 {
		t.Errorf("they left %v for a station, and %v for another agent's gateway", station, other)
	}
}

func TestASharedAgentGetsNoMoreOfTheIncomeThanOneStation(t *testing.T) {
	t.Parallel()
	spentBy := func(stations ...Station) (spent float64) {
		p := newBucket(0, 1)
		p.setRate(0, 0.01)
		for now := time.Duration(0); now < 2*time.Hour; now += 20 * time.Second {
			spent += squander(&p, now, stations...)
		}
		return spent
	}
	if agent, station := spentBy(gatewaysAt(7, 50)...), spentBy(1); agent > station || agent < 0.9*station {
		t.Errorf("an agent spent %v, and a station %v", agent, station)
	}
}
