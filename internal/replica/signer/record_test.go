package signer

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func decodeHex(fields ...string) []byte {
	return testnet.Must(hex.DecodeString(strings.Join(fields, "")))
}

func TestStoredBytesOfEachVersion(t *testing.T) {
	headers := newHeaderStore()
	header := headers.addBlocks(new(types.Header), 1, false)
	expected := record{
		approved: newLink(5, 8, 0xaa), voted: types.NewFinalizingLink(types.Checkpoint{Round: 4, Hash: header.Hash()}),
		approvalFloor: 3, finalized: header, proofs: []byte{0xcc},
	}
	zeros, hash := strings.Repeat("00", 31), header.Hash().String()
	watermarks := "0000000000000005" + "ff" + zeros + "0000000000000008" + "aa" + zeros +
		"0000000000000004" + hash + "0000000000000005" + hash + "0000000000000003"
	version2 := decodeHex("ffffffffffffffff", "00000002", watermarks, "01", hex.EncodeToString(codec.Encode(header)), "cc")
	if encoded := codec.Encode(&expected); !bytes.Equal(encoded, version2) {
		t.Errorf("record is %x, expected %x", encoded, version2)
	}
	for index, encoded := range [][]byte{decodeHex(watermarks, "cc"), version2} {
		if decoded, err := decodeRecord(encoded, headers); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("version %d gives %+v and error %v, expected %+v", index+1, decoded, err, expected)
		}
	}
	if _, err := decodeRecord(decodeHex("ffffffffffffffff", "00000003", watermarks, "00"), headers); err == nil {
		t.Error("version 3 was accepted")
	}
	const emptyHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	if digest := encodeDigest(nil, nil); !bytes.Equal(digest, decodeHex("02", emptyHash, emptyHash)) {
		t.Errorf("digest of an empty record is %x, expected version 2 and its SHA-256 twice", digest)
	}
	version1 := Digest{FS: vfs.NewMem(), Path: "digest"}
	testnet.Must(testnet.Must(version1.FS.Create(version1.Path, vfs.WriteCategoryUnspecified)).Write(decodeHex("01", emptyHash)))
	if isMatch, _ := version1.compareRecord(nil); !isMatch {
		t.Error("a digest of version 1 does not match its record")
	}
}
