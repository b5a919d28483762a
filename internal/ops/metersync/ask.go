package metersync

import (
	"context"
	"errors"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/meterlist"
)

// answer is what the server says of a device.
type answer struct {
	errand    *errand
	device    Device
	eui       uint64 // 0 if the server gave none
	outcome   outcome
	sessions  []*api.Meter // to be put
	err       error        // for the log
	disabled  bool
	unused    []*api.Meter // a disabled device's sessions
	addresses [2]string    // of its current and pending sessions, as the server gave them
	saved     bool         // by an earlier run
}

// call repeats a call to the server while it is limited, or its errors may pass.
func (s *Syncer) call(ctx context.Context, by cause, q question, mayPass func(err error, failures int) bool, call func() error) error {
	return s.insist(ctx, serverPart, mayPass, func() error {
		for refusals := 0; ; refusals++ {
			if by == byRound {
				s.pace.wait(ctx)
			}
			err := call()
			s.noteAnswer(q, err)
			limit, limited := errors.AsType[Limited](err)
			if !limited || ctx.Err() != nil {
				if by == byRound {
					s.pace.answered()
				}
				return err
			}
			s.noteLimit()
			s.pace.limited(by, limit.RetryAfter)
			if by != byRound {
				sleep(ctx, max(limit.RetryAfter, backOff(refusals)))
			}
		}
	})
}

// mayBeOneDevices reports whether an error may be the fault of one device, which must not stop the rest.
func mayBeOneDevices(err error) bool {
	return err != nil && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrRefused) && !errors.Is(err, ErrElsewhere)
}

// get gives up on a device only if it fails while the server works. One whose database is down gives the same error for all.
func (s *Syncer) get(ctx context.Context, l *lookup, device Device) (found meterlist.Device, err error) {
	try := func() error {
		othersAnswered := 0 // times in a row, between its failures
		return s.call(ctx, l.by, question{application: device.Application}, func(err error, failures int) bool {
			switch {
			case !errors.Is(err, ErrUnavailable):
				return mayBeOneDevices(err) && failures < 1
			case othersAnswered == aloneAfter:
				return false
			case s.witnesses.answer(ctx, s.Server):
				if othersAnswered++; othersAnswered > 1 { // the first may have been the end of an outage
					l.makeWay()
				}
			default:
				othersAnswered = 0
			}
			return true
		}, func() (err error) {
			defer time.AfterFunc(slowAfter, l.makeWay).Stop()
			if found, err = s.Server.Get(ctx, device); err == nil {
				s.witnesses.note(device, found)
			}
			return err
		})
	}
	if err = try(); mayBeOneDevices(err) {
		if _, err = s.list(ctx, position{device.Application, 0}); err == nil { // which waits out an outage
			err = try()
		}
	}
	return found, err
}

func (s *Syncer) askAbout(ctx context.Context, l *lookup, device Device) answer {
	found, err := s.get(ctx, l, device)
	eui, euiErr := frame.ParseEUI64(found.EUI)
	a := answer{errand: l.errand, device: device, eui: uint64(eui), err: err, disabled: found.Disabled && euiErr == nil}
	a.addresses = [2]string{found.Current.Addr, found.Pending.Addr}
	switch {
	case errors.Is(err, ErrElsewhere):
		a.outcome = elsewhere
	case err != nil:
		a.outcome = failed
	case a.disabled:
		a.outcome = disabled
		a.unused, _ = found.Sessions(s.Defaults) // what is wrong with it is told when it is enabled
		for _, m := range a.unused {
			m.DisabledByUnixMs, m.StoreIfUnknown = found.EditedUnixMs, l.disabled.vouches(m)
		}
	case found.Current == (meterlist.Session{}) && found.Pending == (meterlist.Session{}):
		a.outcome = noSession
	default:
		a.sessions, a.err = found.Sessions(s.Defaults)
		if a.err == nil && found.RestartsCounter {
			a.err = meterlist.RestartsCounter
		}
		if _, is := errors.AsType[meterlist.Unsupported](a.err); is {
			a.outcome = unsupported
		} else if a.err != nil {
			a.outcome = bad
		}
	}
	for _, m := range a.sessions {
		a.eui, m.KeysChangeTogether, m.InUse, m.UnlessRemoved = m.DevEui, l.by != byOperator, true, l.returning == nil
		if l.returning != nil {
			m.UnlessErasedAfter = new(l.returning.lastErasures[m.DevEui])
		}
	}
	return a
}
