package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/sessions"
)

func checkKeys(m *api.Meter) error {
	if len(m.NwkSKey) != len(frame.Key{}) || len(m.AppSKey) != len(frame.Key{}) {
		return errors.New("each key must have 16 bytes")
	}
	return nil
}

func checkMeter(m *api.Meter) error { return cmp.Or(checkKeys(m), checkSettings(m)) }

func checkEach(meters []*api.Meter, check func(*api.Meter) error) error {
	for _, m := range meters {
		if err := check(m); err != nil {
			return invalid(m, err)
		}
	}
	return nil
}

func checkSettings(m *api.Meter) error {
	switch {
	case m.Profile < api.Profile_PROFILE_UNSPECIFIED || m.Profile > api.Profile_PROFILE_CONFORMANT:
		return errors.New("unknown profile")
	case m.FrameVersion > frame.Version:
		return errors.New("frame_version must be 1, 2 or 3")
	case m.Fport > math.MaxUint8:
		return errors.New("fport is over 255")
	case !utf8.ValidString(m.GetType()): // consumers' libraries and databases would refuse every message with it
		return errors.New("a type must be UTF-8")
	case len(m.GetType()) > sessions.MaxTypeBytes || strings.ContainsFunc(m.GetType(), unicode.IsControl):
		return fmt.Errorf("a type is one line of at most %d bytes", sessions.MaxTypeBytes)
	case m.ReadingBytes > frame.MaxReadingLen:
		return errLength
	case m.GetIntervalS() > api.MaxIntervalS:
		return errors.New("an interval is at most 100 days")
	}
	return checkOtherFormats(m)
}

var errLength = fmt.Errorf("reading_bytes must be 1 to %d", frame.MaxReadingLen)

func checkOtherFormats(m *api.Meter) error {
	if len(m.OtherFormats) > sessions.MaxOtherFormats {
		return fmt.Errorf("a meter has at most %d other formats", sessions.MaxOtherFormats)
	}
	if len(m.OtherFormats) > 0 && m.Profile == api.Profile_PROFILE_UNSPECIFIED {
		return errors.New("other formats need a profile")
	}
	lengths := []uint32{m.ReadingBytes}
	for _, f := range m.OtherFormats {
		switch {
		case f.GetReadingBytes() < 1 || f.ReadingBytes > frame.MaxReadingLen:
			return fmt.Errorf("in another format, %w", errLength)
		case f.Fport > math.MaxUint8:
			return errors.New("in another format, fport is over 255")
		case slices.Contains(lengths, f.ReadingBytes):
			return fmt.Errorf("two of its formats have %d bytes, and a frame shows its format only by its length", f.ReadingBytes)
		}
		lengths = append(lengths, f.ReadingBytes)
	}
	return nil
}

// CheckTagsShow keeps a payload's length and port enough to tell whether it has a conformant meter's tag.
func CheckTagsShow(m *api.Meter, defaultLength uint32) error {
	if m.Profile != api.Profile_PROFILE_CONFORMANT || len(m.OtherFormats) == 0 {
		return nil
	}
	formats := append([]*api.UplinkFormat{{ReadingBytes: cmp.Or(m.ReadingBytes, defaultLength), Fport: m.Fport}}, m.OtherFormats...)
	for _, f := range formats {
		if slices.ContainsFunc(formats, func(o *api.UplinkFormat) bool {
			return o.GetFport() == f.GetFport() && o.GetReadingBytes() == f.GetReadingBytes()+frame.PayloadTagLen
		}) {
			return errors.New("two of its formats have one port and differ by 8 bytes, so one with its tag would look like the other without")
		}
	}
	return nil
}

// completed is a meter with all its settings, and which of them the caller left out.
type completed struct {
	*api.Meter
	noProfile, noType, noLength, noInterval bool
	replaces                                bool         // its meter has another session
	resumed                                 bool         // and has had a reading since it was erased
	mends                                   bool         // it has been replaced, and stays so
	silence                                 *api.Silence // that it inherits
	arrears                                 *api.Arrears
	trouble                                 *api.MeterTrouble
	trace                                   []byte
}

// complete gives m the settings that it lacks, from its earlier session if it had one.
func complete(m *api.Meter, was *api.SessionInfo) completed {
	c := completed{Meter: m, noProfile: m.Profile == api.Profile_PROFILE_UNSPECIFIED, noType: m.Type == nil, noLength: m.ReadingBytes == 0, noInterval: m.IntervalS == nil}
	switch {
	case c.noProfile && was == nil:
		m.Profile = api.Profile_PROFILE_PLAIN
	case c.noProfile:
		m.Profile, m.Fport, m.Confirmed, m.Adr, m.OtherFormats = was.Profile, was.Fport, was.Confirmed, was.Adr, was.OtherFormats
	}
	if c.noType && was.GetType() != "" {
		m.Type = &was.Type
	}
	if c.noInterval && was.GetIntervalS() > 0 {
		m.IntervalS = &was.IntervalS
	}
	if c.noLength {
		m.ReadingBytes = was.GetReadingBytes()
	}
	m.FrameVersion = cmp.Or(m.FrameVersion, was.GetFrameVersion())
	return c
}

func settingsOf(m *api.Meter) *api.SessionInfo {
	return &api.SessionInfo{
		Profile: m.Profile, Fport: m.Fport, Confirmed: m.Confirmed, Adr: m.Adr,
		Type: m.GetType(), ReadingBytes: m.ReadingBytes, OtherFormats: m.OtherFormats, IntervalS: m.GetIntervalS(), FrameVersion: m.FrameVersion,
	}
}

// changeFrom says which of a completed meter's settings differ from a session's. It returns nil if none does.
func changeFrom(was *api.SessionInfo, m *api.Meter) *commandpb.SettingsChange {
	sameFormat := func(a, b *api.UplinkFormat) bool { return proto.Equal(a, b) }
	c := &commandpb.SettingsChange{
		Header: m.Profile != was.Profile || m.Fport != was.Fport || m.Confirmed != was.Confirmed || m.Adr != was.Adr || !slices.EqualFunc(m.OtherFormats, was.OtherFormats, sameFormat),
		Type:   m.GetType() != was.Type, Length: m.ReadingBytes != was.ReadingBytes, Interval: m.GetIntervalS() != was.IntervalS,
	}
	if !c.Header && !c.Type && !c.Length && !c.Interval {
		return nil
	}
	c.Settings = &api.Meter{
		Profile: m.Profile, Fport: m.Fport, Confirmed: m.Confirmed, Adr: m.Adr, Type: m.Type, ReadingBytes: m.ReadingBytes, OtherFormats: m.OtherFormats, IntervalS: m.IntervalS,
	}
	return c
}

// changeToFollow is changeFrom for a pending session, which follows only the settings that it shared with the current
// one. Its shard also keeps the formats that its frames have proved.
func changeToFollow(pending, was *api.SessionInfo, m *api.Meter) *commandpb.SettingsChange {
	c := changeFrom(was, m)
	if c == nil || pending == nil {
		return nil
	}
	own := changeFrom(pending, complete(&api.Meter{}, was).Meter)
	c.Header, c.Length = c.Header && !own.GetHeader(), c.Length && !own.GetLength()
	c.Type, c.Interval = c.Type && !own.GetType(), c.Interval && !own.GetInterval()
	if !c.Header && !c.Type && !c.Length && !c.Interval {
		return nil
	}
	return c
}

func (g Registry) putCommand(meters []completed) *commandpb.Command {
	put := &commandpb.Put{Recovering: g.Recovery != 0, OneIn: uint32(g.oneIn(meters[0].DevAddr)), Traces: tracesOf(meters)}
	put.Meters = make([]*api.Meter, 0, len(meters))
	for _, m := range meters {
		put.Meters, put.KeepSettings = append(put.Meters, m.Meter), append(put.KeepSettings, m.noProfile)
		put.KeepType, put.KeepLength = append(put.KeepType, m.noType), append(put.KeepLength, m.noLength)
		put.Replaces, put.SetInterval = append(put.Replaces, m.replaces), append(put.SetInterval, !m.noInterval)
		if m.resumed {
			put.Resumed = append(append(put.Resumed, make([]bool, len(put.Meters)-1-len(put.Resumed))...), true)
		}
		if m.mends {
			put.Mends = append(append(put.Mends, make([]bool, len(put.Meters)-1-len(put.Mends))...), true)
		}
		at := len(put.Meters) - 1
		put.Arrears, put.Silences, put.Troubles = placed(put.Arrears, at, m.arrears), placed(put.Silences, at, m.silence), placed(put.Troubles, at, m.trouble)
	}
	return &commandpb.Command{Op: &commandpb.Command_Put{Put: put}}
}

// placed appends a message at some place, after empty ones, unless it is nil.
func placed[M any](list []*M, at int, message *M) []*M {
	if message == nil {
		return list
	}
	for len(list) < at {
		list = append(list, new(M))
	}
	return append(list, message)
}

// checkVersions refuses the frames that some node might not know.
func (g Registry) checkVersions(ctx context.Context, meters []*api.Meter) error {
	for _, setting := range [...]struct {
		name string
		rule levels.Rule
		in   func(*api.Meter) bool
	}{
		{"frame_version 3", levels.EarlyFrames, func(m *api.Meter) bool { return m.FrameVersion >= frame.EarlyVersion }},
		{"the profile conformant", levels.ConformantFrames, func(m *api.Meter) bool { return m.Profile == api.Profile_PROFILE_CONFORMANT }},
	} {
		at := slices.IndexFunc(meters, setting.in)
		if at < 0 {
			continue
		}
		if reached, err := g.has(ctx, setting.rule); err != nil {
			return err
		} else if !reached {
			return status.Errorf(codes.FailedPrecondition, "meter %s: %s needs the upgrade to be final; see `reweave status`", frame.EUI64(meters[at].DevEui), setting.name)
		}
	}
	return nil
}
