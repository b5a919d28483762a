package provision

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Record is an admin's own note of whom the cluster has barred, and of the ids that it has given out.
// An accepted loss may take the metadata group back to before such changes, and then no node knows of them.
type Record struct {
	Path, Cluster string
}

// RecordOf returns the one beside an admin's credential.
func RecordOf(path string, credential *pki.Credential) Record {
	return Record{path + ".changes", credential.Cluster()}
}

const recordVersion = 1

// ErrUnreadable marks a record that exists and cannot be used. It is never overwritten.
var ErrUnreadable = errors.New("cannot read")

// pathFor gives each restore a file of its own, so that a rehearsal's changes do not replace the live cluster's.
func (r Record) pathFor(top *api.Topology) string {
	if restore := topology.RestoreOf(top); restore != 0 {
		return fmt.Sprint(r.Path, ".", restore)
	}
	return r.Path
}

type recordFile struct {
	Version int               `json:"version"`
	Cluster string            `json:"cluster"`
	Unix    int64             `json:"saved_unix"`
	Nodes   []*api.Node       `json:"nodes"`
	Revoked []*api.Revocation `json:"revoked"`
}

// read returns an empty file unless there is one of this cluster, and of the same restore.
func (r Record) read(top *api.Topology) (file recordFile, err error) {
	path := r.pathFor(top)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	} else if err == nil {
		err = json.Unmarshal(text, &file)
	}
	switch {
	case err != nil:
		return file, fmt.Errorf("%w %s: %w", ErrUnreadable, path, err)
	case file.Version != recordVersion:
		return file, fmt.Errorf("%w %s: it has format version %d, and this release reads %d", ErrUnreadable, path, file.Version, recordVersion)
	case file.Cluster != r.Cluster || pki.RestoreIn(file.Revoked) != topology.RestoreOf(top):
		return recordFile{}, nil
	}
	return file, nil
}

// forgotten returns the revocations that would bar again all that the file bars. A node that answers is spared, since it may be the last survivor.
func (f recordFile) forgotten(status *api.ClusterStatus) (lacking []*api.Revocation) {
	wanted := slices.Clone(f.Revoked)
	for _, was := range f.Nodes {
		now := topology.Find(status.Topology, was.GetId())
		if removed := api.NodeState_NODE_STATE_REMOVED; now == nil || was.State == removed && now.State != removed && !topology.Answers(status, now.Id) {
			wanted = append(wanted, &api.Revocation{Identity: pki.NodeIdentity(was.GetId()).String(), IssuedUpToUnix: f.Unix})
		}
	}
	type subject struct{ serial, identity string }
	upTo := map[subject]int64{}
	for _, r := range status.Topology.Revoked {
		upTo[subject{r.Serial, r.Identity}] = max(upTo[subject{r.Serial, r.Identity}], r.IssuedUpToUnix)
	}
	return slices.DeleteFunc(wanted, func(r *api.Revocation) bool {
		until, known := upTo[subject{r.GetSerial(), r.GetIdentity()}]
		return known && until >= r.GetIssuedUpToUnix()
	})
}

// Repeat makes the revocations that the cluster has forgotten, and returns them.
func (r Record) Repeat(ctx context.Context, admin *client.Client) ([]*api.Revocation, error) {
	status, err := admin.GetStatus(ctx, &api.StatusRequest{})
	if err != nil {
		return nil, err
	}
	file, err := r.read(status.Topology)
	if err != nil || len(file.forgotten(status)) == 0 {
		return nil, err
	}
	if status.Topology, err = LatestTopology(ctx, admin); err != nil { // the node that answered may merely be behind
		return nil, err
	}
	forgotten := file.forgotten(status)
	for _, revocation := range forgotten {
		if _, err := admin.ChangeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_Revoke{Revoke: revocation}}); err != nil {
			return nil, err
		}
	}
	return forgotten, nil
}

// Save notes the topology after a change that this client has made. Repeat must have succeeded before it.
func (r Record) Save(top *api.Topology) error {
	if _, err := r.read(top); err != nil {
		return err
	}
	text, err := json.Marshal(recordFile{recordVersion, r.Cluster, time.Now().Unix(), top.Nodes, top.Revoked})
	if err != nil {
		return err
	}
	return vfs.WriteFile(vfs.System, r.pathFor(top), text)
}
