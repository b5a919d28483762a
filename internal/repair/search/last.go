package search

import (
	"fernmoor.example/reweave/internal/shard/record"
)

// Last returns one copy of the group that Step has just searched.
func (w *Worker) Last() record.Report { return w.copy.Report }
