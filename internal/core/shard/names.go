package shard

import (
	"iter"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/arrivals"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/consumers"
	"fernmoor.example/reweave/internal/core/shard/held"
	"fernmoor.example/reweave/internal/core/shard/kept"
	"fernmoor.example/reweave/internal/core/shard/leader"
	"fernmoor.example/reweave/internal/core/shard/pack"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/sessions"
	"fernmoor.example/reweave/internal/core/shard/stats"
	"fernmoor.example/reweave/internal/core/timing"
)

// These are the names by which the rest of the program knows the packages below this one.

//nolint:revive // each is described where it is declared
type (
	Report  = record.Report
	Finding = record.Finding
	Decoder = record.Decoder
	Kind    = record.Kind
	Origin  = record.Origin

	KeyedReadings = pack.KeyedReadings
	KeyedVerdicts = pack.KeyedVerdicts

	Settings      = leader.Settings
	KeepSettings  = leader.KeepSettings
	Sweeping      = leader.Sweeping
	Pace          = leader.Pace
	RequestID     = leader.RequestID
	Answer        = leader.Answer
	Refused       = leader.Refused
	Output        = leader.Output
	Events        = leader.Events
	SearchRequest = leader.SearchRequest
	Retry         = leader.Retry
	KeptIndex     = leader.KeptIndex

	Arrivals   = arrivals.Table
	Held       = held.Copy
	Kept       = kept.Summary
	Expiry     = kept.Expiry
	Inquiry    = sessions.Inquiry
	TracePlace = stats.TracePlace
)

// Constants of other packages.
const (
	HoldFor         = timing.Hold
	SiblingsCome    = timing.SiblingsCome
	KeepFor         = kept.For
	WarnBefore      = kept.WarnBefore
	Grace           = sessions.Grace
	KeepEnded       = sessions.KeepEnded
	MaxTypeBytes    = sessions.MaxTypeBytes
	MaxOtherFormats = sessions.MaxOtherFormats
	HolderTieBits   = consumers.HolderTieBits
	Nobody          = leader.Nobody
	WorstListed     = leader.WorstListed
)

// Values and functions of other packages.
var (
	Stale          = sessions.Stale
	ReadingPacking = pack.ReadingPacking
	VerdictPacking = pack.VerdictPacking
	ReadingKey     = pack.ReadingKey
	CopyKey        = pack.CopyKey
	FailureKey     = pack.FailureKey
	StrayKey       = pack.StrayKey
	NewArrivals    = arrivals.New

	CheckReport    = record.CheckReport
	AppendReport   = record.AppendReport
	KindOf         = record.KindOf
	AppendReading  = record.AppendReading
	AppendVerdict  = record.AppendVerdict
	ParseFinding   = record.ParseFinding
	ParseVerdict   = record.ParseVerdict
	ReadingEUI     = record.ReadingEUI
	ReadingIs      = record.ReadingIs
	ReadingReports = record.ReadingReports
	ReadingTime    = record.ReadingTime
	VerdictTime    = record.VerdictTime
	VerdictStation = record.VerdictStation
	Home           = record.Home
	SessionID      = record.SessionID
	ShortID        = record.ShortID
	RefOf          = record.RefOf
	OriginOf       = record.OriginOf
)

// Reports is record.Reports.
func Reports(data []byte) iter.Seq[Report] { return record.Reports(data) }

// OfAddr is record.OfAddr.
func OfAddr(addr frame.NwkAddr, n int) int { return record.OfAddr(addr, n) }

// Spread is codec.Spread.
func Spread[N int | int64](key uint64, n N) N { return codec.Spread(key, n) }
