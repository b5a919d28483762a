package metersync_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/metersync"
)

// altered is direct, with some answers changed.
type altered struct {
	*direct
	list   func(offset int) ([]metersync.Device, error)
	device func(id string, found *meterlist.Device)
	put    func([]*api.Meter) (*api.PutMetersResponse, error)
}

func (a altered) List(ctx context.Context, application string, offset int) ([]metersync.Device, error) {
	if a.list != nil {
		return a.list(offset)
	}
	return a.direct.List(ctx, application, offset)
}

func (a altered) Get(ctx context.Context, d metersync.Device) (meterlist.Device, error) {
	found, err := a.direct.Get(ctx, d)
	if a.device != nil {
		a.device(d.ID, &found)
	}
	return found, err
}

func (a altered) PutMeters(ctx context.Context, meters ...*api.Meter) (*api.PutMetersResponse, error) {
	if a.put != nil {
		if response, err := a.put(meters); response != nil || err != nil {
			return response, err
		}
	}
	return a.direct.PutMeters(ctx, meters...)
}

func (a altered) once(t *testing.T) error {
	ctx, cancel := context.WithTimeout(t.Context(), await.Patience)
	defer cancel()
	s := a.syncer(t.TempDir(), "a")
	s.Server, s.Registry = a, a
	err := s.Once(ctx)
	if ctx.Err() != nil {
		t.Fatal("the round never ended")
	}
	return err
}

func TestDeletingDevicesHidesNoOtherFromARound(t *testing.T) {
	const size, page = 3000, 1000
	for _, deleted := range []int{1, 5, 700, page} {
		var devices []metersync.Device
		for number := range size {
			devices = append(devices, metersync.Device{Application: "a", ID: strconv.Itoa(number)})
		}
		a, puts := altered{direct: newDirect(size)}, 0
		a.each = func(*api.Meter) { puts++ }
		a.list = func(offset int) ([]metersync.Device, error) { // in pages that cannot overlap
			if offset >= page && len(devices) == size {
				devices = slices.Delete(devices, page-deleted, page)
			}
			return slices.Clone(devices[min(offset, len(devices)):min(offset-offset%page+page, len(devices))]), nil
		}
		if err := a.once(t); err != nil || puts != size {
			t.Errorf("with %d deleted, %d of %d were put: %v", deleted, puts, size, err)
		}
	}
}

func TestADeviceThatTheClusterRefusesStopsNoOther(t *testing.T) {
	for _, code := range []codes.Code{codes.FailedPrecondition, codes.ResourceExhausted, codes.InvalidArgument} {
		a := altered{direct: newDirect(40), put: func(meters []*api.Meter) (*api.PutMetersResponse, error) {
			if slices.ContainsFunc(meters, func(m *api.Meter) bool { return m.DevEui == meter{number: 7}.eui() }) {
				return nil, status.Error(code, "too many lengths")
			}
			return nil, nil
		}}
		if err := a.once(t); err == nil || len(a.addrs) != 19 || a.has(7, 1) {
			t.Errorf("%v: %d were stored: %v", code, len(a.addrs), err)
		}
	}
}

func TestTwoDevicesWithOneEUIAreAFault(t *testing.T) {
	a := altered{direct: newDirect(20), device: func(id string, found *meterlist.Device) {
		if id == "5" {
			found.EUI = strconv.FormatUint(meter{number: 2}.eui(), 16)
		}
	}}
	if err := a.once(t); err == nil || len(a.addrs) != 8 {
		t.Errorf("on one page, %d were stored: %v", len(a.addrs), err)
	}
	a = altered{direct: newDirect(20), put: func(meters []*api.Meter) (*api.PutMetersResponse, error) {
		return &api.PutMetersResponse{Superseded: 1, SupersededDevEuis: []uint64{meters[0].DevEui}}, nil
	}}
	if a.once(t) == nil {
		t.Error("a session that another has displaced was no fault")
	}
}

func TestSyncIsNotReadyWhileTheServerRefusesIt(t *testing.T) {
	d := newDirect(20)
	var refuses atomic.Bool
	d.answered = func(device metersync.Device) error {
		if refuses.Load() && device.Application == "a" {
			return metersync.ErrRefused
		}
		return nil
	}
	s := d.run(t)
	await.Until(t, "the first round", func() bool { return d.has(19, 1) && s.Problem() == nil })

	refuses.Store(true)
	d.events <- metersync.Device{Application: "a", ID: "3"}
	await.Until(t, "a problem", func() bool { return errors.Is(s.Problem(), metersync.ErrRefused) })
	d.change(15, func(m *meter) { m.current = 2 })
	d.events <- metersync.Device{Application: "b", ID: "15"}
	await.Until(t, "the other application's join", func() bool { return d.has(15, 2) })
	if s.Problem() == nil {
		t.Error("an answer about another application ended the problem")
	}

	refuses.Store(false)
	d.events <- metersync.Device{Application: "a", ID: "3"}
	await.Until(t, "the problem's end", func() bool { return s.Problem() == nil })
}

func TestOnlyCleartextToAnotherMachineExposesKeys(t *testing.T) {
	for address, want := range map[string]bool{
		"http://lns.example": true, "HTTP://192.0.2.1:8080": true, "http://localhost.example": true,
		"https://lns.example": false, "http://localhost:8080": false, "http://127.0.0.1:1885": false, "http://[::1]": false, "": false,
	} {
		if metersync.ExposesKeys(address) != want {
			t.Errorf("%q: want %t", address, want)
		}
	}
}

func TestAnAnswerFromBeforeAnErasureDoesNotUndoIt(t *testing.T) {
	var erased atomic.Bool
	deleted, kept := meter{number: 3}.eui(), meter{number: 4}.eui()
	a := altered{direct: newDirect(20), device: func(id string, found *meterlist.Device) {
		if id == "3" && erased.Load() {
			*found = meterlist.Device{}
		}
	}}
	a.put = func(meters []*api.Meter) (*api.PutMetersResponse, error) {
		erased.Store(true)
		response := new(api.PutMetersResponse)
		for _, m := range meters {
			if m.UnlessRemoved && (m.DevEui == deleted || m.DevEui == kept) {
				response.RemovedDevEuis = append(response.RemovedDevEuis, m.DevEui)
			} else {
				a.each(m)
			}
		}
		return response, nil
	}
	if err := a.once(t); err != nil || a.has(3, 1) || !a.has(4, 1) {
		t.Errorf("the deleted device is stored: %t, and the one that the server still has: %t (%v)", a.has(3, 1), a.has(4, 1), err)
	}
}

func TestASecondAnswerDoesNotUndoALaterErasure(t *testing.T) {
	var erasures atomic.Uint64 // one before each of the first two puts
	deleted := meter{number: 3}.eui()
	a := altered{direct: newDirect(20), device: func(id string, found *meterlist.Device) {
		if id == "3" && erasures.Load() > 1 {
			*found = meterlist.Device{}
		}
	}}
	a.put = func(meters []*api.Meter) (*api.PutMetersResponse, error) {
		for _, m := range meters {
			if m.DevEui != deleted {
				continue
			}
			if erasures.Load() == 1 && m.GetUnlessErasedAfter() != 1 {
				t.Errorf("the second answer has the stamp %d", m.GetUnlessErasedAfter())
			}
			if stamp := erasures.Add(1); m.UnlessRemoved || m.UnlessErasedAfter != nil {
				return &api.PutMetersResponse{RemovedDevEuis: []uint64{deleted}, LastErasures: map[uint64]uint64{deleted: stamp}}, nil
			}
		}
		return nil, nil
	}
	if err := a.once(t); err != nil || a.has(3, 1) || erasures.Load() != 2 {
		t.Errorf("after %d erasures, the deleted device is stored: %t (%v)", erasures.Load(), a.has(3, 1), err)
	}
}

func TestAnOutageThatLooksLikeDevicesFaultsSkipsNone(t *testing.T) {
	var lists atomic.Int32
	down := func() bool { return lists.Load() >= 2 && lists.Load() < 30 } // from the round's first page on
	a := altered{direct: newDirect(20)}
	a.list = func(offset int) ([]metersync.Device, error) {
		if lists.Add(1) > 2 && down() {
			return nil, errors.New("no database")
		}
		return a.direct.List(t.Context(), "a", offset)
	}
	a.answered = func(metersync.Device) error {
		if down() {
			return errors.New("no database")
		}
		return nil
	}
	if err := a.once(t); err != nil || len(a.addrs) != 10 {
		t.Errorf("%d were stored: %v", len(a.addrs), err)
	}
}

func TestASingleRoundEndsIfItsCredentialIsRevoked(t *testing.T) {
	a := altered{direct: newDirect(20), put: func([]*api.Meter) (*api.PutMetersResponse, error) {
		return nil, status.Error(codes.Unauthenticated, "revoked")
	}}
	if err := a.once(t); status.Code(err) != codes.Unauthenticated {
		t.Errorf("got %v", err)
	}
}

func TestASingleRoundWaitsForTheClusterUntilItsCredentialExpires(t *testing.T) {
	tries := 0
	a := altered{direct: newDirect(20), put: func([]*api.Meter) (*api.PutMetersResponse, error) {
		if tries++; tries > 2 {
			return new(api.PutMetersResponse), nil
		}
		return nil, status.Error(codes.Unavailable, "no node could serve the call")
	}}
	s := a.syncer(t.TempDir(), "a")
	s.Registry, s.Expired = a, func() bool { return tries == 2 }
	if err := s.Once(t.Context()); status.Code(err) != codes.Unavailable || tries != 2 {
		t.Errorf("got %v after %d tries", err, tries)
	}
}
