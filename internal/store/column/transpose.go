package column

import "encoding/binary"

const low = 1<<32 - 1

// nativeShare returns how many of some values the assembly takes.
func nativeShare(count int) int {
	if !native {
		return 0
	}
	return count &^ 31
}

// split writes the values' four low planes, or all eight, a stride apart.
func split(planes []byte, values []uint64, stride int, all bool) {
	done := nativeShare(len(values))
	if done > 0 {
		splitNative(&planes[:7*stride+done][0], &values[0], done, stride)
	}
	splitPortable(planes[done:], values[done:], stride, all)
}

// splitPortable transposes 8 values at a time.
func splitPortable(planes []byte, values []uint64, stride int, all bool) {
	var last [8]uint64
	for at := 0; at < len(values); at += 8 {
		v := &last
		if at+8 <= len(values) {
			v = (*[8]uint64)(values[at:])
		} else {
			copy(last[:], values[at:])
		}
		put4(planes[at:], stride, v[0]&low|v[4]<<32, v[1]&low|v[5]<<32, v[2]&low|v[6]<<32, v[3]&low|v[7]<<32)
		if all {
			put4(planes[at+4*stride:], stride, v[0]>>32|v[4]&^low, v[1]>>32|v[5]&^low, v[2]>>32|v[6]&^low, v[3]>>32|v[7]&^low)
		}
	}
}

// join is the reverse of split, for a multiple of 8 values, which is also the stride.
func join(values []uint64, planes []byte) {
	stride := len(values)
	done := nativeShare(stride)
	if done > 0 {
		joinNative(&values[0], &planes[:8*stride][0], done, stride)
	}
	joinPortable(values[done:], planes[done:], stride)
}

func joinPortable(values []uint64, planes []byte, stride int) {
	for at := 0; at < len(values); at += 8 {
		a, b, c, d := get4(planes[at:], stride)
		e, f, g, h := get4(planes[at+4*stride:], stride)
		*(*[8]uint64)(values[at:]) = [8]uint64{
			a&low | e<<32, b&low | f<<32, c&low | g<<32, d&low | h<<32,
			a>>32 | e&^low, b>>32 | f&^low, c>>32 | g&^low, d>>32 | h&^low,
		}
	}
}

func put4(dst []byte, stride int, a, b, c, d uint64) {
	a, b, c, d = transpose(a, b, c, d)
	binary.LittleEndian.PutUint64(dst, a)
	binary.LittleEndian.PutUint64(dst[stride:], b)
	binary.LittleEndian.PutUint64(dst[2*stride:], c)
	binary.LittleEndian.PutUint64(dst[3*stride:], d)
}

func get4(src []byte, stride int) (a, b, c, d uint64) {
	le := binary.LittleEndian
	return transpose(le.Uint64(src), le.Uint64(src[stride:]), le.Uint64(src[2*stride:]), le.Uint64(src[3*stride:]))
}

// transpose turns over the two squares of 4 by 4 bytes that the words' halves make.
func transpose(a, b, c, d uint64) (_, _, _, _ uint64) {
	const pairs, singles = 0x0000ffff0000ffff, 0x00ff00ff00ff00ff
	a, c = a&pairs|c&pairs<<16, a>>16&pairs|c&^pairs
	b, d = b&pairs|d&pairs<<16, b>>16&pairs|d&^pairs
	return a&singles | b&singles<<8, a>>8&singles | b&^singles, c&singles | d&singles<<8, c>>8&singles | d&^singles
}

func fill(plane []byte, b byte) {
	if len(plane) > 0 {
		plane[0] = b
	}
	for done := 1; done < len(plane); done *= 2 {
		copy(plane[done:], plane[:done])
	}
}
