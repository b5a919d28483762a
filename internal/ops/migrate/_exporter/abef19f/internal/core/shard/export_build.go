package shard

import "slices"

// CaptureForExport gives the image that 6699bf9 would. That build adds only accounts, which
// begin as they do after the first level, and the log's phrases, which a new log does without.
func (s *State) CaptureForExport() *Image {
	const (
		accountsHeadBytes = (9 + 2*2 + 1) * 8 // the counts, each book's merged day and hand, and no types
		emptyRingsBytes   = 2 * (4 + 4)
	)
	im, traces := s.Capture(), s.traces.append(nil)
	if !s.modern() {
		return im
	}
	im.head = slices.Concat(im.head[:len(im.head)-len(traces)], make([]byte, accountsHeadBytes), traces, make([]byte, emptyRingsBytes))
	book, noNotes := s.openingBook().capture(), newTable(accountBytes, le.Uint64).capture()
	im.tables = slices.Insert(im.tables, len(im.tables)-len(s.traces.tables), book, book, noNotes, noNotes, noNotes)
	return im
}

const accountBytes = 56

// openingBook has all readings so far in one account, of no day, type or station.
func (s *State) openingBook() *table {
	const owner, inUse, rescued, lost = 0, 1 << 16, 0, 0
	book := newTable(accountBytes, le.Uint64)
	if s.readingsEnd() > 0 {
		book.add(appendWords(nil, owner, inUse, s.readingsEnd(), rescued, lost, s.totals.airtime, s.totals.airtimePlain))
	}
	return book
}
