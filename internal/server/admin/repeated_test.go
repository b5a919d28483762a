package admin

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

func TestARemovalHasATimeOnlyAfterARestore(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	restored := func(open bool) *api.Topology {
		return &api.Topology{Recoveries: []*api.Recovery{{Recalls: true, BackupUnix: now.Add(-time.Hour).Unix(), Finished: open}}}
	}
	ago := func(d time.Duration) *api.RemoveMetersRequest {
		return &api.RemoveMetersRequest{AtUnixMs: now.Add(-d).UnixMilli()}
	}
	for name, test := range map[string]struct {
		top     *api.Topology
		request *api.RemoveMetersRequest
		want    codes.Code
	}{
		"none, with no restore":  {&api.Topology{}, &api.RemoveMetersRequest{}, codes.OK},
		"one, with no restore":   {&api.Topology{}, ago(time.Minute), codes.InvalidArgument},
		"none, while shut":       {restored(false), &api.RemoveMetersRequest{}, codes.FailedPrecondition},
		"a disabling while shut": {restored(false), &api.RemoveMetersRequest{KeepSettings: true}, codes.OK},
		"none, once open":        {restored(true), &api.RemoveMetersRequest{}, codes.OK},
		"one, once open":         {restored(true), ago(time.Minute), codes.OK},
		"before the backup":      {restored(false), ago(2 * time.Hour), codes.InvalidArgument},
		"a little ahead":         {restored(false), ago(-time.Second), codes.OK},
		"in another zone":        {restored(false), ago(-time.Hour), codes.InvalidArgument},
	} {
		if err := settleTime(test.request, test.top, now); status.Code(err) != test.want || err == nil && test.request.AtUnixMs > now.UnixMilli() {
			t.Errorf("%s: it gave %v, and left %v", name, err, test.request)
		}
	}
}
