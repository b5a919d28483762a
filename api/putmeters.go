package api

import "google.golang.org/protobuf/encoding/protowire"

// unmarshalTogether is UnmarshalVT with hundreds of meters and their keys in each allocation, in place of three for each.
func (r *PutMetersRequest) unmarshalTogether(data []byte) error {
	const metersField, mostTogether = 1, 256
	type keyed struct {
		meter    Meter
		nwk, app [16]byte
	}
	var room []keyed
	for len(data) > 0 {
		field, kind, tagSize := protowire.ConsumeTag(data)
		if field != metersField || kind != protowire.BytesType {
			break
		}
		encoded, size := protowire.ConsumeBytes(data[tagSize:])
		if size < 0 {
			break
		}
		if len(room) == 0 {
			room = make([]keyed, min(len(r.Meters)+1, mostTogether))
		}
		m := &room[0].meter
		m.NwkSKey, m.AppSKey = room[0].nwk[:0], room[0].app[:0]
		if err := m.UnmarshalVT(encoded); err != nil {
			return err
		}
		r.Meters, room, data = append(r.Meters, m), room[1:], data[tagSize+size:]
	}
	return r.UnmarshalVT(data)
}
