package meterlist

import (
	"encoding/binary"
	"errors"
	"slices"

	"fernmoor.example/reweave/internal/shard/record"
)

// typed are the cells of a CSV row that a spreadsheet can change into other valid ones.
type typed struct {
	eui, addr, pendingAddr string
	// session is in the cluster's own exports. It is a hash of the EUI, the address and the network key, and so proves them.
	session string
}

// typedCells returns what finds them in a table's rows.
func (h *header) typedCells() func(row []string) typed {
	sessionAt := slices.IndexFunc(h.names, func(name string) bool { return bare(name) == "session" })
	return func(row []string) typed {
		t := typed{eui: h.cell(row, devEUI), addr: h.cell(row, devAddr), pendingAddr: h.cell(row, pendingAddr)}
		if sessionAt >= 0 && sessionAt < len(row) {
			t.session = filled(row[sessionAt])
		}
		return t
	}
}

// sheetCheck finds the rows of a list that a spreadsheet may have changed in that way.
type sheetCheck struct {
	rounded                decimalEUIs
	eui, addr, pendingAddr exponents
	mangled                bool  // some cell has plainly been turned into a number
	proved                 []int // lines, in order
}

func newSheetCheck() *sheetCheck {
	return &sheetCheck{eui: newExponents("dev_eui", 16), addr: newExponents("dev_addr", 8), pendingAddr: newExponents("pending_dev_addr", 8)}
}

func (c *sheetCheck) note(r row) {
	c.rounded.note(r.line, r.typed.eui)
	c.eui.note(r.line, r.typed.eui)
	c.addr.note(r.line, r.typed.addr)
	c.pendingAddr.note(r.line, r.typed.pendingAddr)
	c.mangled = c.mangled || errors.Is(r.err, errNumber)
	var id [8]byte
	if r.typed.session != "" && r.err == nil && len(r.sessions) == 1 && len(r.sessions[0].NwkSKey) > 0 &&
		decodeHex(id[:], r.typed.session) == nil && binary.BigEndian.Uint64(id[:]) == record.SessionID(r.sessions[0]) {
		c.proved = append(c.proved, r.line)
	}
}

// doubtful says why each of those lines is not believed.
func (c *sheetCheck) doubtful() map[int]error {
	lines := map[int]error{}
	for _, column := range []*exponents{&c.pendingAddr, &c.addr, &c.eui} {
		column.doubt(lines, c.mangled)
	}
	c.rounded.doubt(lines)
	for _, line := range c.proved {
		delete(lines, line)
	}
	return lines
}
