package search

// A copy has left the cache by the time its turn comes, and all that is asked of it lies
// behind a chain of pointers. So the next few are read together, a link at a time, and
// their misses overlap. Nothing here decides anything.

const warmBatch = 32

// warmer gathers the copies to read.
type warmer struct {
	copies [warmBatch]*Copy
	count  int
	sum    int // keeps the reads
}

func (w *warmer) add(c *Copy) {
	if c != nil {
		w.copies[w.count] = c
		w.count++
	}
}

// read fetches what tells whether each copy is explained. With whole, it also
// fetches their reports.
func (w *warmer) read(whole bool) {
	copies, sum := w.copies[:w.count], 0
	for _, c := range copies {
		sum += c.Shard + int(c.queued)
	}
	for _, c := range copies {
		if c.group != nil {
			sum += len(c.group.copies)
		}
		if c.Request != nil {
			sum += len(c.Request.Senders)
		}
	}
	for _, c := range copies {
		if c.group != nil && len(c.group.copies) > 0 && c.group.copies[0] == c {
			sum++
		}
		sum += len(c.finding())
		if whole {
			sum += int(c.Report[0] + c.Report[len(c.Report)-1])
		}
	}
	clear(copies)
	w.count, w.sum = 0, w.sum+sum
}
