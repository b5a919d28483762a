package report

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
)

const daySeconds = 24 * 3600

// toTheMillisecond is the layout of a time that names just that.
const toTheMillisecond = "2006-01-02T15:04:05.000Z07:00"

var errBackwards = errors.New("the end of the period is before its start")

// Period is a stretch of time, which a report widens to whole UTC days. A zero time leaves its end open.
type Period struct{ Since, Until time.Time }

// Check refuses a period that ends before it starts.
func (p Period) Check() error {
	if !p.Until.IsZero() && dayOf(p.Until) < dayOf(p.Since) {
		return errBackwards
	}
	return nil
}

func (p Period) request() (*api.AccountsRequest, error) {
	r := &api.AccountsRequest{SinceDay: dayOf(p.Since)}
	if !p.Until.IsZero() {
		r.UntilDay = max(dayOf(p.Until), 1)
	}
	return r, p.Check()
}

func dayOf(t time.Time) uint32 { return api.DayOf(t.UnixMilli()) }

func dayName(day uint32) string {
	if day == 0 {
		return "earlier"
	}
	return time.Unix(int64(day)*daySeconds, 0).UTC().Format(time.DateOnly)
}

// ParseSince reads a time in the past: a span back from now, such as 90m, 24h or 7d, a day in UTC, a moment, today or now.
func ParseSince(text string, now time.Time) (time.Time, error) {
	t, _, err := parseTime(text, now)
	if err == nil && t.After(now) {
		return time.Time{}, fmt.Errorf("%s is in the future", text)
	}
	return t, err
}

// ParseUntil reads the same forms. A day stands for its last moment, and may be yet to come.
func ParseUntil(text string, now time.Time) (time.Time, error) {
	t, lasts, err := parseTime(text, now)
	if lasts > 0 {
		t = t.Add(lasts - time.Millisecond)
	}
	return t, err
}

// parseTime also says how long the named day, minute or second lasts. It takes every form that reports and the dashboard print.
func parseTime(text string, now time.Time) (_ time.Time, lasts time.Duration, _ error) {
	switch strings.ToLower(text) {
	case "now":
		return now, 0, nil
	case "today":
		text = now.UTC().Format(time.DateOnly)
	}
	if span, err := ParseSpan(text); err == nil && span >= 0 {
		return now.Add(-span), 0, nil
	}
	for layout, lasts := range map[string]time.Duration{
		time.DateOnly: daySeconds * time.Second, "2006-01-02 15:04": time.Minute, time.DateTime: time.Second, time.RFC3339: time.Second,
	} {
		if t, err := time.Parse(layout, strings.TrimSuffix(text, " UTC")); err == nil {
			if strings.ContainsAny(text, ".,") { // any layout with seconds takes a fraction
				lasts = time.Millisecond
			}
			return t, lasts, nil
		}
	}
	return time.Time{}, 0, fmt.Errorf("%q is no time: give a span such as 24h or 7d, a day such as 2026-11-30, or 2026-11-30 08:00 in UTC", text)
}

// ParseSpan reads a duration, and also whole days.
func ParseSpan(text string) (time.Duration, error) {
	if number, ok := strings.CutSuffix(text, "d"); ok {
		days, err := strconv.ParseUint(number, 10, 16)
		return time.Duration(days) * daySeconds * time.Second, err
	}
	return time.ParseDuration(text)
}
