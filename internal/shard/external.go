package shard

import (
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// readIDs needs the records that the leader has recalled just before it.
func readIDs(store *cold.Store, asked *commandpb.ReadIDs) (found []*commandpb.ExternalID) {
	for _, eui := range asked.GetDevEuis() {
		if id := store.ExternalID(eui); id != "" {
			found = append(found, &commandpb.ExternalID{DevEui: eui, Id: id})
		}
	}
	for _, hash := range asked.GetHashes() {
		for _, eui := range store.Bearers(cold.IDHash(hash)) {
			found = append(found, &commandpb.ExternalID{DevEui: eui, Hash: hash})
		}
	}
	for _, eui := range asked.GetBearers() {
		for _, hash := range store.Borne(eui) {
			found = append(found, &commandpb.ExternalID{DevEui: eui, Hash: uint32(hash)})
		}
	}
	return found
}

func writeIDs(p *parts, w *commandpb.WriteIDs) {
	for _, e := range w.GetIds() {
		p.cold.SetExternalID(e.GetDevEui(), e.GetId(), e.GetReplaces(), p.clock)
	}
	for _, e := range w.GetDropBearers() {
		p.cold.DropBearer(cold.IDHash(e.GetHash()), e.GetDevEui(), p.clock)
	}
	for _, e := range w.GetAddBearers() {
		p.cold.AddBearer(cold.IDHash(e.GetHash()), e.GetDevEui(), p.clock)
	}
}

// eraseIDs deletes all that readIDs finds.
func eraseIDs(p *parts, asked *commandpb.ReadIDs) {
	for _, e := range readIDs(p.cold, asked) {
		if e.Id != "" {
			p.cold.SetExternalID(e.DevEui, "", true, p.clock)
		} else {
			p.cold.DropBearer(cold.IDHash(e.Hash), e.DevEui, p.clock)
		}
	}
}
