package feedserver

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/shard/record"
)

// sieve chooses what a stream gets of the readings that a lost cluster may have delivered. The zero value passes all.
type sieve struct {
	// storedBy are the stores whose readings it does not get.
	storedBy record.Stores
	// withholds is for a subscription, and only for the replay of a sparse span.
	withholds, only bool
}

// sieveOf gives a witness all that its store lacks. A reader that knows nothing of doubts gets none that is known to be a repeat for anyone.
func (s *Server) sieveOf(request *api.ReadRequest) sieve {
	if request.Consumer != "" {
		if own := topology.WitnessBit(s.cfg.Topology(), request.Consumer); own != 0 {
			return sieve{storedBy: record.Stores(own)}
		}
	}
	if request.TakesInDoubt {
		return sieve{}
	}
	return sieve{storedBy: ^record.Stores(0)}
}

// standIn returns what takes a record's place, or nil.
func (s sieve) standIn(stored []byte) []byte {
	switch doubt := record.DoubtOf(stored); {
	case doubt.Is && s.withholds:
		return record.WithheldReading
	case doubt.StoredBy&s.storedBy != 0, s.only && !doubt.Is:
		return record.ErasedReading
	}
	return nil
}

// errMissesDoubts is errMissesErasures for such a stand-in.
var errMissesDoubts = status.Error(codes.FailedPrecondition, "a restore has left readings in doubt, and this program would take their places for empty ones: "+
	"upgrade it, and it goes on from its cursors")
