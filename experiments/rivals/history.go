package main

import (
	"fmt"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/damage"
)

// traffic is what the meters send, and what befalls it.
type traffic struct {
	payloads []string
	unnamed  bool
	model    string
	surprise sim.Surprise
	fopts    float64
}

// weakShare of the copies are damaged on a normal day, in a fleet on weak links.
const weakShare = 0.33

// measureTraffic measures Reweave on meters that each have a short history.
func (s study) measureTraffic(p frame.Profile, t traffic) (pair, error) {
	population := sim.Population{Unnamed: t.unnamed, Earlier: sim.DefaultEarlier, Missed: sim.DefaultMissed}
	for _, name := range t.payloads {
		source, err := sim.OpenSource(name, frame.DefaultReadingLen)
		if err != nil {
			return pair{}, err
		}
		population.Sources = append(population.Sources, source)
	}
	pairs, err := s.measureWeathers(p, func(sc *sim.Scenario) {
		sc.Population, sc.Model, sc.Surprise, sc.SurpriseOnlyLost = population, t.model, t.surprise, true
		sc.FOpts = t.fopts
		if damage.FollowsSignal(t.model) && sc.Damaged < weakShare {
			sc.Damaged = weakShare
		}
	}, reweave)
	if err != nil {
		return pair{}, err
	}
	return pairs[0], nil
}

// history shows what each profile makes of the first payloads, beside random ones.
func (o options) history() (table, error) {
	first := o.Payloads[:1]
	cases := []struct {
		name string
		traffic
	}{
		{"`bytes`", traffic{payloads: first, model: "bytes"}},
		{"`symbols`", traffic{payloads: first, model: "symbols"}},
		{"`lost-tail`", traffic{payloads: first, model: "lost-tail"}},
		{"`bytes`, a leak", traffic{payloads: first, model: "bytes", surprise: sim.Leak}},
		{"`bytes`, an alarm", traffic{payloads: first, model: "bytes", surprise: sim.Alarm}},
		{"`bytes`, FOpts", traffic{payloads: first, model: "bytes", fopts: 1}},
		{"`weak-bursts`", traffic{payloads: first, model: "weak-bursts"}},
		{"`symbols`, random payloads", traffic{payloads: []string{"random"}, model: "symbols"}},
		{"`bytes`, random payloads", traffic{payloads: []string{"random"}, model: "bytes"}},
	}
	t := table{{"logs", "profile", "bytes on air", "recovered, %", "airtime per reading", "failed tag trials per reading", "mean µs", "longest µs"}}
	for _, c := range cases {
		for _, p := range o.Study.Profiles {
			r, err := o.Study.measureTraffic(p, c.traffic)
			if err != nil {
				return nil, err
			}
			t = append(t, []string{
				c.name, "`" + p.String() + "`", fmt.Sprint(r[0][0].FrameBytes), r.cell("%.1f", recovered), r.cell("%.3f", airtime),
				r.cell("%.2f", trials), r.cell("%.0f", meanTime), r.cellOf("%.0f", runs.max, maxTime),
			})
			c.name = ""
		}
	}
	return t, nil
}

// heading returns that of a table with a column for each profile.
func (s study) heading(first string) table {
	row := []string{first}
	for _, p := range s.Profiles {
		row = append(row, "`"+p.String()+"`")
	}
	return table{row}
}

// shares returns a row of what each profile recovers.
func (s study) shares(name string, t traffic) ([]string, error) {
	row := []string{name}
	for _, p := range s.Profiles {
		r, err := s.measureTraffic(p, t)
		if err != nil {
			return nil, err
		}
		row = append(row, r.cell("%.0f", recovered))
	}
	return row, nil
}

// historyModels shows the first payloads under every damage model.
func (o options) historyModels() (table, error) {
	t := o.Study.heading("damage model")
	for _, model := range damage.Names() {
		row, err := o.Study.shares("`"+model+"`", traffic{payloads: o.Payloads[:1], model: model})
		if err != nil {
			return nil, err
		}
		t = append(t, row)
	}
	return t, nil
}

// fleets shows each of the other payloads, and all of them in one fleet.
func (o options) fleets() (table, error) {
	t := o.Study.heading("payloads")
	var names []string
	var fleets []traffic
	for payloads := range slices.Chunk(o.Payloads[1:], 1) {
		source, err := sim.OpenSource(payloads[0], frame.DefaultReadingLen)
		if err != nil {
			return nil, err
		}
		names, fleets = append(names, fmt.Sprintf("`%s`, %d bytes", source.Name, source.ReadingBytes)), append(fleets, traffic{payloads: payloads})
	}
	names = append(names, "all in one fleet", "the same, with no types given")
	fleets = append(fleets, traffic{payloads: o.Payloads}, traffic{payloads: o.Payloads, unnamed: true})
	for i, fleet := range fleets {
		fleet.model = "bytes"
		row, err := o.Study.shares(names[i], fleet)
		if err != nil {
			return nil, err
		}
		t = append(t, row)
	}
	return t, nil
}
