package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/frame"
)

// reception is one station's copy of a transmission.
type reception struct {
	of, station, sf int
	air             []byte // with the radio's CRC, if it has one
	hasCRC, damaged bool
	heard           time.Time
	wait            time.Duration // on its station's uplink
}

// storm sends so many transmissions a second until ctx ends, whatever the cluster answers. A few meters are far the busiest.
func storm(ctx context.Context, f *fleet, s *stations, rate int, busiest float64) {
	rng := rand.New(rand.NewPCG(*seed, 1))
	senders := rand.NewZipf(rng, 1.1, busiest, uint64(len(f.meters)-1))
	var waiting sync.WaitGroup
	for next := now(); ctx.Err() == nil; next += time.Second / time.Duration(rate) {
		time.Sleep(next - now())
		for _, r := range transmit(rng, f, f.meters[senders.Uint64()]) {
			if r.wait == 0 {
				s.offer(r)
			} else {
				waiting.Go(func() { time.Sleep(r.wait); s.offer(r) })
			}
		}
	}
	waiting.Wait()
}

// transmit records a meter's next frame, and returns its copies.
func transmit(rng *rand.Rand, f *fleet, m *meter) (copies []reception) {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := transmission{Name: name{m.eui, m.id(), m.next}, At: now(), Payload: m.read(rng), Profile: m.profile, Story: m.story}
	keys, staged := m.session, m.story == usual && m.profile != frame.Plain && rng.IntN(25) == 0
	switch {
	case staged:
		t.Payload = random(rng, len(t.Payload))
	case rng.IntN(1000) == 0:
		t.Forged, keys.nwk = true, [16]byte(random(rng, 16))
	case m.story == usual && rng.IntN(200) == 0:
		t.Profile = frame.Plain
	case m.story == usual && rng.IntN(500) == 0:
		m.version = 3 - m.version
	}
	if !t.Forged {
		m.next++
	}
	sent := reception{sf: 7 + rng.IntN(6), hasCRC: t.Profile == frame.Plain, heard: began.Add(t.At)}
	if sent.air, t.Standard = keys.encode(t.Profile, m.version, t.Name.Counter, t.Payload, sent.sf); sent.hasCRC {
		sent.air = binary.LittleEndian.AppendUint16(slices.Clone(sent.air), frame.RadioCRC(sent.air))
	}
	f.rec.change(func() {
		if sent.of = len(f.rec.Sent); staged {
			copies, t.Case = stagePair(rng, sent)
		} else if copies, t.Case = hear(rng, sent), fmt.Sprint("version ", m.version); sent.hasCRC {
			t.Case = "plain"
		} else if m.story == lateKeys && m.row == "" {
			t.Case = "before its keys"
		}
		f.rec.Sent = append(f.rec.Sent, t)
	})
	return copies
}

// hear gives a frame to one to five neighbouring stations, and damages 60% of the copies.
func hear(rng *rand.Rand, sent reception) (copies []reception) {
	site := rng.IntN(stationCount)
	for i := range 1 + rng.IntN(5) {
		r := sent
		if rng.IntN(10) < 6 {
			r = damage(rng, r, rng.IntN(len(r.air)), 1+rng.IntN(6))
		}
		if r.station = (site + i) % stationCount; r.station >= agentCount && rng.IntN(10) == 0 {
			r.wait = seconds(rng, 0, pick(rng, 3., 3, 3, 12))
		}
		copies = append(copies, r)
	}
	return copies
}

// stagePair makes two copies, neither of which can be repaired alone. If one comes late, only a second pass can join them.
func stagePair(rng *rand.Rand, sent reception) ([]reception, string) {
	a, b := damage(rng, sent, 14, 12), damage(rng, sent, 29, 12)
	a.station = agentCount + rng.IntN(stationCount-agentCount-1)
	b.station = a.station + 1
	switch rng.IntN(4) {
	case 0:
		return []reception{a}, "half a pair"
	case 1:
		return []reception{a, b}, "a pair"
	}
	b.wait = seconds(rng, 6, 14)
	return []reception{a, b}, "a late pair"
}

func damage(rng *rand.Rand, r reception, from, length int) reception {
	r.air, r.damaged = slices.Clone(r.air), true
	for i := from; i < min(from+length, len(r.air)); i++ {
		r.air[i] ^= byte(1 + rng.IntN(255))
	}
	return r
}
