package voteindex

import (
	"encoding/hex"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// A change to any of these bytes needs a new version of its file, with a migration.
func TestStoredBytes(t *testing.T) {
	padHex := func(prefix string, sizeBytes int) string {
		return prefix + strings.Repeat("0", 2*sizeBytes-len(prefix))
	}
	link := types.Link{Source: types.Checkpoint{Round: 1, Hash: types.Hash{0xa1}}, Target: types.Checkpoint{Round: 2, Hash: types.Hash{0xa2}}}
	first := types.Aggregate{Link: link, Multisignature: types.Multisignature{Signers: types.NewBitmap(1, 2), Signature: bls.Signature{0xb1}}}
	second := first
	second.Signers = types.NewBitmap(1)
	linkHex := "0000000000000001" + padHex("a1", 32) + "0000000000000002" + padHex("a2", 32)
	firstHex, secondHex := linkHex+"0000000106"+padHex("b1", 96), linkHex+"0000000102"+padHex("b1", 96)
	manifest := &checkpoint{number: 1, logOffset: 2, blocks: blockCoverage{tip: 5, gaps: interval.Set{{First: 3, Last: 4}}}, pages: []page{{
		owner: 6, number: 7, first: rounds{8, 9}, last: rounds{10, 11}, signers: types.NewBitmap(0), location: recordlog.Location{Offset: 12},
	}}}
	entries := entryList{{link, first.Signers, []byte{0xc1}}, {types.Link{Source: link.Target, Target: types.Checkpoint{Round: 3}}, first.Signers, nil}}
	for name, test := range map[string]struct {
		encoded  []byte
		expected string
	}{
		"vote":            {codec.Encode(&voteRecord{hasPermit: true, votes: first}), "01" + firstHex},
		"pooled evidence": {codec.Encode(&pendingRecord{kind: evidencePooled, evidence: types.Evidence{First: first, Second: second}}), "00" + firstHex + secondHex},
		"queued vote":     {codec.Encode(&pendingRecord{kind: strayQueued, votes: first, chargedKeys: types.NewBitmap(2)}), "01" + firstHex + "0000000104"},
		"recorded vote":   {codec.Encode(&pendingRecord{kind: strayRecorded, votes: first}), "02" + firstHex + "00000000"},
		"permitted vote":  {codec.Encode(&pendingRecord{kind: strayPermitted, votes: first}), "03" + firstHex + "00000000"},
		"page":            {entries.appendPage(nil), "00" + linkHex + "0000000106 00000001c1 03 0000000000000003" + padHex("", 32) + "00000000"},
		"manifest": {codec.Encode(manifest), "0000000000000001 0000000000000002 0000000000000005 00000001 0000000000000003 0000000000000004" +
			"00000001 00000006 00000007 0000000000000008 0000000000000009 000000000000000a 000000000000000b 0000000101" + padHex("000000000000000c", 16)},
	} {
		if encoded, expected := hex.EncodeToString(test.encoded), strings.ReplaceAll(test.expected, " ", ""); encoded != expected {
			t.Errorf("%s is\n%s, expected\n%s", name, encoded, expected)
		}
	}
}

func TestEachFileHasItsOwnFormat(t *testing.T) {
	f := newFixture(t, 1)
	for name, version := range map[string]uint32{"votes": 1, "pending": 1, "index-manifest": 2, "index-pages": 2} {
		log, err := recordlog.OpenReadOnly(f.memory, "/data/slasher/"+name+".log", recordlog.Format{Name: "slasher-" + name, Version: version})
		requireNoError(t, err)
		requireNoError(t, log.Close())
	}
}
