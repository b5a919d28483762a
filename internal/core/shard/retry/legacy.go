package retry

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/entry"
)

// This file has what a leader must do until the upgrade is final.

// legacyProlong is for an address at which frames may still wait after a Round. At the second
// level its counters would otherwise close to them, though a far search, a second frame or
// a corrected setting may yet prove them.
func (k *rounds) legacyProlong(addr frame.DevAddr) {
	for r := range k.shard.Sessions.Find(addr) {
		if !k.third() && k.shard.Counters.LegacyNeedsProlonging(r) {
			k.leader.Write(entry.Step{Code: entry.LegacyProlong, Proof: entry.Proof{Session: r}})
		}
	}
}
