package report

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	daysAYear     = 365.25
	joulesAWh     = 3600
	secondsAYear  = daysAYear * 24 * 3600
	batteryAdvice = "give an attempt's energy, the battery's capacity, its life without Reweave and the time between readings, as in water=0.1J,19Wh,12y,1h"
)

// Battery is what an operator knows of one type of meter.
type Battery struct {
	Type                           string // empty for all that have none of their own
	attemptJ, capacityJ, lifeYears float64
	interval                       time.Duration
}

// UnmarshalText reads [TYPE=]ENERGY,CAPACITY,LIFE,INTERVAL.
func (b *Battery) UnmarshalText(text []byte) error {
	at := strings.LastIndex(string(text), "=")
	values := strings.Split(strings.ReplaceAll(strings.ToLower(string(text[at+1:])), " ", ""), ",")
	if len(values) != 4 {
		return errors.New(batteryAdvice)
	}
	interval, err := ParseSpan(values[3])
	*b = Battery{strings.TrimSpace(string(text[:max(at, 0)])), amount(values[0], "j"), joulesAWh * amount(values[1], "wh"), amount(values[2], "y"), interval}
	if err != nil || min(b.attemptJ, b.capacityJ, b.lifeYears, b.interval.Seconds()) <= 0 {
		return errors.New(batteryAdvice)
	} else if b.sendingShare() >= 1 {
		return errors.New("one attempt for each reading would already empty that battery before the end of its life")
	}
	return nil
}

// amount returns 0 for anything but a number with the unit.
func amount(text, unit string) float64 {
	number, found := strings.CutSuffix(text, unit)
	if n, err := strconv.ParseFloat(number, 64); found && err == nil && n > 0 && n < 1e9 {
		return n
	}
	return 0
}

// sendingShare is the part of the battery that one attempt for each reading takes, over its life.
func (b *Battery) sendingShare() float64 {
	return b.attemptJ * b.lifeYears * secondsAYear / b.interval.Seconds() / b.capacityJ
}

// daysGained supposes that the period's saving goes on for the battery's life.
func (b *Battery) daysGained(f Figures) float64 {
	spared := b.sendingShare() * min(f.share(f.RetriesSaved), 1)
	return b.lifeYears * daysAYear * spared / (1 - spared)
}

// AddBatteries gives each type that has one the life that it gains. It fails for a battery whose type has no row.
func (r *Report) AddBatteries(batteries []Battery) error {
	byType := map[string]*Battery{}
	for i, b := range batteries {
		if b.Type != "" && !slices.ContainsFunc(r.Types, func(row Row) bool { return row.Name == b.Type }) {
			return errors.New("no reading of this period is of the type " + strconv.Quote(b.Type))
		}
		byType[b.Type] = &batteries[i]
	}
	for i, row := range r.Types {
		b := byType[row.Name]
		if b == nil {
			b = byType[""]
		}
		if b != nil {
			r.Types[i].BatteryDaysGained = new(b.daysGained(row.Figures))
		}
	}
	return nil
}

// gain is a row's days, or nothing.
func (r Row) gain() string {
	if r.BatteryDaysGained == nil {
		return ""
	}
	return strconv.FormatFloat(*r.BatteryDaysGained, 'f', 1, 64)
}
