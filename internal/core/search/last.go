package search

import "fernmoor.example/reweave/internal/core/shard"

// Last returns one copy of the group that Step has just searched.
func (w *Worker) Last() shard.Report { return w.copy.Report }
