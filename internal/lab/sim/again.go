package sim

import (
	"math/rand/v2"
	"time"
)

// Again is how the stations hear a meter that repeats a transmission at some time, on any channel.
func (g *Generator) Again(t Transmission, at time.Duration) Transmission {
	r := rand.New(rand.NewPCG(streamReception.draw(g.scenario.Seed, uint64(t.Meter)), mix(uint64(at))))
	t.At, t.Earlier = at, nil
	return g.receive(r, emission{Transmission: t, neighbour: t.Meter, channel: r.Uint64()})
}

// Tmst is the station's counter at a transmission's time. Each concentrator's began at a time of its own.
func (c Copy) Tmst(at time.Duration) uint32 {
	return uint32((at + c.ClockErr).Microseconds()) + c.Station*0x9e3779b1
}
