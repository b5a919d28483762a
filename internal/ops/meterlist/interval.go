package meterlist

import (
	"errors"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
)

// ParseInterval reads the time between a meter's readings, and gives it in seconds. "0" and "none" say that none is expected.
func ParseInterval(text string) (*uint32, error) {
	text = strings.ToLower(strings.Join(strings.Fields(text), ""))
	if text == "none" {
		return new(uint32), nil
	}
	// A bare number is refused, since lists give minutes as often as seconds.
	d, err := time.ParseDuration(text)
	if err != nil || d < 0 || d%time.Second != 0 || d > api.MaxIntervalS*time.Second {
		return nil, errors.New("is not a time with a unit, such as 15m, 1h or 24h, in whole seconds and at most 2400h")
	}
	return new(uint32(d / time.Second)), nil
}

// Interval writes a session's interval as a list has it, or "" if it has none.
func Interval(s *api.SessionInfo) string {
	if s.IntervalS == 0 {
		return ""
	}
	return (time.Duration(s.IntervalS) * time.Second).String()
}
