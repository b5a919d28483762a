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
// known meter keeps its own, with its usual header, and a new one is plain.
// Likewise it keeps its type and its length.
type Defaults struct {
	Profile        api.Profile
	FPort          uint8
	Confirmed, ADR bool
	Type           *string
	ReadingBytes   uint32
	OtherFormats   string // as in a cell
	// NewMeters says that a meter with no counter has sent nothing yet. Otherwise its counter is unknown.
	NewMeters bool
}

var (
	errBlank     = errors.New("the row is blank, or repeats the header")
	errNoSession = errors.New("the device has not joined")
)

// parse overwrites m, whose keys must have their 16 bytes, with one row.
func (h *header) parse(row []string, d Defaults, m *api.Meter) error {
	var eui [8]byte
	if err := decodeHex(eui[:], h.cell(row, devEUI)); err != nil {
		if blank(row) || bare(h.cell(row, devEUI)) == bare(h.names[h.at[devEUI]]) {
			return errBlank
		}
		return h.blame(devEUI, err)
	}
	// A row that is cut short would lose its counter, and an unquoted separator
	// would shift it.
	if len(row) < h.needed || len(row) > len(h.names) && !blank(row[len(h.names):]) {
		return fmt.Errorf("the row has %d cells, and the header %d", len(row), len(h.names))
	}
	if h.cell(row, devAddr) == "" && h.cell(row, nwkSKey) == "" && h.cell(row, appSKey) == "" {
		return errNoSession
	}
	var addr [4]byte
	if err := decodeHex(addr[:], h.cell(row, devAddr)); err != nil {
		return h.blame(devAddr, err)
	}
	m.DevEui, m.DevAddr = binary.BigEndian.Uint64(eui[:]), binary.BigEndian.Uint32(addr[:])
	if err := h.parseKeys(row, m); err != nil {
		return err
	}

	m.NextFcnt, m.Profile, m.Fport, m.Confirmed, m.Adr = 0, d.Profile, uint32(d.FPort), d.Confirmed, d.ADR
	m.Type, m.ReadingBytes, m.OtherFormats = d.Type, d.ReadingBytes, nil
	m.CounterUnknown = !d.NewMeters && h.cell(row, lastFCnt) == "" && h.cell(row, nextFCnt) == ""
	for c := lastFCnt; c < columns; c++ {
		text := h.cell(row, c)
		if text == "" {
			continue
		}
		var err error
		switch c {
		case lastFCnt:
			// The Things Stack also has 0 for a session that is yet to send anything.
			if m.NextFcnt, err = parseCount(text, math.MaxUint32-1); m.NextFcnt > 0 {
				m.NextFcnt++
			}
		case nextFCnt:
			m.NextFcnt, err = parseCount(text, math.MaxUint32)
		case profile:
			m.Profile, err = ParseProfile(text)
		case fPort:
			m.Fport, err = parseCount(text, math.MaxUint8)
		case confirmed:
			m.Confirmed, err = parseYesNo(text)
		case adr:
			m.Adr, err = parseYesNo(text)
		case deviceType:
			m.Type, err = parseType(text)
		case readingBytes:
			m.ReadingBytes, err = parseLength(text)
		case otherFormats:
			m.OtherFormats, err = parseOtherFormats(text, m)
		}
		if err != nil {
			return h.blame(c, err)
		}
	}
	if d.OtherFormats != "" && h.cell(row, otherFormats) == "" {
		var err error
		if m.OtherFormats, err = parseOtherFormats(d.OtherFormats, m); err != nil {
			return fmt.Errorf("--other-formats %w", err)
		}
	}
	return nil
}

func (h *header) parseKeys(row []string, m *api.Meter) error {
	key := func(c column, dst []byte) error {
		text := h.cell(row, c)
		err := decodeHex(dst, text)
		if err == nil && mayBeRounded(text) {
			err = errNumber
		}
		if err != nil {
			return h.blame(c, err)
		}
		return nil
	}
	if err := cmp.Or(key(nwkSKey, m.NwkSKey), key(appSKey, m.AppSKey)); err != nil {
		return err
	}
	for _, c := range [...]column{nwkSEncKey, sNwkSIntKey} {
		if text := h.cell(row, c); text == "" || text == h.cell(row, nwkSKey) {
			continue
		}
		var other [16]byte
		if err := key(c, other[:]); err != nil {
			return err
		}
		if !bytes.Equal(other[:], m.NwkSKey) {
			return h.blame(c, errors.New("differs from the other network key: this is a LoRaWAN 1.1 session, and Reweave reads 1.0.x"))
		}
	}
	return nil
}

func blank(cells []string) bool {
	for _, cell := range cells {
		if strings.Trim(cell, " \t\u00a0\x1a") != "" {
			return false
		}
	}
	return true
}

// One reads a single meter from text, by the rules for a row.
func One(eui, addr, nwkKey, appKey string, d Defaults) (*api.Meter, error) {
	h := &header{names: []string{"dev_eui", "dev_addr", "nwk_s_key", "app_s_key"}}
	if err := h.locate(); err != nil {
		return nil, err
	}
	m := newMeter()
	return m, h.parse([]string{eui, addr, nwkKey, appKey}, d, m)
}

func newMeter() *api.Meter { return &api.Meter{NwkSKey: make([]byte, 16), AppSKey: make([]byte, 16)} }
