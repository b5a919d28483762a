package shard

import (
	"fernmoor.example/reweave/internal/core/shard/arrivals"
	"fernmoor.example/reweave/internal/core/shard/leader"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/timing"
)

// Only search/pool.go and node/node.go still use these names. New code names the packages themselves.

//nolint:revive // each is described where it is declared
type (
	Report        = record.Report
	Origin        = record.Origin
	SearchRequest = leader.SearchRequest
	Arrivals      = arrivals.Table
)

// SiblingsCome is timing.SiblingsCome.
const SiblingsCome = timing.SiblingsCome
