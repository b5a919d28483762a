package intake

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
)

// stoppable is a process for which time passes only in its pauses.
type stoppable struct {
	loop.Process
	lost time.Duration
}

func (p *stoppable) Awake() time.Duration { return time.Second }
func (p *stoppable) Now() time.Duration   { return p.Awake() + p.lost }

func TestReportsFromBeforeALongPauseAreNeitherStoredNorAcknowledged(t *testing.T) {
	for pause, want := range map[time.Duration]int{time.Second: 2, 12 * time.Second: 0} {
		r, process, stored := newRig(t, 1e9), &stoppable{Process: loop.System}, 0
		r.cfg.Process = process
		r.cfg.Store = func(_ int, _ []byte, done func(Outcome)) {
			stored++
			done(Outcome{})
		}
		send := func(s *stream) error {
			data, _ := r.batch(1, 0).MarshalVT()
			return s.take(new(decoder), data)
		}
		old := r.connect(1)
		if err := send(old); err != nil {
			t.Fatal(err)
		}
		process.lost = pause
		r.Gather()
		err := send(old) // which has waited in the socket
		if r.Gather(); stored != want || len(old.receipt.Acked) != want || old.inFlight != 0 || (err != nil) != (want == 0) {
			t.Errorf("after %v, %d were stored, and the stream has %v and %v", pause, stored, &old.receipt, err)
		}
		err = send(r.connect(1))
		if r.Gather(); err != nil || stored != want+1 {
			t.Errorf("after %v, a new stream's report was not stored: %v", pause, err)
		}
	}
}
