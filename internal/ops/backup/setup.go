package backup

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/backup/place"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/envelope"
)

// UsualInterval is how often backups are taken by default. What stations remember must reach back to the start of the last good one,
// and the smallest busy gateway remembers nine minutes. That leaves three for taking a backup, and one for the clocks.
const UsualInterval = 5 * time.Minute

// SetUp schedules a cluster's backups. The shelf gets the sealed authority first, since no backup could be restored without that.
// Its label changes last, so that the backups go on as they were if the cluster refuses.
// The authority must have chosen the key.
func SetUp(ctx context.Context, top *api.Topology, shelf Shelf, authority *pki.Authority, recipient string, every time.Duration) error {
	plan, err := withAuthority(&api.Backups{Recipient: recipient, EveryS: uint32(every.Seconds()), SinceUnix: time.Now().Unix()}, authority)
	if err != nil {
		return err
	}
	l, err := shelf.claim(ctx, authority.Cluster())
	if err != nil {
		return err
	}
	plan.Place, l.Restore, l.Key = l.Place, topology.RestoreOf(top), pki.Fingerprint(recipient)
	if err := place.Write(ctx, shelf, authorityName, plan.SealedAuthority); err != nil {
		return err
	}
	if err := setPlan(ctx, top, authority, plan); err != nil {
		return err
	}
	return shelf.writeJSON(ctx, labelName, l)
}

// Stop ends the schedule. The backups stay.
func Stop(ctx context.Context, admin *client.Client) error {
	_, err := admin.ChangeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_SetBackups{SetBackups: &api.Backups{}}})
	return err
}

// FollowRotation seals an authority anew, if backups are scheduled. The scheduler then puts it beside them.
func FollowRotation(ctx context.Context, top *api.Topology, authority *pki.Authority) error {
	if top.Backups == nil {
		return nil
	}
	plan, err := withAuthority(top.Backups, authority)
	if err != nil {
		return err
	}
	return setPlan(ctx, top, authority, plan)
}

// ErrForeignKey refuses to seal an authority to a key that somebody else may hold.
var ErrForeignKey = errors.New("the backups' key was not set up with this copy of the authority: use the copy that set it up, " +
	"or give 'reweave backups setup' a key of your own, with --new-key or --recipient")

func withAuthority(plan *api.Backups, authority *pki.Authority) (*api.Backups, error) {
	if !authority.Chose(plan.Recipient) {
		return nil, ErrForeignKey
	}
	text, err := authority.MarshalText()
	if err != nil {
		return nil, err
	}
	plan = proto.CloneOf(plan)
	plan.AuthorityStep = authority.Step()
	plan.SealedAuthority, err = envelope.Seal(text, plan.Recipient)
	return plan, err
}

func setPlan(ctx context.Context, top *api.Topology, authority *pki.Authority, plan *api.Backups) error {
	conns, err := connectAsNode(authority, top)
	defer conns.close()
	if err != nil {
		return err
	}
	return conns.askAny(ctx, func(ctx context.Context, conn *grpc.ClientConn) error {
		_, err := backuppb.NewBackupClient(conn).Schedule(ctx, plan)
		return err
	})
}

// CredentialIn returns the path of the scheduler's credential, among a cluster's files.
func CredentialIn(dir provision.Dir) string { return filepath.Join(string(dir), "backup.pem") }

var schedulerIdentity = pki.Identity{Role: pki.Backup, Name: "scheduler"}

// IssueCredential writes one for the scheduler.
func IssueCredential(authority *pki.Authority, top *api.Topology, path string) error {
	issuer := provision.Issuer{Authority: authority, Servers: topology.Addresses(top), ValidFor: pki.DefaultValidity}
	return issuer.Issue(schedulerIdentity, path)
}
