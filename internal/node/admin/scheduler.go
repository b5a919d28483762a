package admin

import (
	"bufio"
	"context"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/store/envelope"
)

// SchedulerService serves the program that takes scheduled backups. That runs unattended, so its
// credential must be worth nothing to a thief: every key and reading that leaves here is in an envelope.
type SchedulerService struct {
	backuppb.UnimplementedSchedulerServer
	*Node
}

var errOtherSeries = status.Error(codes.FailedPrecondition, "this node does not know of backups to that place, under that key")

// Export implements backuppb.SchedulerServer.
func (s SchedulerService) Export(r *backuppb.ExportRequest, stream backuppb.Scheduler_ExportServer) error {
	if r.Recipient == "" || r.Recipient != s.Layout.Get().Backups.GetRecipient() {
		return errOtherSeries
	}
	return s.export(r, stream, func(w io.Writer, fill func(io.Writer) error) error {
		chunks := bufio.NewWriterSize(w, chunkBytes)
		if err := envelope.Write(chunks, r.Recipient, fill); err != nil {
			return err
		}
		return chunks.Flush()
	})
}

// GetTopology implements backuppb.SchedulerServer.
func (s SchedulerService) GetTopology(context.Context, *api.GetTopologyRequest) (*api.Topology, error) {
	return s.Layout.Get(), nil
}

// GetStatus implements backuppb.SchedulerServer. It names what it gives, since a whole status has readings.
func (s SchedulerService) GetStatus(context.Context, *api.StatusRequest) (*api.NodeStatus, error) {
	roster := &api.NodeStatus{Id: s.ID, UptimeS: s.Process.Now().Seconds(), NowUnixMs: s.Process.Wall().UnixMilli(), Stations: s.Intake.Stations()}
	s.Describe(&api.StatusRequest{Detail: true, WholeRoster: true}, roster)
	return roster, nil
}

// ListDays implements backuppb.SchedulerServer.
func (s SchedulerService) ListDays(ctx context.Context, r *peerpb.ListDaysRequest) (*peerpb.DayList, error) {
	return PeerService{Node: s.Node}.ListDays(ctx, r)
}

// GetDay implements backuppb.SchedulerServer.
func (s SchedulerService) GetDay(ctx context.Context, r *peerpb.DayRequest) (*peerpb.Day, error) {
	return PeerService{Node: s.Node}.GetDay(ctx, r)
}

// AwaitErasures implements backuppb.SchedulerServer.
func (s SchedulerService) AwaitErasures(ctx context.Context, r *backuppb.AwaitErasuresRequest) (*backuppb.WaitingErasures, error) {
	if r.Place == 0 || r.Place != s.Layout.Get().Backups.GetPlace() {
		return nil, errOtherSeries
	}
	return &backuppb.WaitingErasures{Records: s.unrecorded.exchange(ctx, s.Process, r.Recorded)}, nil
}

// NoteBackup implements backuppb.SchedulerServer. The topology has the time, so that the alert needs no scheduler, and outlasts any node.
func (s SchedulerService) NoteBackup(ctx context.Context, r *backuppb.NoteBackupRequest) (*backuppb.NoteBackupResponse, error) {
	noted := &api.Backups{Place: r.Place, Recipient: r.Recipient, LastUnix: s.Process.Wall().Unix() - int64(r.BeganAgoS)}
	_, err := Service{Node: s.Node}.changeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_BackedUp{BackedUp: noted}})
	return &backuppb.NoteBackupResponse{}, err
}
