package feedserver

import (
	"google.golang.org/grpc"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
)

// sharedStream lets the goroutines of several shards send. They take turns, and each fills its
// batch only in its turn, so a consumer that stops reading holds up one batch rather than one a shard.
type sharedStream struct {
	grpc.ServerStream
	server *Server
	turn   loop.Lock

	// These belong to whoever has the turn.
	sending holding
	queued  int // the last message's memory, which gRPC has until the consumer has read it
}

func (s *Server) share(stream grpc.ServerStream) *sharedStream {
	// Ending the stream would free nothing: gRPC queues the status behind the data that is stuck.
	hangUp := func() { s.cfg.Process.Go(func() { s.cfg.HangUp(stream.Context()) }) }
	return &sharedStream{ServerStream: stream, server: s, turn: loop.NewLock(1), sending: holding{evict: hangUp}}
}

func (s *sharedStream) takeTurn() { loop.Await(s.server.cfg.Process, s.turn) }

// send needs the turn. The caller has `own` bytes in the message, which api.Codec has copied by the time that send returns.
func (s *sharedStream) send(m api.Message, own int) error {
	encoded := api.EncodedBytes(m)
	s.server.sending.hold(&s.sending, own+encoded+s.queued)
	defer s.server.sending.release(&s.sending)
	s.queued = encoded
	return s.SendMsg(m)
}
