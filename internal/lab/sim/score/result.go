package score

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/damage"
	"fernmoor.example/reweave/internal/verify"
)

// Result is a log's score. A share with nothing to count is 0.
type Result struct {
	Profile    frame.Profile `json:"profile"`
	FrameBytes int           `json:"frame_bytes"`

	Readings    int `json:"readings"`       // distinct meter and counter pairs heard
	NoCleanCopy int `json:"no_clean_copy"`  // those with no clean copy in the log
	Recovered   int `json:"recovered"`      // those of them delivered
	Late        int `json:"recovered_late"` // those of them that needed the search that waits
	IdealSplice int `json:"ideal_splice"`   // those of them with every byte right in some copy
	Wrong       int `json:"wrong"`          // deliveries that differ from what was sent
	CleanMissed int `json:"clean_missed"`   // readings with a clean copy, yet not delivered

	// FailedTagTrials counts all of them: on candidates, clean copies and noise.
	FailedTagTrials uint64 `json:"failed_tag_trials"`
	// RiskPerReading is the expected number of wrong deliveries that they add up to, for each reading.
	RiskPerReading float64 `json:"risk_per_reading"`
	// Starved counts frames whose trials the risk budget cut short.
	Starved uint64 `json:"starved"`

	// Steady is set if the budget for plain frames was held in its steady state.
	Steady *Steady `json:"steady_state,omitempty"`

	// AirtimePerReading is airtime sent over readings delivered. It is relative
	// to today's: plain frames, with damaged copies dropped.
	AirtimePerReading float64 `json:"airtime_per_reading"`

	// Time for searching and verifying. The mean and p99 are over readings with no
	// clean copy, and the maximum is over everything.
	MeanMicros      float64 `json:"mean_us"`
	P99Micros       float64 `json:"p99_us"`
	MaxMicros       float64 `json:"max_us"`
	NoiseLines      int     `json:"noise_lines"`
	NoiseMeanMicros float64 `json:"noise_mean_us"`

	MarkPrecision float64 `json:"mark_precision"` // share of marked chunks that are damaged
	MarkRecall    float64 `json:"mark_recall"`    // share of damaged chunks that are marked
}

// RecoveredShare is the main figure: Recovered as a share of NoCleanCopy.
func (r Result) RecoveredShare() float64 { return share(r.Recovered, r.NoCleanCopy) }

// IdealSpliceShare is IdealSplice as a share of NoCleanCopy.
func (r Result) IdealSpliceShare() float64 { return share(r.IdealSplice, r.NoCleanCopy) }

// Err reports a broken promise.
func (r Result) Err() error {
	if r.Wrong > 0 {
		return fmt.Errorf("%d readings were delivered wrong", r.Wrong)
	}
	return nil
}

// WriteText writes the result for people.
func (r Result) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	_, err := fmt.Fprintf(w, `profile	%s, %d bytes on air
readings	%d
with no clean copy	%d (%.1f%%)
  recovered	%d (%.1f%%)
  ideal splicing	%d (%.1f%%)
wrong	%d
clean, yet missed	%d
airtime per delivered reading	%.3f of today's
failed tag trials	%d, a risk of %.2g a reading; %d frames cut short
time with no clean copy	mean %.0f µs, p99 %.0f µs
longest time	%.0f µs
noise	%d lines, mean %.0f µs
marks	precision %.1f%%, recall %.1f%%
`, r.Profile, r.FrameBytes, r.Readings, r.NoCleanCopy, 100*share(r.NoCleanCopy, r.Readings),
		r.Recovered, 100*r.RecoveredShare(), r.IdealSplice, 100*r.IdealSpliceShare(), r.Wrong, r.CleanMissed,
		r.AirtimePerReading, r.FailedTagTrials, r.RiskPerReading, r.Starved,
		r.MeanMicros, r.P99Micros, r.MaxMicros, r.NoiseLines, r.NoiseMeanMicros, 100*r.MarkPrecision, 100*r.MarkRecall)
	if s := r.Steady; s != nil && err == nil {
		_, err = fmt.Fprintf(w, "repair's failed trials a reading\t%.2g expected, %.2g charged, of %.2g earned; a trial had to save %.3g readings\n", s.Expected, s.Charged, s.Income, s.Price)
	}
	if err != nil {
		return err
	}
	return w.Flush()
}

func share[T int | float64 | time.Duration](part, whole T) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}

// tally holds a run's counts.
type tally struct {
	verify.Totals
	readings, recovered, late, idealSplice, wrong, cleanMissed int
	markedChunks, damagedChunks, markedDamaged                 int
	airtime, plainAirtime                                      float64 // seconds

	times      []time.Duration // one for each reading with no clean copy
	slowest    time.Duration
	noiseLines int
	noiseTime  time.Duration
}

func (t *tally) count(fleet sim.Fleet, r *subject) {
	t.slowest = max(t.slowest, r.took)
	if r.Sent[0].Noise {
		t.noiseLines, t.noiseTime = t.noiseLines+1, t.noiseTime+r.took
		return
	}
	t.readings++
	for _, sent := range r.Sent {
		t.airtime += frame.Airtime(fleet.OnAirSize(sent), sent.SF).Seconds()
		t.plainAirtime += frame.Airtime(sim.Fleet{Format: fleet.Format}.OnAirSize(sent), sent.SF).Seconds()
	}
	if r.HasCleanCopy() {
		if !r.delivered {
			t.cleanMissed++
		}
		return
	}
	t.times = append(t.times, r.took)
	if r.delivered {
		t.recovered++
	}
	if r.late {
		t.late++
	}
	if r.IdealSplice() {
		t.idealSplice++
	}
}

func (t *tally) countMarks(l *frame.Layout, marks frame.Marks, flip []byte) {
	t.markedChunks += marks.Count()
	for k := range l.Chunks() {
		if from, to := l.Chunk(k); damage.Flips(flip[min(from, len(flip)):min(to, len(flip))]) {
			t.damagedChunks++
			if marks.Has(k) {
				t.markedDamaged++
			}
		}
	}
}

func (t *tally) addTrials(u verify.Totals) {
	t.FailedTrials += u.FailedTrials + u.PlainFailedTrials
	t.Risk += u.Risk + u.PlainRisk
	t.Starved += u.Starved
}

func (t *tally) result(l *frame.Layout) Result {
	micros := func(d time.Duration) float64 { return share(d, time.Microsecond) }
	today := t.readings - len(t.times)
	r := Result{
		Profile: l.Profile(), FrameBytes: l.OnAirSize(),
		Readings: t.readings, NoCleanCopy: len(t.times), Recovered: t.recovered, Late: t.late, IdealSplice: t.idealSplice,
		Wrong: t.wrong, CleanMissed: t.cleanMissed,
		FailedTagTrials: t.FailedTrials, RiskPerReading: share(t.Risk, float64(t.readings)), Starved: t.Starved,
		AirtimePerReading: share(t.airtime, t.plainAirtime) * share(today, today-t.cleanMissed+t.recovered),
		MaxMicros:         micros(t.slowest),
		NoiseLines:        t.noiseLines, NoiseMeanMicros: share(micros(t.noiseTime), float64(t.noiseLines)),
		MarkPrecision: share(t.markedDamaged, t.markedChunks), MarkRecall: share(t.markedDamaged, t.damagedChunks),
	}
	slices.Sort(t.times)
	if len(t.times) > 0 {
		for _, d := range t.times {
			r.MeanMicros += micros(d) / float64(len(t.times))
		}
		r.P99Micros = micros(t.times[len(t.times)*99/100])
	}
	return r
}
