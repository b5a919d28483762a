package health

import (
	"fmt"

	"fernmoor.example/reweave/api"
)

const secondsAYear = 365.25 * 24 * 3600

// WrongDeliveries is the risk that the answering nodes have taken since each of them started.
type WrongDeliveries struct {
	// ExpectedWrong is the number to be expected of all their failed trials, and RiskedForS the longest that any has run.
	ExpectedWrong float64 `json:"expected_wrong"`
	RiskedForS    float64 `json:"risk_span_s"`
	// WrongPerYear extends the part of that which tags judged to a year, at each node's mean rate. It is no forecast: a
	// storm spends savings, at a rate that the budget would not allow for long.
	WrongPerYear float64 `json:"expected_wrong_per_year"`
	// PlainWrongPerYear is the same for plain deliveries, which have only LoRaWAN's MIC.
	PlainWrongPerYear float64 `json:"expected_wrong_plain_per_year"`
}

func (w *WrongDeliveries) noteRisk(s *api.NodeStatus) {
	w.ExpectedWrong, w.RiskedForS = w.ExpectedWrong+s.ExpectedWrong+PlainRisk(s), max(w.RiskedForS, s.UptimeS)
	w.WrongPerYear += WrongPerYear(s.ExpectedWrong, s.UptimeS)
	w.PlainWrongPerYear += WrongPerYear(PlainRisk(s), s.UptimeS)
}

func (w WrongDeliveries) describe() string {
	return fmt.Sprintf("%.2g, from the failed trials of the last %v. The cap allows 0.00095 a year for up to 27 million meters", w.ExpectedWrong, inSeconds(w.RiskedForS))
}

// WrongPerYear extends to a year the expected wrong deliveries of some seconds.
func WrongPerYear(expected, seconds float64) float64 {
	return expected / max(seconds, 1) * secondsAYear
}

// PlainRisk returns the wrong deliveries to be expected of a node's trials of a 32-bit MIC.
func PlainRisk(s *api.NodeStatus) float64 { return float64(s.FailedMicTrials) / (1 << 32) }
