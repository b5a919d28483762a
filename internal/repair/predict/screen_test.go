package predict

import "testing"

func TestTheScreenRulesOutWrongCountersAndNoBurstHidesTheRightOne(t *testing.T) {
	t.Parallel()
	const burst = 8
	f := newFleet(9, 300, shiftedLog)
	n := trained(f, 1800)
	next, passed := f.send(300), 0
	for i, s := range next {
		trace, cipher := n.traces[s.meter], s.cipher()
		for at := i % (len(cipher) - burst); at < i%(len(cipher)-burst)+burst; at++ {
			cipher[at] ^= byte(37*i + 101*at)
		}
		m, v := n.models.For(s.kind(), trace), unpack(trace, new(viewSpace)[:])
		rulesOut := func(fcnt uint32) bool {
			return m.rulesOut(make([]byte, v.n), &v, trace.Gap(fcnt), keyStream(s.session()), fcnt, [][]byte{cipher})
		}
		if rulesOut(s.fcnt) {
			t.Errorf("it rules out the counter of reading %d", i)
		}
		if !rulesOut(s.fcnt + 3) {
			passed++
		}
	}
	if passed > len(next)/10 {
		t.Errorf("%d of %d wrong counters pass", passed, len(next))
	}
}
