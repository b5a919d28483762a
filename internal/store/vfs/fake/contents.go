package fake

import "slices"

const (
	pageBytes   = 4096
	sectorBytes = 512 // is written whole or not at all
)

// page never changes once a file has it, so copies of a disk share their pages. nil is all zeros.
type page [pageBytes]byte

var zeros page

func (p *page) view() *page {
	if p == nil {
		return &zeros
	}
	return p
}

// contents is a file's bytes.
type contents struct {
	pages []*page
	size  int64
}

func pagesFor(size int64) int { return int((size + pageBytes - 1) / pageBytes) }

func (c contents) clone() contents { return contents{slices.Clone(c.pages), c.size} }

func (c *contents) resize(size int64) {
	n := pagesFor(size)
	c.pages = append(c.pages[:min(n, len(c.pages))], make([]*page, max(0, n-len(c.pages)))...)
	c.size = size
}

func (c contents) read(p []byte, offset int64) (n int) {
	p = p[:max(0, min(int64(len(p)), c.size-offset))]
	for n < len(p) {
		at := offset + int64(n)
		n += copy(p[n:], c.pages[at/pageBytes].view()[at%pageBytes:])
	}
	return n
}

// write must lie within the file's size.
func (n *inode) write(p []byte, offset int64) {
	for len(p) > 0 {
		i := int(offset / pageBytes)
		changed := *n.now.pages[i].view()
		copied := copy(changed[offset%pageBytes:], p)
		n.now.pages[i] = nil
		if changed != zeros {
			n.now.pages[i] = new(changed)
		}
		n.dirty = append(n.dirty, i)
		p, offset = p[copied:], offset+int64(copied)
	}
}

func (n *inode) truncate() {
	for i := range n.now.pages {
		n.dirty = append(n.dirty, i)
	}
	n.now.resize(0)
}

func (n *inode) flip(index, bit int) {
	for _, c := range []contents{n.now, n.durable} {
		if index < len(c.pages) {
			changed := *c.pages[index].view()
			changed[bit/8] ^= 1 << (bit % 8)
			c.pages[index] = &changed
		}
	}
}

// torn returns what is durable, with those of the other sectors that are kept.
func (n *inode) torn(kept func() bool) contents {
	left := n.durable.clone()
	if n.now.size != left.size && kept() {
		left.resize(n.now.size)
	}
	for _, i := range slices.Compact(slices.Sorted(slices.Values(n.dirty))) {
		if i >= min(len(left.pages), len(n.now.pages)) {
			break
		}
		mixed := *left.pages[i].view()
		for at := 0; at < pageBytes; at += sectorBytes {
			if kept() {
				copy(mixed[at:at+sectorBytes], n.now.pages[i].view()[at:])
			}
		}
		clear(mixed[min(pageBytes, left.size-int64(i)*pageBytes):])
		left.pages[i] = &mixed
	}
	return left
}
