package recall

import "sync/atomic"

// Budget limits the bytes of one Memory, or of several together. Once it is spent, those that have more than an equal share give way.
type Budget struct {
	limit         int64
	used, members atomic.Int64
}

// NewBudget returns one of so many bytes.
func NewBudget(bytes int64) *Budget { return &Budget{limit: bytes} }

// exceededBy reports whether a member that has so many bytes must forget some.
func (b *Budget) exceededBy(own int64) bool {
	return b.used.Load() > b.limit && own*b.members.Load() > b.limit
}
