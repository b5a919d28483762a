package record

import "slices"

// A plain frame has no marks. While it is kept, their place may hold a verify.Receipt.

// Receipt returns that of a kept plain frame.
func (r Report) Receipt() uint16 { return uint16(r.Marks()) }

// WithReceipt returns a copy that has another, or none for 0.
func (r Report) WithReceipt(receipt uint16) Report {
	r = slices.Clone(r)
	le.PutUint16(r[3:], receipt)
	return r
}
