package sessions

import (
	"iter"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// All yields every listing, whether or not it is struck, and the dividers too.
func (s *Directory) All() iter.Seq[*control.SessionRef] {
	return func(yield func(*control.SessionRef) bool) {
		for r := range table.Row(s.rows.Rows()) {
			if row := s.rows.At(r); !table.IsFree(row) && !yield(listing(row).ref()) {
				return
			}
		}
	}
}
