package report

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestNamesStayText(t *testing.T) {
	const name = "=1+1,\"<script>\x1b[2J\n"
	tally := &api.Tally{Delivered: 96, Rescued: 4, Lost: 4, AirtimeUs: 113e6, AirtimeWithoutUs: 104e6}
	r := New(&api.AccountsRequest{}, &api.Accounts{Days: []*api.DayAccount{{Day: 20_000, Tally: tally}}, Types: []*api.TypeAccount{{Type: name, Tally: tally}}}, time.Unix(20_000*daySeconds, 0))
	var page, table strings.Builder
	if err := r.WritePage(&page); err != nil || strings.Contains(page.String(), "<script") || !strings.Contains(page.String(), "2024-10-04: 4.00%") {
		t.Errorf("%v in the page\n%s", err, &page)
	}
	if err := r.WriteCSV(&table); err != nil {
		t.Fatal(err)
	}
	records, err := csv.NewReader(strings.NewReader(table.String())).ReadAll()
	if want := []string{"type", "'" + name, "", "96", "4", "4", "", "", "", "4", "0.96000", "0.92000", "0", "0", "0", ""}; err != nil || !slices.Equal(records[3], want) {
		t.Errorf("%v in the CSV\n%s", err, &table)
	}
	if text := r.String(); strings.Contains(text, "\x1b") || !strings.Contains(text, "96 delivered, 4 rescued (4.00%), 4 lost (4.00%)") {
		t.Errorf("the text is\n%s", text)
	}
}

func TestAReportClaimsNoSavingAndNoShareOfAnEmptyDay(t *testing.T) {
	retried := &api.Tally{Delivered: 100, Rescued: 100, AirtimeUs: 80e6, AirtimeWithoutUs: 100e6}
	r := New(&api.AccountsRequest{}, &api.Accounts{Days: []*api.DayAccount{{Day: 20_000, Tally: retried}}}, time.Unix(20_001*daySeconds, 0))
	var all strings.Builder
	if err := errors.Join(r.WritePage(&all), r.WriteCSV(&all), json.NewEncoder(&all).Encode(r)); err != nil {
		t.Fatal(err)
	}
	said := all.String() + r.String()
	if claim := regexp.MustCompile(`(?i)airtime saved|20\.0|0\.2\b`).FindString(said); claim != "" {
		t.Errorf("it says %q", claim)
	}
	if !strings.Contains(said, "2024-10-05<td>0<td>0<td>0<td>0<td>-<td>-<td>0<td>0<td>0\n") || strings.Contains(said, "2024-10-05: 0.00%") {
		t.Errorf("the empty day has a share in\n%s", said)
	}
}

func TestAReportSaysWhereItsStationsStart(t *testing.T) {
	r := New(&api.AccountsRequest{SinceDay: 20_000}, &api.Accounts{StationsFrom: 20_004}, time.Unix(20_009*daySeconds, 0))
	if r.Since != "2024-10-04" || !strings.Contains(r.String(), "These are since 2024-10-08") {
		t.Errorf("the text is\n%s", r)
	}
}

func TestAReportBoundsItsRescuesOnlyIfCopiesWentUnchecked(t *testing.T) {
	for unchecked, want := range map[uint64]string{0: "", 3: "from 7 to 10 readings", 50: "from 0 to 10 readings"} {
		tally := &api.Tally{Delivered: 100, Rescued: 10, UncheckedCopies: unchecked}
		r := New(&api.AccountsRequest{}, &api.Accounts{Days: []*api.DayAccount{{Day: 20_000, Tally: tally}}}, time.Unix(20_000*daySeconds, 0))
		var page strings.Builder
		if err := r.WritePage(&page); err != nil || r.Rescued != 10 || (r.RescuedAtLeast == nil) != (want == "") || !strings.Contains(r.String(), want) || !strings.Contains(page.String(), want) {
			t.Errorf("with %d unchecked copies: %v\n%s", unchecked, err, r)
		}
	}
}

func TestSince(t *testing.T) {
	now := time.Date(2026, 12, 3, 10, 0, 0, 0, time.UTC)
	for text, back := range map[string]time.Duration{"now": 0, "Today": 10 * time.Hour, "90m": 90 * time.Minute, "2d": 48 * time.Hour, "2026-12-02": 34 * time.Hour, "2026-12-03T10:00:00+01:00": time.Hour} {
		if got, err := ParseSince(text, now); err != nil || now.Sub(got) != back {
			t.Errorf("%s gave %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "d", "-1h", "-1d", "7", "yesterday", "99999999d", "2026-12-04", "03/12/2026"} {
		if got, err := ParseSince(text, now); err == nil {
			t.Errorf("%q gave %v", text, got)
		}
	}
}

// shardsOf is a Registry with pages of 7.
type shardsOf [][]*api.MeterTrouble

func (s shardsOf) Topology(context.Context) (*api.Topology, error) {
	return &api.Topology{Shards: make([]*api.Placement, len(s))}, nil
}

func (s shardsOf) ListMeters(_ context.Context, r *api.ListMetersRequest) (*api.MeterPage, error) {
	page, rest := &api.MeterPage{}, s[r.Shard][r.From:]
	if len(rest) > 7 {
		page.Next, rest = r.From+7, rest[:7]
	}
	for _, m := range rest {
		if r.WorseThan == nil || api.WorstFirst(m, r.WorseThan) < 0 {
			page.Sessions = append(page.Sessions, &api.ListedSession{Info: &api.SessionInfo{}, Trouble: m})
		}
	}
	return page, nil
}

func (shardsOf) Labels(_ context.Context, euis ...uint64) ([]*api.Labels, error) {
	return slices.Repeat([]*api.Labels{{ExternalId: "=A1", Tags: []*api.Tag{{Name: "wave", Value: `"3"`}}}}, len(euis)), nil
}

func TestListsKeepLabelsAsText(t *testing.T) {
	shards := shardsOf{{{DevEui: 1, Lost: 1}}}
	var table, lines, worstTable strings.Builder
	_, first := Export(t.Context(), shards, new(api.ListMetersRequest), NewRows(&table, false, Exported))
	_, second := Export(t.Context(), shards, new(api.ListMetersRequest), NewRows(&lines, true, Exported))
	worst, third := FindWorst(t.Context(), shards, 1)
	if err := errors.Join(first, second, third, worst.WriteCSV(&worstTable)); err != nil {
		t.Fatal(err)
	}
	const cells = `,'=A1,"{""wave"":""\""3\""""}"` + "\n"
	for got, want := range map[string]string{
		table.String(): cells, worstTable.String(): cells, lines.String(): `"external_id":"=A1","tags":{"wave":"\"3\""}}` + "\n", worst.String(): `wave="3"` + "\n",
	} {
		if !strings.HasSuffix(got, want) {
			t.Errorf("%s\nshould end with %s", got, want)
		}
	}
}

func TestADaysRowInCSVHasItsOwnDates(t *testing.T) {
	days := []*api.DayAccount{{Day: 0, Tally: &api.Tally{}}, {Day: 20_000, Tally: &api.Tally{}}}
	var table strings.Builder
	if err := New(&api.AccountsRequest{UntilDay: 20_001}, &api.Accounts{Days: days}, time.Unix(20_009*daySeconds, 0)).WriteCSV(&table); err != nil {
		t.Fatal(err)
	}
	records, _ := csv.NewReader(strings.NewReader(table.String())).ReadAll()
	var dates []string
	for _, record := range records[1:] {
		dates = append(dates, record[2]+"/"+record[8])
	}
	if want := []string{"/2024-10-05", "/2024-10-03", "2024-10-04/2024-10-04", "2024-10-05/2024-10-05"}; !slices.Equal(dates, want) {
		t.Errorf("the rows cover %v, want %v", dates, want)
	}
}

func TestTheWorstAreThoseOfTheWholeFleet(t *testing.T) {
	random, shards := rand.New(rand.NewPCG(1, 2)), make(shardsOf, 4)
	var troubled []*api.MeterTrouble
	for eui := range uint64(300) {
		m, shard := &api.MeterTrouble{DevEui: eui, Lost: random.Uint32N(4), Recovered: random.Uint32N(3)}, random.IntN(len(shards))
		shards[shard] = append(shards[shard], m)
		if m.Lost+m.Recovered > 0 {
			troubled = append(troubled, m)
		}
	}
	slices.SortFunc(troubled, api.WorstFirst)
	for limit, want := range map[int][]*api.MeterTrouble{0: troubled, 1: troubled[:1], 40: troubled[:40], 1000: troubled} {
		worst, err := FindWorst(t.Context(), shards, limit)
		if err != nil || !slices.EqualFunc(worst.Meters, want, func(a WorstMeter, b *api.MeterTrouble) bool { return uint64(a.DevEUI) == b.DevEui }) {
			t.Errorf("the worst %d: %v, %v", limit, worst.Meters, err)
		}
	}
	if sessions, err := Export(t.Context(), shards, new(api.ListMetersRequest), NewRows(io.Discard, false, Exported)); sessions != 300 || err != nil {
		t.Errorf("exported %d: %v", sessions, err)
	}
}

func TestAHistoryShowsTheGapAtEachEnd(t *testing.T) {
	found := &api.MeterHistory{Meter: &api.MeterInfo{Sessions: []*api.SessionInfo{{Session: 1, NextFcnt: 23}}}, ReadingsFromUnixMs: 1000, FailuresFromUnixMs: 9000, Complete: true}
	for _, fcnt := range []uint32{20, 2, 4, 12} {
		found.Readings = append(found.Readings, &api.Reading{Session: 1, Fcnt: fcnt, TimeUnixMs: 1000 * int64(fcnt)})
	}
	h := NewHistory(&api.MeterHistoryRequest{SinceUnixMs: 8000}, found)
	var got [][2]uint32
	for _, e := range h.Events {
		got = append(got, [2]uint32{*e.FCnt, e.Missing})
	}
	if want := [][2]uint32{{5, 7}, {12, 0}, {13, 7}, {20, 0}, {21, 2}}; !slices.Equal(got, want) || h.Lost != 16 || h.Delivered != 2 || len(h.Notes) != 1 {
		t.Errorf("the history is\n%s", h)
	}
}

func FuzzSince(f *testing.F) {
	for _, text := range []string{"90m", "65535d", "2026-11-30", "2026-11-30T08:00:00Z"} {
		f.Add(text)
	}
	now := time.Unix(1_800_000_000, 0)
	f.Fuzz(func(t *testing.T, text string) {
		if since, err := ParseSince(text, now); err == nil && since.After(now) {
			t.Fatalf("%q is %v, which is in the future", text, since)
		}
	})
}
