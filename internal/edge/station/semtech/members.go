package semtech

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// rxpkMembers are read in one pass, since a shared agent reads tens of thousands a second.
type rxpkMembers struct {
	data, stat, freq, tmst, rssi, lsnr                            gjson.Result
	channel, rfch, mid, rssis, foff, time, tmms, ftime, jver, crc gjson.Result
	datr, rsig                                                    gjson.Result // which are among the others too
	// others are those that have no field in a report or its radio details.
	others []member
}

type member struct{ key, value gjson.Result }

func (m member) String() string { return m.key.Raw + ":" + m.value.Raw }

// inFields are the members that api.Radio's JSON may not hold.
var inFields = []string{"tmst", "freq", "stat", "rssi", "lsnr", "size", "data",
	"chan", "rfch", "mid", "rssis", "foff", "time", "tmms", "ftime", "jver", "crc"}

func (m *rxpkMembers) named(name string) *gjson.Result {
	switch name {
	case "data":
		return &m.data
	case "stat":
		return &m.stat
	case "freq":
		return &m.freq
	case "tmst":
		return &m.tmst
	case "rssi":
		return &m.rssi
	case "lsnr":
		return &m.lsnr
	case "chan":
		return &m.channel
	case "rfch":
		return &m.rfch
	case "mid":
		return &m.mid
	case "rssis":
		return &m.rssis
	case "foff":
		return &m.foff
	case "time":
		return &m.time
	case "tmms":
		return &m.tmms
	case "ftime":
		return &m.ftime
	case "jver":
		return &m.jver
	case "crc":
		return &m.crc
	case "datr":
		return &m.datr
	case "rsig":
		return &m.rsig
	}
	return nil
}

// read keeps the first of two with one name.
func (m *rxpkMembers) read(object gjson.Result) {
	object.ForEach(func(key, value gjson.Result) bool {
		field := m.named(key.Str)
		if field != nil && !field.Exists() {
			*field = value
		}
		if (field == nil || field == &m.datr || field == &m.rsig) && !hasField(key.Str) {
			m.others = append(m.others, member{key, value})
		}
		return true
	})
}

// hasField ignores case, since servers in Go take "DATA" for "data".
func hasField(name string) bool {
	return slices.ContainsFunc(inFields, func(known string) bool { return strings.EqualFold(known, name) })
}

func isWellFormed(member string) bool { return gjson.Valid("{"+member+"}") && utf8.ValidString(member) }
