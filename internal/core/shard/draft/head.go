package draft

import (
	"math/bits"

	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/record"
)

const word = 8

// upgradeHead reports false unless the head has exactly that commit's layout.
//
// No released head has. Its cells of expiries stand where this one has the count of sessions that are owed, and then, if that
// is 0, the digests' depth. Read as a word, a cell is 0 or at least 1<<32, so it is no depth, and no count but 0.
func upgradeHead(old []byte) (head []byte, digestsEach int, isDraft bool) {
	c := &codec.Cursor{Data: old}
	keep := func(pass func(*codec.Cursor)) {
		start := c.Data
		pass(c)
		head = append(head, start[:len(start)-len(c.Data)]...)
	}
	const (
		noExpiries = 25 * word
		noDoubts   = word
		noPhrases  = 4 + 4 + 1 + 2*word
	)
	keep(passFirstLevel)
	keep(passKinds)
	keep(passKept)
	head = append(head, make([]byte, noExpiries)...)
	head = appendOwed(head, c)
	head = append(head, make([]byte, noDoubts)...)

	// A quarter as many digests fill the same room, which is also what 0.3 allows a shard.
	depth, _ := c.U64(), c.Large()
	head = codec.AppendLarge(codec.AppendWords(head, depth/4), nil)

	keep(func(c *codec.Cursor) { c.U64() }) // the gaps' hand
	keep(passAccounts)
	keep(func(c *codec.Cursor) { _, _ = c.U64(), c.Small() }) // the traces' count and lengths
	for range 2 {
		_, _ = c.U32(), c.Large() // a ring of phrases
	}
	head = append(head, make([]byte, noPhrases)...)
	return head, int(depth), !c.Short && len(c.Data) == 0 && depth >= 4 && depth <= 128 && bits.OnesCount64(depth) == 1
}

func appendOwed(head []byte, c *codec.Cursor) []byte {
	var count uint64
	var list []byte
	c.Counted(func() {
		row, session, from, to, until := c.U64(), c.U64(), c.U64(), c.U64(), c.U64()
		const position = 0 // so that they end by their time alone, as they did
		count, list = count+1, codec.AppendWords(list, row, session, to, position, until)
		if from == 0 {
			list = codec.AppendWords(list, 0)
		} else {
			list = le.AppendUint32(le.AppendUint32(codec.AppendWords(list, 1), 0), uint32(from))
		}
	})
	return append(codec.AppendWords(head, count), list...)
}

func passWords(c *codec.Cursor, n int) {
	for range n {
		c.U64()
	}
}

func passList(c *codec.Cursor, wordsEach int) { c.Counted(func() { passWords(c, wordsEach) }) }

func passFirstLevel(c *codec.Cursor) {
	passWords(c, 3+8+16) // the clock and two counts, the totals, and those of each reason
	passList(c, 2)       // expiries
	c.Counted(func() {   // consumers
		c.Small()
		passWords(c, 5)
		passList(c, 2)
	})
	c.U64()
	c.Counted(func() { // held copies
		if reason := c.U8(); reason != 0 {
			c.U64()
			record.NextReport(c)
		}
	})
	passList(c, 3) // forks
}

func passKinds(c *codec.Cursor) {
	c.Counted(func() { _, _ = c.Small(), c.Take(1+3*3) })
}

func passKept(c *codec.Cursor) {
	passWords(c, 10)
	passList(c, 1) // the settled frames' bits
	passList(c, 3) // stretches
	passList(c, 2) // stations
	passList(c, 1) // due addresses
	// The budget of plain lacks its sixth bucket. A leader opens that, and saves all six before any charge.
	c.Large()
	passWords(c, 256*4/word) // the counts of changes
}

func passAccounts(c *codec.Cursor) {
	passWords(c, 9+2*2)
	c.Counted(func() { c.Small() })
}
