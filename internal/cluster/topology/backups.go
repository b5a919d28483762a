package topology

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
)

// changeBackups moves no group, so it is no case of Apply.
func changeBackups(t *api.Topology, change *api.TopologyChange) (*api.Topology, error) {
	const mostBytes = 64 << 10
	next := proto.CloneOf(t)
	switch set, noted := proto.CloneOf(change.GetSetBackups()), change.GetBackedUp(); {
	case noted != nil && !sameSeries(noted, t.Backups):
		return nil, errors.New("backups now go to another place, or under another key")
	case noted != nil:
		next.Backups.LastUnix = noted.LastUnix
	case set.Place == 0:
		next.Backups = nil
	case set.Recipient == "" || set.EveryS == 0 || len(set.SealedAuthority) == 0 || set.SizeVT() > mostBytes:
		return nil, errors.New("scheduled backups need a public key, an interval and a sealed authority, in at most 64 kB")
	case sameSeries(set, t.Backups): // so that setting them up again silences no alert
		set.SinceUnix, set.LastUnix, next.Backups = t.Backups.SinceUnix, t.Backups.LastUnix, set
	default:
		set.LastUnix, next.Backups = 0, set
	}
	if proto.Equal(next, t) {
		return t, nil
	}
	next.Version++
	return next, nil
}

func sameSeries(a, b *api.Backups) bool {
	return b != nil && a.Place == b.Place && a.Recipient == b.Recipient
}
