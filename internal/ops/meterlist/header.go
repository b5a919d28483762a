package meterlist

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"fernmoor.example/reweave/api"
)

// column is a meaning that a column, or a JSON field, can have.
type column int

const (
	devEUI column = iota
	devAddr
	appSKey
	// LoRaWAN 1.0 has one network key, which servers also list under the names of 1.1's three.
	nwkSKey
	fNwkSIntKey
	nwkSEncKey
	sNwkSIntKey
	lastFCnt
	nextFCnt
	pendingAddr
	pendingAppSKey
	pendingNwkSKey
	macVersion
	longCounter
	multicast
	disabled
	restartsCounter
	brand
	model
	externalID
	firstTag          // and one for each further name in Defaults.TagColumns
	deviceType column = iota + api.MaxTags - 1
	// The settings, which a rule can give.
	profile
	fPort
	confirmed
	adr
	readingBytes
	interval
	frameVersion
	otherFormats // last, since it builds on the usual format
	columns
)

// meanings holds column names without their case and punctuation.
var meanings = map[string]column{
	"deveui": devEUI, "deviceeui": devEUI,
	"devaddr": devAddr, "deviceaddress": devAddr,
	"appskey": appSKey, "applicationsessionkey": appSKey,
	"nwkskey": nwkSKey, "networksessionkey": nwkSKey,
	"fnwksintkey": fNwkSIntKey, "nwksenckey": nwkSEncKey, "snwksintkey": sNwkSIntKey,
	"lastfcntup": lastFCnt, "lastfcnt": lastFCnt,
	"fcntup": nextFCnt, "nextfcnt": nextFCnt, "nextfcntup": nextFCnt,
	"pendingdevaddr": pendingAddr, "pendingappskey": pendingAppSKey, "pendingnwkskey": pendingNwkSKey, "pendingfnwksintkey": pendingNwkSKey,
	"macversion": macVersion, "lorawanversion": macVersion, "supports32bitfcnt": longCounter, "multicast": multicast,
	"isdisabled": disabled, "resetsfcnt": restartsCounter, "skipfcntcheck": restartsCounter,
	"brandid": brand, "modelid": model, "deviceprofilename": model, "type": deviceType, "reweavetype": deviceType,
	"profile": profile, "fport": fPort, "confirmed": confirmed, "adr": adr,
	"externalid": externalID, "readingbytes": readingBytes, "otherformats": otherFormats, "interval": interval, "frameversion": frameVersion,
}

func (c column) isNamed(name string) bool {
	meaning, known := meanings[bare(name)]
	return known && meaning == c
}

func bare(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// header says how to read rows.
type header struct {
	names  []string
	at     [columns]int // -1 where there is no such column
	needed int          // a row must have this many cells
	// kerlink marks the export of Kerlink's Wanesy. Its fcntUp is the last counter, its
	// profile says whether the device moves, and its addresses lack their leading zero.
	kerlink bool
	// idColumn and tagColumns are what readIDsFrom and readTagsFrom were given.
	idColumn   string
	tagColumns []string
}

var errWhichCounter = errors.New("could be the last counter used or the next: name it last_fcnt or next_fcnt")

func newHeader(names []string) (*header, error) {
	h := &header{names: names}
	for c := range h.at {
		h.at[c] = -1
	}
	has := func(wanted string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return bare(name) == wanted })
	}
	h.kerlink = has("macversion") && has("nwkskey") && has("clusterid") // no other list has the last
	for i, name := range names {
		names[i] = strings.TrimSpace(name)
		meaning, known := meanings[bare(name)]
		if h.kerlink && bare(name) == "fcntup" {
			meaning = lastFCnt
		}
		switch {
		case bare(name) == "fcnt":
			return nil, fmt.Errorf("column %q %w", names[i], errWhichCounter)
		case !known:
			continue
		case h.at[meaning] >= 0:
			return nil, fmt.Errorf("columns %q and %q mean the same: keep one", names[h.at[meaning]], names[i])
		}
		h.at[meaning], h.needed = i, i+1
	}
	if h.has(lastFCnt) && h.has(nextFCnt) {
		return nil, fmt.Errorf("columns %q and %q both give the counter: keep one", names[h.at[lastFCnt]], names[h.at[nextFCnt]])
	}
	return h, nil
}

// fields is the header of rows that have each meaning at its own index.
var fields = func() *header {
	h := &header{names: []string{
		devEUI: "dev_eui", devAddr: "dev_addr", appSKey: "app_s_key", nwkSKey: "nwk_s_key",
		fNwkSIntKey: "f_nwk_s_int_key", nwkSEncKey: "nwk_s_enc_key", sNwkSIntKey: "s_nwk_s_int_key", lastFCnt: "last_f_cnt_up", nextFCnt: "f_cnt_up",
		pendingAddr: "the pending dev_addr", pendingAppSKey: "the pending app_s_key", pendingNwkSKey: "the pending network key",
		macVersion: "lorawan_version", longCounter: "supports_32_bit_f_cnt", multicast: "multicast", brand: "brand_id", model: "the model", deviceType: "type",
		externalID: "the external id", disabled: "is_disabled", restartsCounter: "resets_f_cnt or skip_fcnt_check",
		profile: "profile", fPort: "fport", confirmed: "confirmed", adr: "adr", readingBytes: "reading_bytes", otherFormats: "other_formats", interval: "interval", frameVersion: "frame_version",
	}}
	for c := range h.at {
		h.at[c] = c
	}
	for i := range api.MaxTags {
		h.names[firstTag+column(i)] = "a tag"
	}
	return h
}()

func (h *header) has(c column) bool { return h.at[c] >= 0 }

// needSession says which of a session's columns is missing.
func (h *header) needSession(d *Defaults) error {
	var missing string
	switch {
	case !h.has(devAddr):
		missing = "dev_addr"
	case !h.has(nwkSKey) && !h.has(fNwkSIntKey) && !h.has(nwkSEncKey):
		missing = "nwk_s_key (or f_nwk_s_int_key)"
	case !h.has(appSKey) && !d.NoAppSKey:
		missing = "app_s_key (if you do not hold those keys, add --no-app-s-key)"
	default:
		return nil
	}
	return fmt.Errorf("the header has no column %s; Reweave needs each meter's session, not its root keys", missing)
}

// cell returns a row's text in a column, or "". Databases write NULL or \N for that.
func (h *header) cell(row []string, c column) string {
	if i := h.at[c]; i >= 0 && i < len(row) {
		return filled(row[i])
	}
	return ""
}

func filled(cell string) string {
	if text := strings.TrimSpace(cell); text != "NULL" && text != `\N` {
		return text
	}
	return ""
}

// fits checks a row's width. A row that is cut short would lose its counter, and an
// unquoted separator would shift it.
func (h *header) fits(row []string) error {
	if len(row) < h.needed || len(row) > len(h.names) && !blank(row[len(h.names):]) {
		return fmt.Errorf("the row has %d cells, and the header %d", len(row), len(h.names))
	}
	return nil
}

// blame names the column of a problem, if there is one.
func (h *header) blame(c column, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %w", h.names[h.at[c]], err)
}
