package tidewater

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
)

func randomHex(bytes int) string { return hex.EncodeToString(randomBytes(bytes)) }

// randomBelow avoids math/rand, which gives every process the same numbers before Go 1.20.
func randomBelow(bound int) int {
	return int(binary.BigEndian.Uint64(randomBytes(8)) % uint64(bound))
}

func randomBytes(count int) []byte {
	bytes := make([]byte, count)
	if _, err := rand.Read(bytes); err != nil {
		panic(err)
	}
	return bytes
}
