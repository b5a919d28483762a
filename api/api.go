// Package api holds the protobuf definitions of Reweave's services, version 1,
// and the code generated from them.
//
// Generating needs buf, protoc-gen-go, protoc-gen-go-grpc and
// protoc-gen-go-vtproto on the PATH.
package api

//go:generate sh -c "cd .. && buf generate"

// Limits on what a client may send.
const (
	MaxLateAnswers    = 256
	MaxFrameBytes     = 255
	MaxBatchReports   = 1024
	MaxBatchBytes     = 512 << 10
	MaxMetersPerCall  = 50_000
	MaxSpansPerCall   = 4096
	MaxStationsRead   = 32_768
	MaxReadingsFound  = 256
	MaxCopiesFound    = 16
	SubscriptionAhead = 4096 // readings a shard that may be sent and not confirmed
	SpansKeptApart    = 4000 // of a shard's spans in doubt. Doubt and Settle join any more, since at 4,096 the shard sends nothing
	BacklogAfterMs    = 10_000
)
