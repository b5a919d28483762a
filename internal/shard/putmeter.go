package shard

import (
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
)

// putMeter is all that a put says of one meter, as far as the shard's level heeds it. The command has that in arrays beside the meters.
type putMeter struct {
	*api.Meter
	past
	as       commandpb.Put_As
	keep     sessions.Keeps
	replaces bool         // its meter has another session
	resumed  bool         // and one of those has had a reading since its erasure
	mended   bool         // it has been replaced, and stays so
	silence  *api.Silence // which it inherits, or nil
	// recovering says that the cluster has lost some of its history, and is still shut.
	recovering bool
	// arrears may be nil, though it awaits some.
	arrears       *api.Arrears
	awaitsArrears bool
}

// besideMeter returns the zero value if the array ends early.
func besideMeter[T any](values []T, i int) (value T) {
	if i < len(values) {
		value = values[i]
	}
	return value
}

func meterOf(l *lifecycle, put *commandpb.Put, i int, archived *sessions.Tombstones) putMeter {
	p := putMeter{Meter: put.Meters[i], past: l.pastOf(put.Meters[i], archived), as: put.As, recovering: put.Recovering, replaces: besideMeter(put.Replaces, i), resumed: besideMeter(put.Resumed, i)}
	if p.live {
		p.keep = sessions.Keeps{
			Header: besideMeter(put.KeepSettings, i), Type: besideMeter(put.KeepType, i), Length: besideMeter(put.KeepLength, i), Interval: !besideMeter(put.SetInterval, i),
		}
	}
	if p.live && p.KeepAppSKey && !l.sessions.At(p.row).Suspended() {
		p.Meter = proto.CloneOf(p.Meter)
		p.AppSKey = new(l.sessions.At(p.row).AppSKey())[:]
	}
	p.mended = besideMeter(put.Mends, i) && p.live && (l.sessions.At(p.row).Is(record.Superseded) || l.restarted[p.row])
	if silence := besideMeter(put.Silences, i); silence.GetHeritable() {
		p.silence = silence
	}
	arrears := besideMeter(put.Arrears, i)
	if arrears.GetIntervalS() > 0 {
		p.arrears = arrears
	}
	p.awaitsArrears = p.arrears != nil || arrears.GetMayFollow()
	return p
}

// admission is what becomes of a meter that is put.
type admission uint8

const (
	admitted admission = iota
	// refused is for a twin, or a full address. A live twin is leftAsItIs.
	refused
	leftAsItIs
	// outdated means that it ended long ago, and would replace a later session.
	outdated
)

// admission changes nothing.
func (p *putMeter) admission(l *lifecycle, oneIn int) admission {
	switch twin := len(p.liveOthers) > 0 && !p.InUse; {
	case p.as != commandpb.Put_AS_USUAL && p.wasSeen(l):
		return outdated
	case twin && p.live, (p.as == commandpb.Put_AS_DORMANT || p.as == commandpb.Put_AS_DISABLED) && p.live:
		return leftAsItIs
	case twin, l.isCrowdedOut(&p.past, oneIn):
		return refused
	case p.replaces && (p.recent.IsOf(p.Session) || p.archived.IsOf(p.Session) && !p.stored):
		return outdated
	}
	return admitted
}

// wasSeen reports whether a session that is not live has had its keys here, or shares them with another. A restore's rows have had none.
func (p *putMeter) wasSeen(l *lifecycle) bool {
	return !p.live && (p.stored && sessions.NeedsListing(l.sessions.At(p.row)) || p.hasOtherTrace())
}
