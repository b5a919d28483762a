package frame

// Many operators may not hold a meter's AppSKey. A stand-in then takes its place wherever a key is stored:
//
//	| withheldMark (12) | 1, if the key's fingerprint is known (1) | that fingerprint, or zeros (3) |
//
// A real key begins with the mark once in 2^96. A stand-in must never encrypt or decrypt.
const withheldMark = "\xd7key:absent\x9c"

// Withheld returns the stand-in for an AppSKey. With the key's fingerprint, it verifies tags of version 2 as the key
// does. Without, it is to them as a wrong key is: all of the tag is still compared, and does not match.
func Withheld(f *Fingerprint) (k Key) {
	if copy(k[:], withheldMark); f != nil {
		k[len(withheldMark)] = 1
		copy(k[len(withheldMark)+1:], f[:])
	}
	return k
}

// IsWithheld reports whether the key is such a stand-in.
func (k *Key) IsWithheld() bool { return string(k[:len(withheldMark)]) == withheldMark }

// HasFingerprint is false only for a stand-in that was given none.
func (k *Key) HasFingerprint() bool { return !k.IsWithheld() || k[len(withheldMark)] == 1 }
