package main

import (
	"fmt"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

// The energy model is an assumption, not a measurement of any meter.
const (
	transmitWatts = 3.3 * 0.045 // 45 mA at 3.3 V
	attemptJoules = 0.005       // waking up, and listening for the acknowledgement
)

func attemptEnergy(p frame.Profile, sf int) float64 {
	return attemptJoules + transmitWatts*frame.Default().Layout(p).Airtime(sf).Seconds()
}

// energy shows what a delivered reading costs a meter that one station hears, and
// that retries until it is acknowledged. If a share loss of its frames is
// damaged and a share r of those is recovered, it makes 1/(1-loss*(1-r)) attempts.
func (s study) energy() (table, error) {
	losses := []float64{0.04, 0.12, 0.30, 0.60}
	t := table{{"damage model", "SF", "recovered alone, %"}}
	for _, loss := range losses {
		t[0] = append(t[0], fmt.Sprintf("energy at %.0f%% loss", 100*loss))
	}
	t[0] = append(t[0], "`strong` is cheaper above")
	for _, model := range fixedModels {
		var missed [2]float64 // 1-r, for full and strong
		for i, p := range []frame.Profile{frame.Full, frame.Strong} {
			all, err := s.measure(p, "normal", func(sc *sim.Scenario) { sc.Model, sc.Stations, sc.Damaged = model, 1, 1 }, reweave)
			if err != nil {
				return nil, err
			}
			missed[i] = 1 - all[0].mean(recovered)/100
		}
		for _, sf := range []int{7, 9, 12} {
			plain, full, strong := attemptEnergy(frame.Plain, sf), attemptEnergy(frame.Full, sf), attemptEnergy(frame.Strong, sf)
			row := []string{"`" + model + "`", fmt.Sprint(sf), fmt.Sprintf("%.0f / %.0f", 100-100*missed[0], 100-100*missed[1])}
			for _, loss := range losses {
				today := plain / (1 - loss)
				row = append(row, fmt.Sprintf("%.2f / %.2f", full/(1-loss*missed[0])/today, strong/(1-loss*missed[1])/today))
			}
			breakEven := "never"
			if loss := (strong - full) / (strong*missed[0] - full*missed[1]); loss > 0 && loss < 1 {
				breakEven = fmt.Sprintf("%.0f%% loss", 100*loss)
			}
			t = append(t, append(row, breakEven))
		}
	}
	return t, nil
}
