package semtech

import (
	"errors"
	"fmt"
	"math"

	"github.com/tidwall/gjson"

	"fernmoor.example/reweave/api"
)

// Push is the content of a PushData.
type Push struct {
	Uplinks   []Uplink
	Unclassed []Uplink      // malformed only in their "stat", which a server may do without
	Malformed []error       // one for each rxpk that could not be read
	Stat      string        // the gateway's status as a JSON object, or ""
	Position  *api.Position // nil if the status has none
}

// Uplink is one received frame.
type Uplink struct {
	Report *api.Report // without id and marks
	RXPK   string      // valid JSON; as the forwarder sent it, if that was valid
}

// ParsePush reads a PushData's JSON. It reads each rxpk on its own, and with a
// scanner that does not validate, because forwarders build their JSON with
// printf: a "nan" or a cut-off tail must not cost the other frames.
func ParsePush(json []byte) (Push, error) {
	root := gjson.ParseBytes(json)
	if !root.IsObject() {
		return Push{}, errors.New("PUSH_DATA does not hold a JSON object")
	}
	rxpks, stat := root.Get("rxpk"), root.Get("stat")
	if !rxpks.Exists() && !stat.Exists() && !gjson.Valid(root.Raw) {
		return Push{}, errors.New("PUSH_DATA holds broken JSON")
	}
	var push Push
	for i, rxpk := range rxpks.Array() {
		report, err := parseRXPK(rxpk)
		switch {
		case err != nil:
			push.Malformed = append(push.Malformed, fmt.Errorf("rxpk %d: %w", i+1, err))
			if errors.Is(err, errNoStat) && gjson.Valid(rxpk.Raw) {
				push.Unclassed = append(push.Unclassed, Uplink{report, rxpk.Raw})
			}
		case gjson.Valid(rxpk.Raw):
			push.Uplinks = append(push.Uplinks, Uplink{report, rxpk.Raw})
		default:
			push.Uplinks = append(push.Uplinks, Uplink{report, RXPK(report)})
		}
	}
	if stat.IsObject() && gjson.Valid(stat.Raw) {
		push.Stat = stat.Raw
		// A forwarder whose GPS has no fix reports 0, 0.
		lat, long := stat.Get("lati").Num, stat.Get("long").Num
		if (lat != 0 || long != 0) && math.Abs(lat) <= 90 && math.Abs(long) <= 180 {
			push.Position = &api.Position{Latitude: lat, Longitude: long}
		}
	}
	return push, nil
}

// PushJSON joins rxpk objects and a status object into a PushData's JSON.
// Either may be empty.
func PushJSON(rxpks []string, stat string) []byte { return appendPushJSON(nil, rxpks, stat) }

func appendPushJSON(b []byte, rxpks []string, stat string) []byte {
	b = append(b, '{')
	beforeRXPK, beforeStat := `"rxpk":[`, `"stat":`
	for _, rxpk := range rxpks {
		b, beforeRXPK = append(append(b, beforeRXPK...), rxpk...), ","
	}
	if len(rxpks) > 0 {
		b, beforeStat = append(b, ']'), `,"stat":`
	}
	if stat != "" {
		b = append(append(b, beforeStat...), stat...)
	}
	return append(b, '}')
}
