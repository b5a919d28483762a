package main

import (
	"fmt"
	"os"
	"time"

	"fernmoor.example/reweave/api"
)

// oldKeyFlags say which frames have the AppSKey that a session had before its present one.
type oldKeyFlags struct {
	OldKeyWrong bool       `xor:"old-key" help:"The old AppSKey was a mistake, so all frames that have yet to be delivered get the new one."`
	OldKeyUntil loggedTime `xor:"old-key" placeholder:"TIME" help:"The meter used the old AppSKey until this time."`
	OldKeyBelow *uint32    `xor:"old-key" placeholder:"COUNTER" help:"The meter used the old AppSKey below this counter."`
}

// since returns nil if none is given.
func (f *oldKeyFlags) since() *api.KeyChange {
	switch until := time.Time(f.OldKeyUntil); {
	case f.OldKeyWrong:
		return &api.KeyChange{At: &api.KeyChange_Fcnt{}}
	case f.OldKeyBelow != nil:
		return &api.KeyChange{At: &api.KeyChange_Fcnt{Fcnt: *f.OldKeyBelow}}
	case !until.IsZero():
		return &api.KeyChange{At: &api.KeyChange_UnixMs{UnixMs: max(1, until.UnixMilli())}}
	}
	return nil
}

func (f *oldKeyFlags) checkOldKey() error {
	return refuse(time.Time(f.OldKeyUntil).After(time.Now()), "--old-key-until is in the future: confirm the change once the meter has its new key")
}

func askAboutOldKeys(euis []uint64) {
	if len(euis) == 0 {
		return
	}
	nameMeters(euis, "any frames from before the change of its AppSKey wait, since they may have either key")
	fmt.Fprintln(os.Stderr, "Give such a meter again with --old-key-wrong if it never used the old key, or with --old-key-until and the time at which it got the new one.")
}
