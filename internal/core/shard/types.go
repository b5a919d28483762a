package shard

// Origin is the session that a reading came from.
type Origin struct {
	eui, session uint64
	addr         uint32
}

// OriginOf returns that of a record of the reading feed.
func OriginOf(record []byte) Origin {
	c := cursor{data: record}
	eui, session, _, addr := c.u64(), c.u64(), c.u32(), c.u32()
	return Origin{eui, session, addr}
}

// TypesOf returns the device type that each session has now, or "" if it has none or its row is gone.
func (s *State) TypesOf(origins []Origin) []string {
	types := make([]string, len(origins))
	for i, origin := range origins {
		s.warmed += warmAhead(s.sessions, origins, i, func(o Origin) uint64 { return uint64(o.addr) })
		for r := range s.sessions.find(uint64(origin.addr)) {
			if m := session(s.sessions.at(r)); m.id() == origin.session && m.eui() == origin.eui {
				types[i] = s.kindOf(m).deviceType
				break
			}
		}
	}
	return types
}
