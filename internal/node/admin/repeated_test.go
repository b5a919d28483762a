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

func TestARepeatedErasureSparesWhatIsLater(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	after := func(r *api.Recovery) *api.Topology {
		r.BeganUnix = now.Add(-10 * time.Minute).Unix()
		return &api.Topology{Recoveries: []*api.Recovery{r}}
	}
	restore := func(open bool) *api.Recovery {
		return &api.Recovery{Recalls: true, BackupUnix: now.Add(-time.Hour).Unix(), Finished: open}
	}
	const lost = 20 * time.Minute
	for name, test := range map[string]struct {
		top           *api.Topology
		ago           time.Duration
		want          codes.Code
		spares, dated bool
	}{
		"with no loss":              {&api.Topology{}, lost, codes.InvalidArgument, false, true},
		"while shut":                {after(restore(false)), lost, codes.OK, true, true},
		"now, while shut":           {after(restore(false)), 0, codes.OK, false, true},
		"once open":                 {after(restore(true)), lost, codes.OK, true, true},
		"before the backup":         {after(restore(true)), 2 * time.Hour, codes.InvalidArgument, false, true},
		"after an accepted loss":    {after(&api.Recovery{}), lost, codes.OK, true, true},
		"since that loss":           {after(&api.Recovery{}), 5 * time.Minute, codes.InvalidArgument, false, true},
		"now, by a clock that lags": {after(restore(true)), 20 * time.Second, codes.OK, false, false},
	} {
		r := &api.RemoveMetersRequest{AtUnixMs: now.Add(-test.ago).UnixMilli()}
		if spares, err := settleErasure(r, test.top, now); status.Code(err) != test.want || spares != test.spares || r.AtUnixMs != 0 != test.dated {
			t.Errorf("%s: it gave %v and %v, and left %v", name, spares, err, r)
		}
	}
}
