package commandpb

import "google.golang.org/grpc/codes"

// Failure returns the result of a command that a shard has refused.
func Failure(code codes.Code, message string) *Result {
	return &Result{Code: uint32(code), Error: message}
}
