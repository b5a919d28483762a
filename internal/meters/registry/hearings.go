package registry

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// PassHearings tells their meters' current sessions when some others were heard, so that a
// meter owes nothing for the time in which any of its sessions delivered. It needs NowMs.
func (g Registry) PassHearings(ctx context.Context, heard []*commandpb.SessionRef) error {
	rolls, err := g.listings(ctx, euisOf(heard))
	if err != nil {
		return err
	}
	return g.passHearings(ctx, rolls, heard)
}

// flushHearings is for all sessions of some meters, which are about to end and so to count what they owe.
func (g Registry) flushHearings(ctx context.Context, rolls []*commandpb.SessionRef) error {
	results, err := g.inSessionShards(ctx, rolls, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Describe{Describe: refs}}
	})
	var heard []*commandpb.SessionRef
	for _, result := range results {
		heard = append(heard, result.GetHeard()...)
	}
	if err != nil || len(heard) == 0 {
		return err
	}
	return g.passHearings(ctx, rolls, heard)
}

func (g Registry) passHearings(ctx context.Context, rolls, heard []*commandpb.SessionRef) error {
	rows, err := g.described(ctx, rolls)
	if err != nil {
		return err
	}
	holders := map[uint64]*api.SessionInfo{}         // of the beats. A later session may be listed and not yet stored.
	replaced := map[uint64][]*commandpb.SessionRef{} // which may have counted a silence that a backlog fills
	for _, ref := range rolls {
		if s := rows[nameOf(ref)]; !ref.Pending && isLive(s) && s.Silence != nil {
			holders[ref.DevEui] = s
		} else if s.GetState() == api.SessionState_SESSION_STATE_SUPERSEDED {
			replaced[ref.DevEui] = append(replaced[ref.DevEui], ref)
		}
	}
	var news []*commandpb.SessionRef
	for _, ref := range heard {
		for _, other := range replaced[ref.DevEui] {
			if nameOf(other) != nameOf(ref) && slices.ContainsFunc(ref.Hearings, func(h *commandpb.Hearing) bool { return !h.OnlyNews }) {
				to := refToSession(ref.DevEui, rows[nameOf(other)])
				to.Hearings, news = ref.Hearings, append(news, to)
			}
		}
		if holder, own := holders[ref.DevEui], rows[nameOf(ref)]; holder != nil {
			to := refToSession(ref.DevEui, holder)
			to.Hearings, news = ref.Hearings, append(news, to)
			if ref.Told = holder != own; ref.Told && holder.Silence.Heritable && isLive(own) && own.Silence != nil {
				early := refToSession(ref.DevEui, own)
				early.EarlySilence, _ = earlyPart(holder.Silence, own)
				news = append(news, early)
			}
		}
	}
	if _, err = g.inSessionShards(ctx, news, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Hear{Hear: refs}, UnixMs: g.NowMs}
	}); err != nil {
		return err
	}
	_, err = g.inSessionShards(ctx, heard, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_HearingsPassed{HearingsPassed: refs}, UnixMs: g.NowMs}
	})
	return err
}
