package frame

import "testing"

// The expected value is what OpenSSL gives:
//
//	printf '\1%.0s' $(seq 16) | openssl enc -aes-128-ecb -nopad -K 000102030405060708090a0b0c0d0e0f | od -An -N3 -tx1
func TestFingerprintIsAsDocumented(t *testing.T) {
	s := Session{AppSKey: Key{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}}
	stream := s.KeyStream(1)
	stream.XOR(make([]byte, 40), 7)
	if own, ofStream := s.AppSKey.Fingerprint(), stream.Fingerprint(); own.String() != "c35280" || ofStream != own {
		t.Errorf("the key's fingerprint is %v, and its stream's is %v", own, ofStream)
	}
}
