package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// airing is a station's copy of a transmission. Times are from the first transmission.
type airing struct {
	station     uint64
	sent, lag   time.Duration
	channel     uint32
	mustRebuild bool
}

func (r *rig) air(m meter, a airing) {
	report := r.heard(m, 0, 0)
	sent := report.Frame
	r.reports++
	report.Id, report.FrequencyHz, report.Tmst = r.reports, 868_100_000+200_000*a.channel, uint32(a.station<<28)+uint32(a.sent.Microseconds())
	if a.mustRebuild {
		report = damaged(report)
	}
	if stored := record.AppendReport(nil, report, a.station, 100*dayMs+(a.sent+a.lag).Milliseconds()); a.mustRebuild {
		r.leader.Try(r.now, leader.Nobody, &peerpb.Candidates{Reports: stored, Candidates: []*peerpb.Candidate{{Frame: sent, Likely: true}}})
	} else {
		r.leader.Admit(r.now, leader.Nobody, stored)
	}
	r.commit()
}

func confirmedMeter() meter {
	m := newMeter(1, frame.Strong, 0)
	m.Confirmed, m.session.Usual.Confirmed, m.Type = true, true, new("water")
	return m
}

func (r *rig) retries() (byType map[string]*api.Tally, sum *api.Tally) {
	accounts, byStation := r.state.Accounts(&api.AccountsRequest{}), new(api.Tally)
	byType, sum = map[string]*api.Tally{"": {}, "water": {}}, new(api.Tally)
	for _, a := range accounts.Types {
		byType[a.Type].Add(a.Tally)
		sum.Add(a.Tally)
	}
	for _, a := range accounts.Stations {
		byStation.Add(a.Tally)
	}
	if byStation.String() != sum.String() {
		r.t.Errorf("the types have %v, and the stations %v", sum, byStation)
	}
	return byType, sum
}

func TestRetriesAreToldFromLaggingCopies(t *testing.T) {
	const s = time.Second
	rebuilt := airing{station: 1, mustRebuild: true}
	for name, c := range map[string]struct {
		copies       []airing
		heard, saved uint64
	}{
		"a clean reading":                     {[]airing{{station: 1}, {station: 2}}, 0, 0},
		"a rescue":                            {[]airing{rebuilt}, 0, 1},
		"a rescue with a lagging copy":        {[]airing{rebuilt, {2, 0, 3 * s, 0, true}}, 0, 1},
		"a clean copy after all":              {[]airing{rebuilt, {station: 2, lag: 3 * s}}, 0, 0},
		"a report that comes twice":           {[]airing{{station: 1}, {station: 1, lag: 3 * s}}, 0, 0},
		"a ghost on the next channel":         {[]airing{{station: 1}, {station: 1, lag: 2 * s, channel: 1}}, 0, 0},
		"a damaged retry":                     {[]airing{rebuilt, {2, 4 * s, 0, 3, true}}, 1, 0},
		"a retry on the same channel":         {[]airing{{station: 1}, {station: 1, sent: 4 * s}}, 1, 0},
		"two retries, each with two copies":   {[]airing{{station: 1}, {1, 4 * s, 0, 1, false}, {2, 4 * s, 2 * s, 1, false}, {2, 8 * s, 0, 2, false}, {1, 8 * s, 0, 2, false}}, 2, 0},
		"a first copy that lags to its retry": {[]airing{{station: 1, lag: 3 * s}, {2, 4 * s, 0, 1, false}, {1, 4 * s, 3 * s, 1, false}}, 1, 0},
		"a retry soon after a lagging copy":   {[]airing{{station: 1, lag: 3 * s}, {station: 1, sent: 4 * s}}, 1, 0},
		"the same at another station":         {[]airing{{station: 1, lag: 3 * s}, {station: 2, sent: 4 * s, channel: 1}}, 1, 0},
		"first copies behind their retry":     {[]airing{{station: 1, lag: 2 * s}, {2, 3 * s, 0, 1, false}, {station: 3, lag: 4 * s}, {station: 2, lag: 5 * s}}, 1, 0},
		"a retry at a fifth station":          {[]airing{{station: 1}, {station: 2}, {station: 3}, {station: 4}, {5, 4 * s, 0, 1, false}}, 1, 0},
		"a ghost that lags":                   {[]airing{{station: 1}, {2, 0, 2 * s, 1, false}, {2, 0, 2 * s, 0, false}, {station: 3, lag: 3 * s}}, 0, 0},
		"a ghost that gives the reading":      {[]airing{{station: 1, channel: 1}, {station: 1}, {station: 2, lag: 2 * s}}, 0, 0},
		"a ghost of a retry":                  {[]airing{{station: 1}, {1, 4 * s, 0, 1, false}, {1, 4 * s, 0, 0, false}}, 1, 0},
	} {
		for _, between := range []time.Duration{0, time.Minute} { // by then a saving has been counted, and must be taken back
			r, m := newRig(t), confirmedMeter()
			r.put(m)
			for _, a := range c.copies {
				r.air(m, a)
				r.wait(between)
				r.elect()
			}
			if _, early := r.retries(); between == 0 && early.RetriesSaved > 0 {
				t.Errorf("%s: a retry counts as saved before it was due", name)
			}
			r.wait(10 * s)
			byType, _ := r.retries()
			if got := byType["water"]; got.RetriesHeard != c.heard || got.RetriesSaved != c.saved || got.AirtimeSavedUs != c.saved*got.AirtimeWithoutUs/2 {
				t.Errorf("%s, %v apart: got %v, want %d heard and %d saved", name, between, got, c.heard, c.saved)
			}
		}
	}
}

func TestOnlyAMeterThatWaitsForAnAnswerIsSparedARetry(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Strong, 0)
	r.put(m)
	r.air(m, airing{station: 1, mustRebuild: true})
	r.wait(time.Minute)
	if _, got := r.retries(); got.Rescued != 1 || got.RetriesSaved != 0 {
		t.Errorf("got %v", got)
	}
}

func TestLateAnswersCountForTheirMetersType(t *testing.T) {
	r, m := newRig(t), confirmedMeter()
	r.put(m)
	r.execute(&commandpb.Command{UnixMs: 100 * dayMs, Op: &commandpb.Command_CountLate{CountLate: &commandpb.LateAnswers{Answers: []*commandpb.LateAnswer{
		{Station: 1, DevAddr: m.DevAddr}, {Station: 2, DevAddr: m.DevAddr}, {Station: 2, DevAddr: m.DevAddr ^ 1<<31},
	}}}})
	r.halve()
	if byType, _ := r.retries(); byType["water"].LateAnswers != 2 || byType[""].LateAnswers != 1 {
		t.Errorf("got %v", byType)
	}
}

// Its meter has long given up by then, whether or not a repeat is found.
func TestAReadingThatWaitedForItsKeysSavesNoRetry(t *testing.T) {
	for name, rescue := range map[string]func(*rig, meter){
		"a kept frame": func(r *rig, m meter) {
			r.tryInVain(r.searched(m, 0, true))
			r.run(time.Minute)
			r.put(m)
		},
		"a second pass": func(r *rig, m meter) {
			r.put(m)
			r.wait(time.Second)
			request := r.searched(m, 0, true)
			request.Again = true
			r.leader.Try(r.now, leader.Nobody, request)
		},
	} {
		r := newRig(t)
		rescue(r, confirmedMeter())
		r.run(20 * time.Second)
		if _, got := r.retries(); got.Rescued != 1 || got.RetriesSaved != 0 {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestNoLaggingCopyPassesForARetry(t *testing.T) {
	r, m := newRig(t), confirmedMeter()
	r.put(m)
	for station := range uint64(200) {
		r.air(m, airing{station: 1 + station, lag: time.Duration(min(station, 3)) * time.Second})
	}
	if _, got := r.retries(); got.Delivered != 1 || got.RetriesHeard != 0 {
		t.Errorf("got %v", got)
	}
}

// 27 million meters that are all confirmed send each of 12 shards 2,500 readings a second.
func TestABusyShardStillCountsItsSavedRetries(t *testing.T) {
	for perSecond, want := range map[int]uint64{2500: 1, 5000: 0} { // the second has not waited for the meter's pause
		r, m := newRig(t), confirmedMeter()
		r.put(m)
		r.air(m, airing{station: 1, mustRebuild: true})
		for fcnt := 1; fcnt <= 17_000; fcnt++ {
			r.leader.Admit(r.now, leader.Nobody, record.AppendReport(nil, r.heard(m, uint32(fcnt), 0), 1, 100*dayMs))
			if fcnt%10 == 0 {
				r.commit()
				r.wait(10 * time.Second / time.Duration(perSecond))
			}
		}
		r.wait(time.Minute)
		if _, got := r.retries(); got.Delivered != 17_001 || got.RetriesSaved != want {
			t.Errorf("at %d a second: got %v", perSecond, got)
		}
	}
}
