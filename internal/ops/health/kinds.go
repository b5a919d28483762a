package health

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"fernmoor.example/reweave/internal/ops/report"
)

// The kinds of a single station's fault.
const (
	StationDown     = "station_down"
	StationDeaf     = "station_deaf"
	StationDamaging = "station_damaging"
)

const (
	stationsGoneKind = "stations_gone"
	silenceKind      = "silence"
	readingsLost     = "readings_lost"
	metersSilentKind = "meters_silent"
	consumerStalled  = "consumer_stalled"
)

// Kind is a kind of problem that an operator may acknowledge. Those that forbid stopping a node are not among them.
type Kind struct {
	Name string
	// Loss says that it tells of lost data, and so cannot be silenced for good.
	Loss bool
	// Subject is what an acknowledgement may name: "station", "consumer" or nothing.
	Subject string
	// scale is zero for a kind whose threshold is fixed.
	scale
}

// scale is in seconds or shares. Its most keeps a threshold from silencing a loss.
type scale struct {
	usual, least, most float64
	isTime             bool
}

func shares(usual, most float64) scale { return scale{usual: usual, least: 0.001, most: most} }

func times(usual, least time.Duration) scale {
	return scale{usual.Seconds(), least.Seconds(), (7 * 24 * time.Hour).Seconds(), true}
}

var kinds = []Kind{
	{Name: StationDown, Subject: "station", scale: times(2*time.Minute, goneAfter)},
	{Name: StationDeaf, Subject: "station", scale: times(15*time.Minute, goneAfter)},
	{Name: StationDamaging, Subject: "station", scale: shares(0.25, 1)},
	{Name: stationsGoneKind, scale: shares(0.2, 1)},
	{Name: consumerStalled, Subject: "consumer", scale: times(time.Minute, 10*time.Second)},
	{Name: "unknown_meter", scale: shares(0.1, 1)},
	{Name: readingsLost, Loss: true, scale: shares(0.1, 0.5)},
	{Name: metersSilentKind, Loss: true, scale: shares(0.1, 0.5)},
	{Name: "bad_tag", Loss: true, scale: shares(0.1, 0.5)},
	{Name: "wrong_length", Loss: true, scale: shares(0.1, 0.5)},
	{Name: "wrong_profile", Loss: true, scale: shares(0.1, 0.5)},
	{Name: "key_in_doubt", Loss: true, scale: shares(0.1, 0.5)},
	{Name: "unconfirmed", Loss: true, scale: shares(0.1, 0.5)},
	{Name: "counter_reset", Loss: true, scale: shares(0.1, 0.5)},
	{Name: "counter_too_old", Loss: true, scale: shares(0.1, 0.5)},
	{Name: silenceKind, Loss: true},
	{Name: "spools_lost_reports", Loss: true},
	{Name: "troubled_meters", Loss: true},
	{Name: "random_payloads", Loss: true},
	{Name: "node_alert", Loss: true},
	{Name: "backup_stale", Loss: true},
	{Name: "backlog"},
	{Name: "credentials_behind"},
	{Name: "upgrade_not_final"},
	{Name: zoneMajority},
	{Name: nodeWeak},
}

// KindNamed takes either case, and hyphens for underscores.
func KindNamed(name string) (Kind, error) {
	name = strings.ReplaceAll(strings.ToLower(name), "-", "_")
	var names []string
	for _, k := range kinds {
		if names = append(names, k.Name); k.Name == name {
			return k, nil
		}
	}
	return Kind{}, fmt.Errorf("%q is no alarm that an operator can change. These are: %s", name, strings.Join(names, ", "))
}

// UnmarshalText is KindNamed.
func (k *Kind) UnmarshalText(text []byte) (err error) {
	*k, err = KindNamed(string(text))
	return err
}

func kindOf(name string) (_ Kind, known bool) {
	if i := slices.IndexFunc(kinds, func(k Kind) bool { return k.Name == name }); i >= 0 {
		return kinds[i], true
	}
	return Kind{}, false
}

// ParseThreshold reads a span such as 10m, or a share such as 5%. It returns 0 for "default".
func (k Kind) ParseThreshold(text string) (value float64, _ error) {
	if k.usual == 0 {
		return 0, fmt.Errorf("%s has no threshold. You can acknowledge it", k.Name)
	}
	number, isShare := strings.CutSuffix(text, "%")
	if percent, err := strconv.ParseFloat(strings.TrimSpace(number), 64); err == nil && isShare && !k.isTime {
		value = percent / 100
	} else if span, err := report.ParseSpan(text); err == nil && k.isTime {
		value = span.Seconds()
	} else if strings.EqualFold(text, "default") {
		return 0, nil
	}
	if !(k.least <= value && value <= k.most) {
		return 0, fmt.Errorf("the threshold of %s must be from %s to %s, or the word default", k.Name, k.spell(k.least), k.spell(k.most))
	}
	return value, nil
}

// spell writes a threshold as ParseThreshold reads it.
func (s scale) spell(value float64) string {
	if !s.isTime {
		return humanize.FtoaWithDigits(100*value+1e-9, 3) + "%"
	}
	span := time.Duration(value * float64(time.Second))
	for _, unit := range []struct {
		lasts time.Duration
		name  string
	}{{24 * time.Hour, "d"}, {time.Hour, "h"}, {time.Minute, "m"}} {
		if span%unit.lasts == 0 {
			return fmt.Sprint(int64(span/unit.lasts), unit.name)
		}
	}
	return span.String()
}
