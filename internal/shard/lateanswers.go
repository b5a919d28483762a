package shard

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

func countLate(p *parts, late *commandpb.LateAnswers, unixMs int64) *commandpb.Result {
	for _, answer := range late.GetAnswers() {
		p.accounts.Retries.CountLate(onlySessionAt(p, frame.DevAddr(answer.DevAddr)), answer.Station, unixMs)
	}
	return &commandpb.Result{}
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
