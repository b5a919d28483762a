package meterlist

import (
	"cmp"
	"errors"
	"regexp"
)

// Unsupported is a kind of device that Reweave cannot serve. It is left out, and is no fault of the list.
type Unsupported int

// The kinds of unsupported device.
const (
	LaterVersion Unsupported = iota // whose MIC is another function
	ShortCounter                    // which uses its counters again after 65,535
	Multicast
	Disabled // by its network server
	// RestartsCounter is the one kind that is loaded all the same. Many devices that
	// their servers allow to restart never do, and the others are served until they do.
	RestartsCounter
	unsupportedKinds
)

func (u Unsupported) Error() string {
	return [...]string{"LoRaWAN 1.1 is not supported", "a 16-bit counter is not supported", "a multicast group sends nothing", "it is disabled",
		"its server lets it restart its counter, which is not supported: it is loaded, but after a restart its readings are lost until it has new keys or passes its old counter"}[u]
}

// version matches MAC_V1_0_3, LORAWAN_1_1_0 and 1.0.2, and a spreadsheet's 1 or 1,1.
var version = regexp.MustCompile(`(?i)^(?:mac|lorawan)?[_ ]?v?1(?:[._,](\d)(?:[._]\d)?(?:[-_ ]?(?:rev[._ ]?)?[a-c])?)?$`)

// supported returns nil, an Unsupported, or a cell's fault. Whether a meter can take settings is for the cluster to say.
func (h *header) supported(row []string, d *Defaults) error {
	if d.SettingsOnly {
		return nil
	}
	return cmp.Or(h.version(row), h.flag(row, longCounter, false, ShortCounter), h.flag(row, disabled, true, Disabled))
}

func (h *header) restartsCounter(row []string) (bool, error) {
	err := h.flag(row, restartsCounter, true, RestartsCounter)
	if errors.Is(err, RestartsCounter) {
		return true, nil
	}
	return false, err
}

func (h *header) multicast(row []string) error { return h.flag(row, multicast, true, Multicast) }

// flag returns kind if a column has some value.
func (h *header) flag(row []string, c column, value bool, kind Unsupported) error {
	text := h.cell(row, c)
	if text == "" {
		return nil
	}
	set, err := parseYesNo(text)
	if err == nil && set == value {
		return kind
	}
	return h.blame(c, err)
}

func (h *header) version(row []string) error {
	text := h.cell(row, macVersion)
	if text == "" {
		return nil
	}
	switch parts := version.FindStringSubmatch(text); {
	case parts == nil:
		return h.blame(macVersion, errors.New("is not a LoRaWAN version, such as 1.0.3 or MAC_V1_0_3"))
	case parts[1] > "0":
		return LaterVersion
	}
	return nil
}
