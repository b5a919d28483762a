package semtech

import "time"

const (
	// Live frames are counted in spans of inflowSpan.
	inflowSpan = 2 * time.Second
	// A path that loses over mostSteadyLoss of them is taken to be down or overloaded.
	mostSteadyLoss = 0.2
	// A backlog goes catchUp times as fast as it fills, since its own frames are lost too. If it is the
	// cause of the loss, that loss dies away wherever the live frames leave a twentieth of the path spare.
	catchUp = 1.5
)

// inflow measures how fast a lossy path adds live frames to a backlog.
type inflow struct {
	began            time.Time // the span
	answered, missed int
	// latest has the rates that the last two spans called for. The lower counts, so that the edge of an outage does not pass for steady loss.
	latest [2]float64
}

func (f *inflow) note(answered, missed int, now time.Time) {
	f.advance(now)
	f.answered, f.missed = f.answered+answered, f.missed+missed
}

func (f *inflow) advance(now time.Time) {
	took := now.Sub(f.began)
	if took < inflowSpan {
		return
	}
	var needed float64
	if float64(f.missed) <= mostSteadyLoss*float64(f.answered+f.missed) {
		needed = catchUp * float64(f.missed) / took.Seconds()
	}
	*f = inflow{began: now, latest: [2]float64{needed, f.latest[0]}}
}

// needs returns the frames a second at which the backlog shrinks.
func (f *inflow) needs(now time.Time) float64 {
	f.advance(now)
	return min(f.latest[0], f.latest[1])
}
