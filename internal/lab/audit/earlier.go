package audit

import (
	"bytes"

	"fernmoor.example/reweave/api"
)

type earlierReading struct {
	devEUI uint64
	fcnt   uint32
}

func (a *Auditor) sentEarlier(devEUI uint64, fcnt uint32) (payload []byte, sent bool) {
	if a.config.Earlier == nil {
		return nil, false
	}
	return a.config.Earlier(devEUI, fcnt)
}

// judgeEarlier checks a reading that was sent before the history began. It cannot know whether
// that was recovered before too. But a clean one was due then, and so is a duplicate or far too late.
func (a *Auditor) judgeEarlier(r *api.Reading, sent []byte, flag func(Kind, string)) {
	if !bytes.Equal(r.Payload, sent) {
		flag(Wrong, "the meter sent other bytes with that counter, in an earlier run")
	} else if _, again := a.fromEarlier.LoadOrStore(earlierReading{r.DevEui, r.Fcnt}, true); again {
		flag(Duplicate, "it is of an earlier run, and stands at another offset too")
	} else if !r.Recovered {
		flag(Duplicate, "it is a clean reading of an earlier run")
	} else {
		a.deliveredEarlier.Add(1)
	}
}
