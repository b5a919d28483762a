package hosted

import (
	"bufio"
	"bytes"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestABackupHasTheArchives(t *testing.T) {
	t.Parallel()
	top, cfg := loneCluster(t)
	cfg.Layout, cfg.Sweeping = must(bootstrap(cfg, top, true)), leader.Sweeping{After: time.Millisecond, Sweep: time.Millisecond, ArchiveAt: 1}
	lost := startLone(t, cfg)
	meter := &api.Meter{DevEui: 1, DevAddr: 2, NwkSKey: make([]byte, 16), AppSKey: make([]byte, 16), Profile: api.Profile_PROFILE_LEAN, NextFcnt: 70, Handover: true}
	put := &commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{meter}}}}
	refs := &commandpb.SessionRefs{Refs: []*commandpb.SessionRef{record.RefOf(meter)}}
	lost.run(put)
	lost.run(&commandpb.Command{Op: &commandpb.Command_End{End: refs}})
	disabled := &api.Meter{DevEui: 3, DevAddr: 4, NwkSKey: meter.NwkSKey, AppSKey: meter.AppSKey, Profile: meter.Profile}
	coldRefs := &commandpb.SessionRefs{Refs: []*commandpb.SessionRef{record.RefOf(disabled)}, KeepSettings: true}
	lost.run(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{disabled}}}})
	lost.run(&commandpb.Command{Op: &commandpb.Command_End{End: coldRefs}})
	lost.pulseUntil("a spill", func() bool {
		lost.shard.tick()
		return lost.shard.tombstones.Batches() == 1 && lost.shard.cold.Batches() == 1
	})
	var backup bytes.Buffer
	must(lost.shard.Export(t.Context(), bufio.NewWriter(&backup), func() {}))

	top, cfg = loneCluster(t)
	restorer := must(NewRestorer(cfg, top))
	restored := must(restorer.Receive(0, &backup))
	restored.State().Reopen()
	lost.check(restored.Save(t.Context(), 1, 1))
	restored.Close()
	lost.check(restorer.Close())
	cfg.Layout = restorer.env.Layout
	l := startLone(t, cfg)
	if len(l.run(&commandpb.Command{Op: &commandpb.Command_Wake{Wake: coldRefs}}).Refs) != 1 {
		t.Error("the cold session has lost its keys")
	}
	meter.NextFcnt = 0
	l.run(put)
	if got := l.run(&commandpb.Command{Op: &commandpb.Command_Describe{Describe: refs}}).Sessions; len(got) != 1 || got[0].NextFcnt != 70 {
		t.Errorf("the session came back as %v", got)
	}
}
