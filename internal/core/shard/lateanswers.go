package shard

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/record"
)

func countLate(p *parts, late *control.LateAnswers, unixMs int64) *control.Result {
	for _, answer := range late.GetAnswers() {
		p.accounts.Retries.CountLate(onlySessionAt(p, frame.DevAddr(answer.DevAddr)), answer.Station, unixMs)
	}
	return &control.Result{}
}

// onlySessionAt returns nil unless exactly one that has not ended has the address. A downlink names no more than that.
func onlySessionAt(p *parts, addr frame.DevAddr) (only record.Session) {
	for r := range p.sessions.Find(addr) {
		m := p.sessions.At(r)
		if m.Addr() != addr || m.Is(record.Ended) {
			continue
		}
		if only != nil {
			return nil
		}
		only = m
	}
	return only
}
