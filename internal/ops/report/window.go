package report

import (
	"fmt"
	"strings"
	"time"
)

// MostWindowDays is over a year.
const MostWindowDays = 400

// Window is some whole days in one time zone. Where the clocks change, a day has 23 or 25 hours, or lacks its midnight.
type Window struct {
	Days     int    `json:"days"`
	First    string `json:"first_day"`
	Last     string `json:"last_day"`
	TimeZone string `json:"time_zone"`
	// From is its first moment, and To the first after it.
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// NewWindow returns the one that ends with a local day. That is a date, a span back from now such as 1d, or "" for today.
func NewWindow(days int, until string, zone *time.Location, now time.Time) (Window, error) {
	if days < 1 || days > MostWindowDays {
		return Window{}, fmt.Errorf("a window has 1 to %d days", MostWindowDays)
	}
	today := dateOf(now.In(zone))
	last, err := time.Parse(time.DateOnly, until)
	switch span, notSpan := ParseSpan(until); {
	case until == "" || strings.EqualFold(until, "today"):
		last = today
	case notSpan == nil && strings.HasSuffix(until, "d"): // days of the calendar, however long
		last = today.Add(-span)
	case err != nil:
		moment, _, err := parseTime(until, now)
		if err != nil {
			return Window{}, err
		}
		last = dateOf(moment.In(zone))
	}
	if last.After(today) {
		return Window{}, fmt.Errorf("%s has yet to begin in %s", last.Format(time.DateOnly), zone)
	}
	first := last.AddDate(0, 0, 1-days)
	return Window{days, first.Format(time.DateOnly), last.Format(time.DateOnly), zone.String(), startOf(first, zone), startOf(last.AddDate(0, 0, 1), zone)}, nil
}

// dateOf returns the date that a time shows, as a midnight in UTC.
func dateOf(t time.Time) time.Time {
	return time.Date(t.Year(), t.Month(), t.Day(), 0, 0, 0, 0, time.UTC)
}

// startOf returns the first moment of a date. time.Date may choose either side of a midnight that is skipped or comes twice.
func startOf(date time.Time, zone *time.Location) time.Time {
	const furthestEast, step = 14 * time.Hour, 15 * time.Minute
	t := date.Add(-furthestEast).In(zone)
	for dateOf(t).Before(date) {
		t = t.Add(step)
	}
	return t
}

func (w Window) has(unixMs int64) bool {
	return unixMs >= w.From.UnixMilli() && unixMs < w.To.UnixMilli()
}

func (w Window) String() string {
	zone := w.TimeZone
	if zone == time.Local.String() { // which may have no name
		zone = "this machine's time, " + w.From.Format("MST")
	}
	if w.Days == 1 {
		return fmt.Sprintf("on %s (%s)", w.Last, zone)
	}
	return fmt.Sprintf("within the %d days from %s to %s (%s)", w.Days, w.First, w.Last, zone)
}
