package audit

import (
	"fmt"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
)

// alikeIn32Bits returns two byte strings whose hashes end alike.
func alikeIn32Bits() (a, b []byte) {
	seen := map[uint32][]byte{}
	for i := 0; ; i++ {
		b = fmt.Appendf(nil, "bytes %d", i)
		if a = seen[uint32(sum(b))]; a != nil {
			return a, b
		}
		seen[uint32(sum(b))] = b
	}
}

func TestADamagedCopyIsNotTakenForItsFrameByAShortHash(t *testing.T) {
	sent, heard := alikeIn32Bits()
	for outcome, want := range map[api.Outcome]int64{api.Outcome_OUTCOME_RECOVERED: 0, api.Outcome_OUTCOME_CLEAN: 1} {
		s, tx := newScript(Config{}), transmission(1)
		tx.Frame = sent
		s.offer(1, heard, s.Sent(tx))
		s.resolve(s.belongs(1, 1, outcome))
		if got := s.Progress(); got.Count(Mislabelled) != want {
			t.Errorf("%v: want %d mislabelled, got %v", outcome, want, got.Err())
		}
	}
}

func TestAWrongPayloadIsNotTakenForTheRightOneByAShortHash(t *testing.T) {
	s, tx := newScript(Config{}), transmission(1)
	right, wrong := alikeIn32Bits()
	tx.Payload = right
	s.offer(1, tx.Frame, s.Sent(tx))
	r := s.reading(1, 1, false)
	r.Payload = wrong
	s.deliver(r)
	if got := s.Progress(); got.Wrong != 1 {
		t.Errorf("got %v", got.Err())
	}
}

func TestViolationsKeepTheirBytes(t *testing.T) {
	const count = 100
	s := newScript(Config{})
	for n := range uint32(count) {
		s.ackClean(uint64(n), n)
		s.resolve(s.hopeless(uint64(n)))
		s.deliver(s.reading(count+n, uint64(n), false))
	}
	result := s.Progress()
	if len(result.Violations) != 2 || strings.Count(result.Err().Error(), "\n") > 12 {
		t.Fatalf("want two kinds, told briefly: %v", result.Err())
	}
	for _, v := range result.Violations {
		if len(v.Examples) != count {
			t.Fatalf("%s: %d examples", v.Kind, len(v.Examples))
		}
		for n, example := range v.Examples {
			wanted := [][]byte{transmission(uint32(n)).Frame}
			if v.Kind == Wrong {
				wanted = append(wanted, transmission(uint32(count+n)).Payload)
			}
			for _, bytes := range wanted {
				if !strings.Contains(example, fmt.Sprintf("%x", bytes)) {
					t.Errorf("%q lacks %x", example, bytes)
				}
			}
		}
	}
}

// With a fingerprint that is the same for all bytes, an audit may miss faults, but must invent none.
func TestNoCollisionInventsAViolation(t *testing.T) {
	defer func(usual uint64) { sumBits = usual }(sumBits)
	sumBits = 0
	s := newScript(Config{})
	s.serve(2)
	s.recoverAs(func(*api.Reading) {})
	if r := s.Finish(); r.Err() != nil || r.Recovered != 1 {
		t.Errorf("%d recovered: %v", r.Recovered, r.Err())
	}
}
