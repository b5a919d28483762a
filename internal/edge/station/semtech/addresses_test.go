package semtech

import (
	"net/netip"
	"testing"
	"time"
)

func TestAnAddressIsLeftOnlyForOneThatAnswersWhileItDoesNot(t *testing.T) {
	first, second := netip.MustParseAddrPort("[2001:db8::1]:1700"), netip.MustParseAddrPort("192.0.2.1:1700")
	a, now := addresses{rivals: map[netip.AddrPort]int{}}, time.Now()
	a.learn([]netip.AddrPort{first, second})
	for range 3 {
		a.asked(now)
		if a.answered(second) || a.answered(first) || a.answered(second) || a.answered(second) {
			t.Fatal("it left an address that was only slower")
		}
	}
	if a.learn([]netip.AddrPort{second}) || !a.has(first) {
		t.Error("it left an address that works")
	}
	if a.asked(now); a.answered(second) || !a.answered(second) || a.current != second || a.has(first) {
		t.Errorf("it has %+v", a)
	}
}

func TestLossAndRepeatedProbesDoNotMisleadTheRoundTrip(t *testing.T) {
	const trip = 1200 * time.Millisecond
	var r roundTrips
	now := time.Now()
	for i := range time.Duration(40) { // a probe and an answer in each 100 ms
		if now = now.Add(100 * time.Millisecond); i*100*time.Millisecond >= trip {
			r.answered(probeToken, now)
		}
		r.sent(probeToken, now)
	}
	for token := uint16(1); token < 20; token++ {
		if r.usual != trip {
			t.Fatalf("before datagram %d it is %v", token, r.usual)
		}
		if r.sent(token, now); token%3 == 0 {
			now = now.Add(2 * trip)
			r.sent(token, now)
		}
		now = now.Add(trip)
		r.answered(token, now)
	}
}
