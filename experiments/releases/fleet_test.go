package releases

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/station/semtech/semtechtest"
)

const (
	gatewayEUI = 0x00800000a0001234
	meters     = 120
	firstAddr  = 0x26000000
)

// fleet has meters that take its profiles in turn.
type fleet []frame.Profile

func (f fleet) session(meter int) *frame.Session {
	s := &frame.Session{Addr: frame.DevAddr(firstAddr + meter), Profile: f[meter%len(f)], Usual: frame.Header{Port: 1}}
	copy(s.NwkSKey[:], fmt.Sprintf("TEST KEY n %05d", meter))
	copy(s.AppSKey[:], fmt.Sprintf("TEST KEY a %05d", meter))
	return s
}

func payload(meter int, fcnt uint32) string {
	return fmt.Sprintf("reading %10d of the meter %8d", fcnt, meter)
}

func (s *site) register(program string, f fleet) { s.registerFirst(meters, program, f) }

func (s *site) registerFirst(count int, program string, f fleet) {
	list := []byte("dev_eui,dev_addr,nwk_s_key,app_s_key,last_fcnt,profile,fport,confirmed,adr\n")
	for meter := range count {
		m := f.session(meter)
		list = fmt.Appendf(list, "70b3d57ed000%04x,%v,%x,%x,0,%v,1,false,false\n", meter, m.Addr, m.NwkSKey[:], m.AppSKey[:], m.Profile)
	}
	must(0, os.WriteFile(s.path("fleet.csv"), list, 0o600))
	s.do(program, "meters", "import", "fleet.csv")
}

// send has the gateway hear each meter's frames with some counters.
func (s *site) send(f fleet, counters ...uint32) {
	for _, fcnt := range counters {
		for meter := range meters {
			m, reading, crc := f.session(meter), payload(meter, fcnt), 0
			air, profile, err := frame.Default().Encode(nil, m, frame.Uplink{FCnt: fcnt, Header: m.Usual, Payload: []byte(reading)})
			if profile == frame.Plain {
				crc = 1
			}
			s.gateway.Push(semtechtest.Heard(must(air, err), crc, uint32(time.Now().UnixMicro()), 868.1))
			s.sent[reading] = true
		}
	}
}

// load sends a few hundred readings a second while some steps are taken. It returns the next unused counter.
func (s *site) load(f fleet, fcnt uint32, steps func()) uint32 {
	ctx, stop := context.WithCancel(s.Context())
	var sending sync.WaitGroup
	sending.Go(func() {
		for ; ctx.Err() == nil; fcnt++ {
			s.send(f, fcnt)
			time.Sleep(300 * time.Millisecond)
		}
	})
	func() {
		defer sending.Wait()
		defer stop()
		steps()
	}()
	return fcnt
}
