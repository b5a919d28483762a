package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// uplink is a station's way to a node that has a pulse. Each packet takes half the round trip, and up to jitter more.
type uplink struct {
	roundTrip, jitter time.Duration
	// shift is how far the pulses move half way through, as when another node's clock takes over.
	shift time.Duration
}

// play offers 50 reports a second for two minutes. It returns the messages for each report,
// and the 99th percentile of their waits until the node has read them.
func (u uplink) play(told bool) (messages float64, slow time.Duration) {
	const period, length = 72 * time.Millisecond, 2 * time.Minute
	random, zero, s := rand.New(rand.NewPCG(1, 2)), time.Now(), newStep(u.roundTrip)
	delay := func() time.Duration { return u.roundTrip/2 + time.Duration(random.Int64N(int64(u.jitter)+1)) }
	pulseAfter := func(at time.Duration) time.Duration {
		if at < length/2 {
			return at.Truncate(period) + period
		}
		return (at - u.shift).Truncate(period) + period + u.shift
	}
	var waits []time.Duration
	var receiptAt, leaves, read time.Duration
	for now := time.Duration(0); now < length; now += time.Duration(random.ExpFloat64() * float64(time.Second/50)) {
		for ; told && receiptAt+u.roundTrip+u.jitter < now; receiptAt = pulseAfter(receiptAt) + 20*time.Millisecond {
			s.hear(&api.Receipt{PulseUs: uint32(period.Microseconds()), NextPulseUs: uint32((pulseAfter(receiptAt) - receiptAt).Microseconds())}, zero.Add(receiptAt+delay()))
		}
		if now >= leaves {
			leaves, messages = s.sendAt(zero.Add(now), DefaultLinger).Sub(zero), messages+1
			read = pulseAfter(leaves + delay())
		}
		waits = append(waits, read-now)
	}
	slices.Sort(waits)
	return messages / float64(len(waits)), waits[len(waits)*99/100]
}

func TestKeepingStepSavesMessagesAndDelaysNoReport(t *testing.T) {
	const ms = time.Millisecond
	for link, saved := range map[uplink]float64{
		{}:                                     0.5,
		{roundTrip: 30 * ms, jitter: 3 * ms}:   0.45,
		{jitter: ms, shift: 25 * ms}:           0.45,
		{jitter: ms, shift: -25 * ms}:          0.45,
		{jitter: ms, shift: -10 * ms}:          0.45,
		{roundTrip: 50 * ms, jitter: 12 * ms}:  0.3,
		{roundTrip: 50 * ms, jitter: 100 * ms}: 0,
		{roundTrip: 250 * ms, jitter: 5 * ms}:  0,
	} {
		before, slowBefore := link.play(false)
		messages, slow := link.play(true)
		if messages > (1.01-saved)*before || slow > slowBefore+2*ms {
			t.Errorf("%+v: %.2f messages a report against %.2f, and a wait of %v against %v", link, messages, before, slow, slowBefore)
		}
	}
}

func TestAStationHoldsNothingBackForAPulseThatMayHaveEnded(t *testing.T) {
	now, s := time.Now(), newStep(0)
	s.hear(&api.Receipt{PulseUs: 72_000, NextPulseUs: 60_000}, now)
	if s.sendAt(now, DefaultLinger).Sub(now) <= DefaultLinger || !s.sendAt(now, 0).Equal(now) {
		t.Error("a report waits for the pulse if and only if it may linger")
	}
	if late := now.Add(stepLasts + 30*time.Millisecond); s.sendAt(late, DefaultLinger).Sub(late) > DefaultLinger {
		t.Error("an old receipt holds it back")
	}
	if s.hear(&api.Receipt{}, now); s.sendAt(now, DefaultLinger).Sub(now) > DefaultLinger {
		t.Error("it waits for an idle node")
	}
}
