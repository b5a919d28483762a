package counters

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

// phyWith returns a standard frame that has 40 random bytes of payload.
func phyWith(random *rand.ChaCha8) []byte {
	phy := make([]byte, record.StandardHeader+40+record.MICBytes)
	_, _ = random.Read(phy[record.StandardHeader:])
	return phy
}

func TestNoneOfAMillionNewFramesIsTakenForTheDeliveredOne(t *testing.T) {
	s, random := newWorld(Limits{}), rand.NewChaCha8([32]byte{})
	s.add(0)
	delivered := phyWith(random)
	s.Take(0, &Frame{FCnt: 5, PHY: delivered}, 0)
	for range 1 << 20 {
		if phy := phyWith(random); s.WhyNot(0, &Frame{FCnt: 5, PHY: phy}) != api.Reason_REASON_COUNTER_RESET {
			t.Fatalf("%x is taken for %x", phy, delivered)
		}
	}
	if reason := s.WhyNot(0, &Frame{FCnt: 5, PHY: delivered}); reason != api.Reason_REASON_UNSPECIFIED {
		t.Errorf("a copy is %v", reason)
	}
}

// They make 2^39 pairs, so digests of 32 bits would fail.
func TestAMillionFramesHaveAMillionDigests(t *testing.T) {
	random, all := rand.NewChaCha8([32]byte{}), make([]uint64, 1<<20)
	for i := range all {
		all[i] = digestOf(phyWith(random))
	}
	slices.Sort(all)
	if lost := len(all) - len(slices.Compact(all)); lost > 0 {
		t.Errorf("%d digests are repeated", lost)
	}
}

func TestARetransmissionMayChangeItsOptionsButNotItsPort(t *testing.T) {
	digest := func(port uint8, options ...byte) uint64 {
		phy, err := frame.AppendPHYPayload(nil, &frame.Session{Addr: 1}, frame.Uplink{Header: frame.Header{Port: port}, FOpts: options, Payload: []byte("reading")})
		if err != nil {
			t.Fatal(err)
		}
		return digestOf(phy)
	}
	if first, withOptions, elsewhere := digest(1), digest(1, 2), digest(2); first != withOptions || first == elsewhere {
		t.Errorf("%x, with options %x, and on another port %x", first, withOptions, elsewhere)
	}
}

func TestTheLargestShardsKnowEachSessionsLastFrameInEightBytes(t *testing.T) {
	s, random := newWorld(Limits{}), rand.NewChaCha8([32]byte{})
	s.add(0)
	earlier, last := phyWith(random), phyWith(random)
	s.Take(0, &Frame{FCnt: 20, PHY: earlier}, 0)
	s.Take(0, &Frame{FCnt: 21, PHY: last}, 0)
	s.rows.Extend(27_000_000 / 48)
	s.FollowRows()
	clear(s.digests.latest)
	got := []api.Reason{s.WhyNot(0, &Frame{FCnt: 21, PHY: last}), s.WhyNot(0, &Frame{FCnt: 20, PHY: last}), s.WhyNot(0, &Frame{FCnt: 21, PHY: earlier})}
	want := []api.Reason{api.Reason_REASON_UNSPECIFIED, api.Reason_REASON_COUNTER_USED, api.Reason_REASON_COUNTER_RESET}
	if s.digests.Width() != 8 || !slices.Equal(got, want) {
		t.Errorf("%d bytes a session, and %v", s.digests.Width(), got)
	}
}
