package meterlist

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"

	"fernmoor.example/reweave/api"
)

// Defaults stands in for absent columns and empty cells. With no profile, a
// known meter keeps its own, and a new one is plain.
// Likewise it keeps its type, its length, its other formats, its interval and its frame version.
type Defaults struct {
	Profile        api.Profile
	FPort          uint8
	Confirmed, ADR bool
	// These say that nobody gave those three, which are then only for new meters.
	KeepFPort, KeepConfirmed, KeepADR bool
	Type                              *string
	ReadingBytes                      uint32
	OtherFormats                      string // as in a cell
	IntervalS                         *uint32
	FrameVersion                      uint32
	// NewMeters says that a meter with no counter has sent nothing yet. Otherwise its counter is unknown.
	NewMeters bool
	// Handover and Reopen are as in api.Meter.
	Handover, Reopen bool
	// AppSKeySince is too, for current sessions.
	AppSKeySince *api.KeyChange
	// NoAppSKey takes an AppSKey that is missing, wrapped or a placeholder for one that the operator does not hold.
	NoAppSKey bool
	// IDColumn names the one with the external ids, in place of external_id.
	IDColumn string
	// TagColumns name those that give tags of the same names. They outrank Tags, which every meter gets.
	TagColumns []string
	Tags       []*api.Tag
	// SettingsOnly ignores sessions, and gives meters for api.AdminServer.ConfigureMeters.
	SettingsOnly bool
	// Rules outrank the settings above. Unless they are nil, a meter with no type has its model for one.
	Rules Rules
	// Types are those that meters are registered with, by EUI. They choose the rule where a row gives no type.
	Types map[uint64]string
}

var (
	errBlank = errors.New("the row is blank")
	// ErrNoSession is for a device with no address and no keys.
	ErrNoSession = errors.New("the device has not joined")
)

// device is a row's sessions, in memory that the next row reuses.
type device struct {
	current, pending *api.Meter
	sessions         []*api.Meter // those of the two that it has
	restartsCounter  bool
	hasSettings      bool // or an external id or a tag, in its own row
	tags             []*api.Tag
	tagCells         [api.MaxTags]api.Tag // by column
}

func newDevice() *device {
	session := func(pending bool) *api.Meter {
		return &api.Meter{NwkSKey: make([]byte, 16), AppSKey: make([]byte, 16), Pending: pending}
	}
	return &device{current: session(false), pending: session(true)}
}

// parse overwrites dev with one row.
func (h *header) parse(row []string, d *Defaults, dev *device) (err error) {
	var eui [8]byte
	if err := decodeHex(eui[:], h.cell(row, devEUI)); err != nil {
		if blank(row) {
			return errBlank
		}
		return cmp.Or(h.multicast(row), h.blame(devEUI, err))
	}
	if err := cmp.Or(h.fits(row), h.multicast(row), h.supported(row, d)); err != nil {
		return err
	}
	dev.restartsCounter, err = h.restartsCounter(row)
	if err != nil {
		return err
	}
	dev.sessions = dev.sessions[:0]
	if d.SettingsOnly {
		dev.current.NwkSKey, dev.current.AppSKey, dev.sessions = nil, nil, append(dev.sessions, dev.current)
	} else if h.anyOf(row, devAddr, sNwkSIntKey) {
		if err := h.parseCurrent(row, d, dev.current); err != nil {
			return err
		}
		dev.sessions = append(dev.sessions, dev.current)
	}
	if !d.SettingsOnly && h.anyOf(row, pendingAddr, pendingNwkSKey) {
		if err := h.parseSession(row, d, pendingAddr, pendingNwkSKey, pendingAppSKey, dev.pending); err != nil {
			return err
		}
		dev.sessions = append(dev.sessions, dev.pending)
	}
	if len(dev.sessions) == 0 {
		return ErrNoSession
	}
	if isPlaceholder(eui[:]) {
		return h.blame(devEUI, errPlaceholder)
	}
	dev.hasSettings = d.SettingsOnly && h.anyOf(row, externalID, otherFormats)
	id, err := ParseExternalID(h.cell(row, externalID))
	if err != nil {
		return h.blame(externalID, err)
	}
	if err := h.parseTags(row, d, dev); err != nil {
		return err
	}
	for _, m := range dev.sessions {
		m.DevEui, m.ExternalId, m.Tags = binary.BigEndian.Uint64(eui[:]), id, dev.tags
		if err := h.parseSettings(row, d, m); err != nil {
			return err
		}
		if m.NoAppSKey && m.AppSKeyFingerprint == nil && m.FrameVersion > 1 {
			return errNeedsFingerprint
		}
	}
	return nil
}

// anyOf reports whether a row has text in a range of columns.
func (h *header) anyOf(row []string, first, last column) bool {
	for c := first; c <= last; c++ {
		if h.cell(row, c) != "" {
			return true
		}
	}
	return false
}

func (h *header) parseCurrent(row []string, d *Defaults, m *api.Meter) (err error) {
	key := h.networkKey(row)
	if err := cmp.Or(h.parseSession(row, d, devAddr, key, appSKey, m), h.oneNetworkKey(row, key, m.NwkSKey)); err != nil {
		return err
	}
	m.NextFcnt, m.CounterUnknown, m.Handover, m.Reopen, m.AppSKeySince = 0, false, d.Handover, d.Reopen, d.AppSKeySince
	switch last, next := h.cell(row, lastFCnt), h.cell(row, nextFCnt); {
	case last != "" && next != "":
		return errors.New("it gives both the last counter and the next: keep one")
	case last != "":
		// The Things Stack also has 0 for a session that is yet to send anything.
		m.NextFcnt, err = parseCount(last, math.MaxUint32-1)
		if m.NextFcnt > 0 {
			m.NextFcnt++
		}
		return h.blame(lastFCnt, err)
	case next != "":
		m.NextFcnt, err = parseCount(next, math.MaxUint32)
		return h.blame(nextFCnt, err)
	}
	m.CounterUnknown = !d.NewMeters
	return nil
}

// networkKey returns the first of the network key's columns that a row fills, or else one that it has.
func (h *header) networkKey(row []string) (key column) {
	for c := nwkSKey; c <= nwkSEncKey; c++ {
		if h.cell(row, c) != "" {
			return c
		}
		if h.has(c) {
			key = cmp.Or(key, c)
		}
	}
	return key
}

// oneNetworkKey compares the columns after the network key's with it.
func (h *header) oneNetworkKey(row []string, first column, key []byte) error {
	if h.kerlink { // which has a version, and uses those columns only for 1.1
		return nil
	}
	for c := first + 1; c <= sNwkSIntKey; c++ {
		if text := h.cell(row, c); text == "" || text == h.cell(row, first) {
			continue
		}
		var other [16]byte
		switch err := decodeKey(other[:], h.cell(row, c)); {
		case err != nil:
			return h.blame(c, err)
		case bytes.Equal(other[:], key):
		case h.cell(row, macVersion) == "":
			return LaterVersion
		default:
			return h.blame(c, errors.New("differs from the other network key, though LoRaWAN 1.0 has only one"))
		}
	}
	return nil
}

func (h *header) parseSession(row []string, d *Defaults, addr, nwkKey, appKey column, m *api.Meter) error {
	if !h.has(addr) || !h.has(nwkKey) || !h.has(appKey) && !d.NoAppSKey {
		return errors.New("a pending session needs pending_dev_addr, pending_nwk_s_key and pending_app_s_key")
	}
	var address [4]byte
	text := h.cell(row, addr)
	if h.kerlink && len(text) == 2*len(address)-1 {
		text = "0" + text
	}
	err := h.blame(addr, decodeHex(address[:], text))
	m.DevAddr = binary.BigEndian.Uint32(address[:])
	return cmp.Or(err, h.blame(nwkKey, decodeKey(m.NwkSKey, h.cell(row, nwkKey))), h.blame(appKey, parseAppSKey(h.cell(row, appKey), d.NoAppSKey, m)))
}

// parseSettings reads all but the session.
func (h *header) parseSettings(row []string, d *Defaults, m *api.Meter) (err error) {
	m.Type = d.Type
	if text := h.cell(row, deviceType); text != "" {
		if h != fields { // only CSV is guarded from spreadsheets
			text = unguarded(text)
		}
		m.Type, err = parseType(text)
	} else if d.Type == nil && d.Rules != nil {
		m.Type = modelType(h.cell(row, brand), h.cell(row, model))
	}
	if err != nil {
		return h.blame(deviceType, err)
	}
	formatsFrom, settingsOnly := "--other-formats", d.SettingsOnly
	if rule := d.ruleFor(m); rule != nil {
		d, formatsFrom = rule, "its rule's other_formats"
	}
	m.Profile, m.Fport, m.Confirmed, m.Adr = d.Profile, uint32(d.FPort), d.Confirmed, d.ADR
	if m.KeepProfile = settingsOnly && d.Profile == api.Profile_PROFILE_UNSPECIFIED; m.KeepProfile {
		m.Profile = api.Profile_PROFILE_PLAIN // without any, the header would be ignored
	}
	m.KeepFport, m.KeepConfirmed, m.KeepAdr = d.KeepFPort, d.KeepConfirmed, d.KeepADR
	m.KeepOtherFormats = d.OtherFormats == "" && h.cell(row, otherFormats) == ""
	m.ReadingBytes, m.OtherFormats, m.IntervalS, m.FrameVersion = d.ReadingBytes, nil, d.IntervalS, d.FrameVersion
	for c := profile; c < columns; c++ {
		if text := h.cell(row, c); text != "" {
			if err := h.parseSetting(c, text, m); err != nil {
				return h.blame(c, err)
			}
		}
	}
	if m.Profile == api.Profile_PROFILE_UNSPECIFIED { // without this, a known meter would ignore the header
		m.KeepProfile = !m.KeepFport || !m.KeepConfirmed || !m.KeepAdr
	}
	if d.OtherFormats != "" && h.cell(row, otherFormats) == "" {
		m.OtherFormats, err = parseOtherFormats(d.OtherFormats, m)
	}
	if err != nil {
		return fmt.Errorf("%s %w", formatsFrom, err)
	}
	return nil
}

func (h *header) parseSetting(c column, text string, m *api.Meter) (err error) {
	switch c {
	case profile:
		named, err := ParseProfile(text)
		if err == nil {
			m.Profile, m.KeepProfile = named, false
		} else if !h.kerlink {
			return err
		}
	case fPort:
		m.Fport, err = parseCount(text, math.MaxUint8)
		m.KeepFport = false
	case confirmed:
		m.Confirmed, err = parseYesNo(text)
		m.KeepConfirmed = false
	case adr:
		m.Adr, err = parseYesNo(text)
		m.KeepAdr = false
	case readingBytes:
		m.ReadingBytes, err = parseLength(text)
	case interval:
		m.IntervalS, err = ParseInterval(text)
	case frameVersion:
		m.FrameVersion, err = parseVersion(text)
	case otherFormats:
		m.OtherFormats, err = parseOtherFormats(text, m)
	}
	return err
}

func blank(cells []string) bool {
	for _, cell := range cells {
		if strings.Trim(cell, " \t\u00a0\x1a") != "" {
			return false
		}
	}
	return true
}
